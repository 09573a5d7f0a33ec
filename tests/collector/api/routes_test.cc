#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "client/console/coverage_text.h"
#include "collector/api/coverage_json.h"
#include "collector/api/coverage_routes.h"
#include "collector/api/shard_retention.h"
#include "common/api/openapi.h"
#include "common/protocol/manifest.h"
#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::json;
using Parameters = std::multimap<std::string, std::string>;

class RoutesTest : public testing::Test, protected LineNetwork {
 protected:
  RoutesTest() {
    transit_manifest.set_retained_share(0.5);
    transit_manifest.set_refused_flow_count(7);
    inputs.save_objects(store);
    add_openapi_route(routes_);
  }

  ApiResponse call_route(const std::string& path, const Parameters& parameters = {}) {
    ApiResponse response =
        std::ranges::find(routes_, path, &ApiRoute::path)->handle({"GET", path, parameters});
    if (response.write_body) response.write_body([&](auto bytes) { response.body += bytes; });
    return response;
  }

  Json fetch_json(const std::string& path, const Parameters& parameters = {}) {
    return Json::parse(call_route(path, parameters).body);
  }

  Deployment deployment_{.routers = {{"a"}, {"b\"", 100, false}, {"c"}}};
  ApiContext context_{deployment_, 0, store, history_builder, get_time_us};
  Epoch first_retained_epoch_ = kFirstTimedEpoch;
  ApiRoutes routes_ = make_coverage_routes(
      {context_, reports, summaries, periods, [this] { return first_retained_epoch_; }});
};

TEST_F(RoutesTest, ListsOnePathPerLineOnlyOnRequest) {
  EXPECT_FALSE(fetch_json("/v1/report").contains("paths"));
  EXPECT_TRUE(call_route("/v1/report", {{"paths", "true"}}).body.ends_with(R"("paths":[
{"routers":["a"],"coverage":1},
{"routers":["c","b\"","a"],"coverage":0.75},
{"routers":["c"],"coverage":1},
{"routers":["a","b\"","c"],"coverage":0.75}
]})"));
  EXPECT_EQ(call_route("/v1/report", {{"epoch", std::to_string(kEpoch + 1)}}).status,
            kHttpNotFound);
}

TEST_F(RoutesTest, GivesTheBoundsWithAndWithoutTheFloodPrefixesThatItNames) {
  upgrade_manifest(transit_manifest);
  const auto add_flood = [&](uint8_t network, double retained_share, uint64_t refused_count) {
    pb::FloodPrefix& flood = *transit_manifest.add_flood_prefixes();
    encode_flood_prefix({{10, network}, 16, 4, true}, flood);
    flood.set_retained_share(retained_share);
    flood.set_refused_flow_count(refused_count);
  };
  const auto describe_report = [&] {
    const EpochSnapshot snapshot = inputs.make_snapshot();
    const EpochReport report({kTiming, 3}, snapshot, history_builder.build_history(snapshot));
    return Json(describe_summary(deployment_, report.get_summary()));
  };
  EXPECT_EQ(describe_report()["without_floods"]["min_coverage"], 0.75);
  add_flood(0, 0.125, 5);
  transit_manifest.set_retained_share(0.125);
  Json report = describe_report();
  EXPECT_EQ(report["min_listed_coverage"], 0.5625);
  EXPECT_EQ(report["without_floods"]["min_listed_coverage"], 0.75);
  EXPECT_EQ(report["flood_prefixes"], Json::parse(R"([{"prefix": "10.0.0.0/16", "side": "src",
      "retained_share": 0.125, "refused_flow_count": 5, "refused_packet_count": 0,
      "refused_byte_count": 0, "router_count": 1, "epoch_count": 1}])"));

  // The prefix with the fewest refusals is not named, so both bounds hold for its flows.
  for (uint8_t network = 1; network < kMaxReportedFloodCount; ++network)
    add_flood(network, 0.125, 5);
  add_flood(255, 0.25, 1);
  report = describe_report();
  EXPECT_EQ(report["flood_prefix_count"], kMaxReportedFloodCount);
  EXPECT_EQ(report["without_floods"]["min_listed_coverage"], 0.625);
}

TEST(PeriodFloodTest, HasTheWorstEpochsBoundsWithoutFloodsAndNoneIfAnEpochIsMissing) {
  std::vector<EpochFigures> epochs;
  for (const double bound : {0.75, 0.5, 1.0}) {
    pb::CoverageSummary summary;
    summary.mutable_without_floods()->set_min_listed_coverage(bound);
    summary.mutable_without_floods()->set_unlisted_path_coverage(bound / 2);
    epochs.emplace_back(summary);
  }
  const CoverageBounds bounds = sum_figures(epochs, 3, 0).without_floods;
  EXPECT_EQ(bounds.min_listed_coverage, 0.5);
  EXPECT_EQ(bounds.unlisted_path_coverage, 0.25);
  const CoverageBounds partial_bounds = sum_figures(epochs, 4, 0).without_floods;
  EXPECT_EQ(partial_bounds.min_listed_coverage, 0);
  EXPECT_EQ(partial_bounds.unlisted_path_coverage, 0);
}

TEST_F(RoutesTest, FinalityAndMergedBytesChangeTheRevision) {
  pb::CoverageSummary summary;
  const auto get_revision = [&] {
    return describe_summary(deployment_, summary)["revision"].dump();
  };
  std::set<std::string> revisions = {get_revision()};
  summary.set_is_final(true);
  revisions.insert(get_revision());
  for (const uint64_t byte_count : {0, 1}) {
    summary.mutable_byte_counts()->set_merged_byte_count(byte_count);
    revisions.insert(get_revision());
  }
  EXPECT_EQ(revisions.size(), 4);
}

TEST_F(RoutesTest, FiltersPaths) {
  const auto count_paths = [&](const Parameters& parameters) {
    return fetch_json("/v1/report", parameters).at("paths").size();
  };
  EXPECT_EQ(count_paths({{"ingress", "a"}, {"egress", "c"}}), 1);
  EXPECT_EQ(count_paths({{"router", "a"}}), 3);
  EXPECT_EQ(count_paths({{"below", "1"}}), 2);
  EXPECT_EQ(count_paths({{"below", "0.75"}}), 0);
  EXPECT_THROW(count_paths({{"egress", "b\""}}), InputError);
  EXPECT_THROW(count_paths({{"router", "d"}}), InputError);
  EXPECT_THROW(count_paths({{"limit", "0"}}), InputError);
}

TEST_F(RoutesTest, ExplainsTheWorstPath) {
  const std::string body = call_route("/v1/report", {{"limit", "1"}, {"details", "true"}}).body;
  const Json paths = Json::parse(body).at("paths");
  ASSERT_EQ(paths.size(), 1);
  EXPECT_EQ(paths[0]["losses"].dump(), R"([{"reason":"overflow","router":"b\"","share":0.25}])");
  EXPECT_EQ(paths[0]["hops"][1]["holdings"][0]["ranges"].dump(), "[[2147483648,4294967296]]");
  const std::string text = client::format_report_text(body);
  EXPECT_NE(text.find("refused 7 flows"), std::string::npos) << text;
  EXPECT_TRUE(text.ends_with(" 75.000%  c > b\" > a  25.000% overflow at b\"\n")) << text;
}

TEST_F(RoutesTest, GivesThePairMatrix) {
  const Json pairs = fetch_json("/v1/report/pairs");
  EXPECT_EQ(pairs["min_listed_coverage"], Json::parse("[[1,0.75],[0.75,1]]"));
  EXPECT_EQ(pairs["min_coverage"][0][1], 0.75);
}

TEST_F(RoutesTest, GroupsTheRoutersOfThePairMatrix) {
  EXPECT_EQ(fetch_json("/v1/report/pairs", {{"max_size", "2"}}), fetch_json("/v1/report/pairs"));
  const Json pairs = fetch_json("/v1/report/pairs", {{"max_size", "1"}});
  EXPECT_EQ(pairs["routers"], Json::parse(R"(["a","c"])"));
  EXPECT_EQ(pairs["group_size"], 2);
  EXPECT_EQ(pairs["min_listed_coverage"], Json::parse("[[0.75]]"));
  EXPECT_EQ(pairs["min_coverage"], Json::parse("[[0.75]]"));
  EXPECT_EQ(pairs["worst_pair"], Json::parse("[[2]]"));  // From c to a.
  EXPECT_THROW(fetch_json("/v1/report/pairs", {{"max_size", "0"}}), InputError);
}

TEST_F(RoutesTest, NamesThePeriodOfAPathThatWasNotAlwaysRouted) {
  inputs.add_link_event(kSecondUs, {0, 1, 1, false});
  inputs.save_objects(store);
  const Json paths = fetch_json("/v1/report", {{"ingress", "a"}}).at("paths");
  EXPECT_FALSE(paths.at(0).contains("routed_intervals_us"));
  EXPECT_EQ(paths.at(1).at("routed_intervals_us").at(0),
            Json({inputs.start_us, inputs.start_us + kSecondUs + 1}));
}

TEST_F(RoutesTest, CountsEpochsWithoutAReportAsUncovered) {
  EXPECT_EQ(fetch_json("/v1/coverage")["min_coverage"], 0.75);
  const Json period = fetch_json("/v1/coverage", {{"from", "4m"}, {"points", "2"}});
  EXPECT_EQ(period["min_coverage"], 0);
  EXPECT_EQ(period["expected_coverage"], 0.875 / 4);
  EXPECT_EQ(period["gaps"][0]["refused_flow_count"], 7);
  ASSERT_EQ(period["series"].size(), 2);
  EXPECT_EQ(period["series"][1]["expected_coverage"], 0.875 / 2);
  EXPECT_NE(client::format_series_text(period.dump()).find("1 of 4 epochs reported"),
            std::string::npos);
}

TEST_F(RoutesTest, OmitsEpochsThatAnotherShardHasDeleted) {
  first_retained_epoch_ = kEpoch + 1;
  const Parameters epoch = {{"epoch", std::to_string(kEpoch)}};
  EXPECT_EQ(fetch_json("/v1/coverage", epoch)["expected_coverage"], 0);
  for (const char* path : {"/v1/report", "/v1/report/pairs", "/v1/report/routers"}) {
    EXPECT_EQ(call_route(path, epoch).status, kHttpNotFound) << path;
  }
}

TEST_F(RoutesTest, HasNoReportForAnEpochThatHasExpiredOnItsOwnShard) {
  store.set_first_served_epoch(kEpoch + 1);
  for (const char* path : {"/v1/report", "/v1/report/pairs", "/v1/report/routers"}) {
    EXPECT_EQ(call_route(path, {{"epoch", std::to_string(kEpoch)}}).status, kHttpNotFound) << path;
  }
}

TEST_F(RoutesTest, APeriodThatRetentionHasCutDoesNotCountOnItsOldestEpochs) {
  deployment_.collectors.resize(size_t{2} * kReplicaCount);
  Epoch first_remote_epoch = kFirstTimedEpoch;
  context_.call_shard = [&](uint16_t /*shard*/, const ApiRequest&, const ByteSink& sink) {
    sink(Json{{"first_continuous_epoch", first_remote_epoch}}.dump());
  };
  now_us = kTiming.get_start_us(kEpoch + 1002);
  EXPECT_EQ(skip_expiring_epochs(context_, kEpoch - 5), kEpoch - 5);
  store.set_first_served_epoch(kEpoch);
  EXPECT_EQ(skip_expiring_epochs(context_, kEpoch), kEpoch);
  EXPECT_EQ(skip_expiring_epochs(context_, kEpoch - 5), kEpoch + 10);
  first_remote_epoch = kEpoch + 950;
  EXPECT_EQ(skip_expiring_epochs(context_, kEpoch), kEpoch + 952);
  first_remote_epoch = kEpoch + 999;  // The last two ended epochs never expire.
  EXPECT_EQ(skip_expiring_epochs(context_, kEpoch), kEpoch + 1000);
}

TEST_F(RoutesTest, ConfirmsAnotherShardsDeletionByAQuorumRead) {
  deployment_.collectors.resize(size_t{2} * kReplicaCount);
  now_us = kTiming.get_start_us(kEpoch + 100);
  std::map<std::string, Json> responses;
  context_.call_shard = [&](uint16_t /*shard*/, const ApiRequest& request, const ByteSink& sink) {
    sink(responses.at(request.path).dump());
  };
  responses["/v1/replica"] = {{"oldest_us", kTiming.get_start_us(kEpoch + 50)},
                              {"first_continuous_epoch", 0}};
  EXPECT_EQ(find_first_retained_epoch(context_, kEpoch + 60), kEpoch + 60);
  Json& quorum_epochs = responses["/v1/epochs"]["epochs"] = Json::array();
  EXPECT_EQ(find_first_retained_epoch(context_, kEpoch), kEpoch + 50);
  quorum_epochs.push_back({{"epoch", kEpoch + 10}});  // The replica is catching up.
  EXPECT_EQ(find_first_retained_epoch(context_, kEpoch), kEpoch + 10);
}

TEST_F(RoutesTest, DescribesEveryRouteAndParameter) {
  const Json paths = fetch_json("/v1/openapi.json").at("paths");
  EXPECT_EQ(paths.size(), routes_.size());
  for (const ApiRoute& route : routes_) {
    const Json& operation = paths.at(route.path).at("get");
    EXPECT_EQ(operation.value("parameters", Json()).size(), route.parameters.size());
    EXPECT_EQ(operation.contains("security"), route.is_public);
  }
}

}  // namespace
}  // namespace flowstitch::collector

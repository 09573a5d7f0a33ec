#include <gtest/gtest.h>

#include <thread>

#include "tests/collector/query/sharded_api.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

class QueryFormatTest : public testing::Test {
 protected:
  QueryFormatTest() {
    const int64_t time_us = Timing().get_start_us(ShardedApi::kFirstEpoch);
    api_.save_records(
        ShardedApi::kFirstEpoch,
        {make_single_part_record(make_flow_key(1), {1, 2, kNoRouter},
                                 {2, 300, time_us, time_us + 5}, 0x12),
         make_single_part_record(make_flow_key(4), {kNoRouter, 1, 0}, {1, 40, time_us, time_us})});
  }

  ShardedApi api_{2};
};

TEST_F(QueryFormatTest, JsonLinesHaveTheContextAndTheIngressRouters) {
  EXPECT_EQ(api_.fetch("/v1/records", {{"top", "1"}}),
            R"({"epoch":30000000,"src_addr":"10.0.0.1","dst_addr":"10.0.0.1","src_port":1,)"
            R"("dst_port":1,"protocol":6,"tcp_flags":18,"previous":"=1+1","router":"c,\"d\"",)"
            R"("next":null,"version":7,"packets":2,"bytes":300,"first_us":1800000000000000,)"
            R"("last_us":1800000000000005,"status":"unique","ingress_routers":["a","=1+1"],)"
            R"("merged_packets":2,"merged_bytes":300})"
            "\n");
}

TEST_F(QueryFormatTest, RouterNamesStayTextInCsv) {
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"},
                                     {"format", "csv"},
                                     {"fields", "src_addr,router,next,ingress_routers"}}),
            "src_addr,router,next,ingress_routers\n"
            "10.0.0.1,\"c,\"\"d\"\"\",,\"a|=1+1\"\n"
            "2001:db8::4,'=1+1,a,'=1+1\n");
}

TEST_F(QueryFormatTest, TableAlignsItsColumns) {
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"},
                                     {"format", "table"},
                                     {"fields", "first_us,src_addr,tcp_flags,packets,next"}}),
            "first_us              src_addr         tcp_flags     packets  next\n"
            "2027-01-15T08:00:00Z  10.0.0.1          ...A..S.           2  -\n"
            "2027-01-15T08:00:00Z  2001:db8::4       ........           1  a\n");
}

TEST_F(QueryFormatTest, JsonAndTheSummaryLineStateTheCoverage) {
  const std::string summary = R"({"coverage":{"min_coverage":0.5}})";
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"}, {"format", "json"}, {"fields", "bytes"}}),
            "{\"summary\":" + summary + ",\"rows\":[\n{\"bytes\":300}\n,{\"bytes\":40}\n]}\n");
  EXPECT_EQ(api_.fetch("/v1/flows", {{"port", "9"}, {"summary", "true"}}), summary + "\n");
}

TEST_F(QueryFormatTest, RowStreamDecodesByteByByteAndDetectsTruncation) {
  uint64_t merged_bytes = 0;
  RowStreamDecoder decoder([&](auto rows) {
    for (const FlowRow& row : rows) merged_bytes += row.merged_bytes;
  });
  for (const char byte : api_.fetch("/v1/records", {{"format", "binary"}, {"summary", "true"}})) {
    EXPECT_THROW(decoder.check_end(), Error);
    decoder.add_bytes({&byte, 1});
  }
  decoder.check_end();
  EXPECT_EQ(merged_bytes, 340);
  EXPECT_THROW(RowStreamDecoder([](auto) {}).add_bytes("not a row stream"), Error);
}

TEST_F(QueryFormatTest, FailsInsteadOfOmittingAnUnavailableShard) {
  api_.unavailable_shard = 1;
  EXPECT_THROW(api_.fetch("/v1/flows", {}), UnavailableError);
  EXPECT_THROW(api_.fetch("/v1/flows", {{"total", "true"}}), UnavailableError);
  EXPECT_THROW(api_.fetch("/v1/epochs", {}), UnavailableError);
}

TEST_F(QueryFormatTest, FailsIfRetentionDeletesAReportedEpochBeforeTheScan) {
  for (const uint16_t shard : {1, 0}) {
    api_.expiring_shard = shard;
    EXPECT_THROW(api_.fetch("/v1/flows", {}), UnavailableError);
    EXPECT_THROW(api_.fetch("/v1/flows", {{"total", "true"}}), UnavailableError);
    EXPECT_THROW(api_.fetch("/v1/records", {{"top", "1"}}), UnavailableError);
  }
}

TEST_F(QueryFormatTest, IngressRoutersFollowTheLastSavedRoutesInAnEpochWithoutHistory) {
  // With a direct link to the third router, the first no longer reaches it through the second.
  const Topology triangle = make_symmetric_topology(3, {{0, 1}, {1, 2}, {0, 2}});
  EpochInputs({}, ShardedApi::kFirstEpoch - 2, triangle).save_objects(api_.get_store(0));
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "1"}, {"fields", "ingress_routers"}}),
            "{\"ingress_routers\":[\"=1+1\"]}\n");
}

TEST_F(QueryFormatTest, IngressRoutersFollowTheCountersIfTheyContradictTheRoutes) {
  const Timing timing;
  EpochInputs inputs(timing, ShardedApi::kFirstEpoch,
                     make_symmetric_topology(3, {{0, 1}, {1, 2}, {0, 2}}));
  // A static route leads from the first router to the third through the second.
  for (const Context& context : {Context{kNoRouter, 0, 1}, {0, 1, 2}, {1, 2, kNoRouter}}) {
    pb::Measurement& measurement =
        *inputs.add_steady_manifest(context.router, {}).mutable_measurement();
    measurement.set_begin_us(inputs.start_us);
    measurement.set_end_us(inputs.start_us + timing.epoch_us);
    pb::ContextMeasurement& count = *measurement.add_contexts();
    count.set_hops(pack_hops(context.previous, context.next));
    count.set_packet_count(100);
  }
  inputs.save_objects(api_.get_store(0));
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "1"}, {"fields", "ingress_routers"}}),
            "{\"ingress_routers\":[\"a\"]}\n");
}

TEST_F(QueryFormatTest, SelectsAndNamesDiscardedFlows) {
  api_.save_records(
      ShardedApi::kFirstEpoch + 1,
      {make_single_part_record(make_flow_key(2), {1, 2, kDiscardHop}, {1, 60, 0, 0})});
  for (const auto& filter : ShardedApi::Parameters{{"discarded", "true"},
                                                   {"filter", "discarded"},
                                                   {"filter", "fwdstat drop"},
                                                   {"filter", "next '(discarded)'"}}) {
    EXPECT_EQ(api_.fetch("/v1/flows", {filter, {"fields", "next,ingress_routers"}}),
              "{\"next\":\"(discarded)\",\"ingress_routers\":[\"a\",\"=1+1\"]}\n");
  }
  EXPECT_EQ(api_.fetch("/v1/flows", {{"group_by", "next"}, {"top", "9"}, {"format", "csv"}}),
            "next,flows,packets,bytes\n,1,2,300\n(discarded),1,1,60\na,1,1,40\n");
}

TEST_F(QueryFormatTest, TimeSeriesHasEmptyAndPartialIntervals) {
  api_.save_records(ShardedApi::kFirstEpoch + 4,
                    {make_single_part_record(make_flow_key(2), {0, 1, 2}, {1, 900, 0, 0})});
  EXPECT_EQ(
      api_.fetch(
          "/v1/flows",
          {{"interval", "2m"}, {"epoch", "30000000"}, {"epoch_count", "5"}, {"format", "csv"}}),
      "start_us,duration_us,flows,packets,bytes\n"
      "1800000000000000,120000000,2,3,340\n"
      "1800000120000000,120000000,0,0,0\n"
      "1800000240000000,60000000,1,1,900\n");
  EXPECT_EQ(api_.fetch("/v1/flows", {{"interval", "2m"},
                                     {"epoch", "30000000"},
                                     {"epoch_count", "5"},
                                     {"format", "table"},
                                     {"group_by", "src_addr/8"},
                                     {"top", "1"},
                                     {"fields", "start_us,src_addr"}}),
            "start_us              src_addr\n"
            "2027-01-15T08:00:00Z  10.0.0.0/8\n"
            "2027-01-15T08:04:00Z  10.0.0.0/8\n");
}

TEST_F(QueryFormatTest, FilterErrorsNameTheCause) {
  for (const auto& [filter, message] : ShardedApi::Parameters{
           {"", "at its end"},
           {"port 80 port 90", R"(expected "and" or "or" at position 9, but found "port")"},
           {"(proto tcp", R"x(expected ")" at its end)x"},
           {"host example.org", "expected an IP address"},
           {"net 10.0.0.0 255.0.255.0", "expected a network mask"},
           {"port 65536", "an integer up to 65535"},
           {"bytes > 99999999t", "expected an integer"},
           {"port in []", "at position 10"},
           {"flags syn", "letters of FSRPAUEC"},
           {"src proto tcp",
            "expected host, ip, net, port, as, neighbor-as, path-as, prefix or community"},
           {"router 'a", "not closed"},
           {"router z", "no router named 'z'"},
           {std::string(33, '(') + "any" + std::string(33, ')'), "more than 32 levels"},
           {std::string(4000, '!') + "any", "more than 32 levels"},
           {std::string(4094, ' ') + "any", "the limit is 4096"}}) {
    try {
      api_.fetch("/v1/flows", {{"filter", filter}});
      ADD_FAILURE() << filter;
    } catch (const InputError& error) {
      EXPECT_NE(std::string(error.what()).find(message), std::string::npos) << error.what();
    }
  }
}

TEST(QueryCancellationTest, ReachesTheOtherShards) {
  ShardedApi api(2);
  api.save_records(ShardedApi::kFirstEpoch,
                   {make_single_part_record(make_flow_key(2), {0, 1, 2}, {1, 60, 0, 0})});
  bool is_shard_cancelled = false;
  api.observe_request = [&](uint16_t shard, const ApiRequest& request) {
    if (shard == 0) return;
    api.cancellation.request_stop();
    is_shard_cancelled = request.cancellation.stop_requested();
  };
  EXPECT_THROW(api.fetch("/v1/flows", {}), UnavailableError);
  EXPECT_TRUE(is_shard_cancelled);
}

TEST(QueryAdmissionTest, SmallAggregationDoesNotWaitForLargeOnes) {
  ShardedApi api(1, {.aggregation_limiter = std::make_shared<QueryLimiter>(0)});
  EXPECT_NE(api.fetch("/v1/flows", {{"total", "true"}}).find(R"("bytes":0)"), std::string::npos);
}

TEST(QueryCancellationTest, EndsTheWaitForOtherAggregations) {
  ShardedApi api(
      1, {.group_memory_bytes = 32, .aggregation_limiter = std::make_shared<QueryLimiter>(0)});
  const int64_t time_us = Timing().get_start_us(ShardedApi::kFirstEpoch + 1) + kSecondUs;
  api.save_records(ShardedApi::kFirstEpoch + 1,
                   {make_single_part_record({}, {.router = 0}, {1, 40, time_us, time_us})});
  const std::jthread client([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    api.cancellation.request_stop();
  });
  EXPECT_THROW(api.fetch("/v1/flows", {{"total", "true"}}), UnavailableError);
}

TEST_F(QueryFormatTest, RefusesInvalidParameters) {
  const ShardedApi::Parameters invalid_parameters = {{"address", ""},
                                                     {"address", "10.0.0.1/33"},
                                                     {"address", "10.0.0"},
                                                     {"port", "65536"},
                                                     {"port", "9-8"},
                                                     {"port", "-1"},
                                                     {"protocol", "http"},
                                                     {"tcp_flags", "sin"},
                                                     {"recording_router", "z"},
                                                     {"group_by", "bytes"},
                                                     {"group_by", "epoch,epoch"},
                                                     {"distinct", "epoch,router"},
                                                     {"top", "0"},
                                                     {"top", "100001"},
                                                     {"order_by", "flows"},
                                                     {"fields", "merged_bytes"},
                                                     {"format", "xml"},
                                                     {"prefix_list", "both"},
                                                     {"tcp_flags", "syn,!syn"},
                                                     {"from", "2099-01-01"},
                                                     {"from", "now"},
                                                     {"epoch", "30001000"},
                                                     {"group_by", "dst_port/8"},
                                                     {"group_by", "src_addr/33"},
                                                     {"group_by", "src_addr/24/48/64"},
                                                     {"group_by", "src_as"},
                                                     {"filter", "not as 1"},
                                                     {"interval", "90s"},
                                                     {"interval", "5"},
                                                     {"min_distinct", "2"},
                                                     {"order", "up"},
                                                     {"offset", "100000"},
                                                     {"as_table_bytes", "1"}};
  for (const auto& parameter : invalid_parameters) {
    EXPECT_THROW(api_.fetch("/v1/flows", {parameter}), InputError)
        << parameter.first << "=" << parameter.second;
  }
  for (const char* list : {"", "prefix\n"}) {
    EXPECT_EQ(api_.fetch("/v1/flows", {}, list), "") << list;
  }
  for (const char* list : {"Not found\n", "10.0.0.1\nexample.org\n"}) {
    EXPECT_THROW(api_.fetch("/v1/flows", {}, list), InputError) << list;
  }
}

}  // namespace
}  // namespace flowstitch::collector

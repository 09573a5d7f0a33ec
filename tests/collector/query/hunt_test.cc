#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "collector/query/hunt_matcher.h"
#include "common/hunt/packed_ranges.h"
#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

using HuntJson = nlohmann::json;

// Few addresses of both IP versions, so that groups have many flows, and flows on both shards.
std::vector<FlowRecord> make_hunted_records(uint32_t seed, size_t flow_count) {
  std::mt19937 random(seed);
  std::vector<FlowRecord> records;
  for (size_t index = 0; index < flow_count; ++index) {
    const uint64_t ip_version = random() % 4 == 0 ? 6 : 4;
    const auto draw_address = [&] { return convert_to_address(ip_version, 1 + random() % 600); };
    const NumericKey key{draw_address(), draw_address(), static_cast<uint16_t>(index),
                         static_cast<uint16_t>(random() % 5), 6};
    const int64_t start_us = Timing().get_start_us(ShardedApi::kFirstEpoch + seed) + kSecondUs;
    records.push_back(
        make_single_part_record(key.get_flow_key(), {kNoRouter, 0, kNoRouter},
                                {1 + random() % 9, 40 + random() % 100'000, start_us, start_us}));
  }
  return records;
}

class HuntTest : public testing::Test {
 protected:
  void start_api(uint16_t shard_count, size_t group_memory_bytes = size_t{512} << 20) {
    api_.emplace(shard_count, QueryLimits{{2}, group_memory_bytes});
    for (uint32_t index = 0; index < ShardedApi::kEpochCount; ++index) {
      api_->save_records(ShardedApi::kFirstEpoch + index, make_hunted_records(index, 20'000));
    }
    api_->observe_request = [&](uint16_t shard, const ApiRequest&) { scan_count_ += shard == 1; };
  }

  pb::Hunt& add_hunt(const std::vector<std::string>& entries = {}) {
    pb::Hunt& hunt = *request_.add_hunts();
    hunt.set_max_hits(50);
    std::vector<AddressRange> ranges;
    std::ranges::transform(entries, std::back_inserter(ranges), parse_address_range);
    if (!entries.empty()) *hunt.mutable_list() = pack_ranges(ranges);
    return hunt;
  }

  void add_hunts_of_each_kind() {
    add_hunt({"0.0.0.7", "::9", "0.0.1.0/28"});
    add_hunt({"0.0.0.7", "0.0.0.8/29", "::100/121"}).set_prefix_list("dst_addr");
    pb::Hunt& servers = add_hunt({"0.0.0.0/24", "::/120"});
    servers.set_prefix_list("src_addr");
    servers.set_group_by("dst_addr,dst_port");
    servers.set_distinct("src_addr");
    servers.set_min_distinct(5);
    pb::Hunt& networks = add_hunt();
    networks.set_filter("dst port 3 and not src net 0.0.1.0/24");
    networks.set_group_by("src_addr/28/124");
    networks.set_min_flows(60);
    pb::Hunt& large_flows = add_hunt();
    large_flows.set_filter("dst port 1");
    large_flows.set_min_bytes(99'000);
    large_flows.set_min_packets(3);
    add_hunt({"0.0.0.0/23"}).set_group_by("src_addr,dst_addr");
  }

  HuntJson fetch_hunts() {
    return HuntJson::parse(api_->fetch(kHuntPath, period_, request_.SerializeAsString()))["hunts"];
  }

  HuntJson query_like_hunt(const pb::Hunt& hunt, ShardedApi::Parameters parameters) {
    parameters.merge(ShardedApi::Parameters(period_));
    parameters.emplace("format", "json");
    if (!hunt.filter().empty()) parameters.emplace("filter", hunt.filter());
    if (!hunt.prefix_list().empty()) parameters.emplace("prefix_list", hunt.prefix_list());
    std::optional<std::string> list;
    for (const AddressRange& range : unpack_ranges(hunt.list())) {
      list = list.value_or("") + format_address_range(range) + '\n';
    }
    return HuntJson::parse(api_->fetch("/v1/flows", parameters, list))["rows"];
  }

  // The hits by /v1/flows, before the limit.
  HuntJson query_hits(const pb::Hunt& hunt) {
    ShardedApi::Parameters parameters = {{"top", "100000"}};
    if (!hunt.group_by().empty()) parameters.emplace("group_by", "epoch," + hunt.group_by());
    if (!hunt.distinct().empty()) parameters.emplace("distinct", hunt.distinct());
    HuntJson hits = HuntJson::array();
    for (HuntJson& row : query_like_hunt(hunt, parameters)) {
      row.erase("ingress_routers");
      if (row.value("flows", 1U) >= hunt.min_flows() && row["bytes"] >= hunt.min_bytes() &&
          row["packets"] >= hunt.min_packets() &&
          row.value("distinct", 0U) >= hunt.min_distinct()) {
        hits.push_back(row);
      }
    }
    return hits;
  }

  // The lowest listed address among the flows of `hit`.
  std::string find_listed_address(const pb::Hunt& hunt, const HuntJson& hit) {
    ShardedApi::Parameters parameters;
    for (const char* field : {"src_addr", "dst_addr"}) {
      if (hit.contains(field)) parameters.emplace(field, hit[field]);
    }
    if (hit.contains("dst_port")) parameters.emplace("dst_port", hit["dst_port"].dump());
    std::set<NumericAddress> addresses;
    for (const HuntJson& row : query_like_hunt(hunt, parameters)) {
      for (const std::string field : {"src_addr", "dst_addr"}) {
        if (row["epoch"] != hit["epoch"] ||
            (!hunt.prefix_list().empty() && hunt.prefix_list() != field)) {
          continue;
        }
        const NumericAddress address = parse_address_range(row[field].get<std::string>()).first;
        for (const AddressRange& range : unpack_ranges(hunt.list())) {
          if (range.first <= address && address <= range.last) addresses.insert(address);
        }
      }
    }
    return addresses.empty() ? "" : format_address_range({*addresses.begin(), *addresses.begin()});
  }

  void expect_answers_of_queries(const HuntJson& answers) {
    ASSERT_EQ(answers.size(), request_.hunts_size());
    for (size_t index = 0; const pb::Hunt& hunt : request_.hunts()) {
      SCOPED_TRACE(index);
      const HuntJson& answer = answers[index++];
      const HuntJson totals = query_like_hunt(hunt, {{"total", "true"}})[0];
      for (const auto& [name, value] : totals.items()) EXPECT_EQ(answer[name], value);
      const HuntJson expected_hits = query_hits(hunt);
      ASSERT_FALSE(expected_hits.empty());
      EXPECT_EQ(answer["hit_count"], expected_hits.size());
      EXPECT_EQ(answer["has_omitted_groups"], false);
      ASSERT_EQ(answer["hits"].size(), std::min<size_t>(expected_hits.size(), hunt.max_hits()));
      for (size_t rank = 0; rank < answer["hits"].size(); ++rank) {
        HuntJson hit = answer["hits"][rank];
        if (hunt.has_list() && rank % 10 == 0) {
          EXPECT_EQ(hit["listed_addr"], find_listed_address(hunt, hit));
        }
        hit.erase("listed_addr");
        EXPECT_EQ(hit, expected_hits[rank]);
      }
    }
  }

  std::optional<ShardedApi> api_;
  pb::HuntRequest request_;
  std::atomic<int> scan_count_ = 0;
  const ShardedApi::Parameters period_ = {{"epoch", std::to_string(ShardedApi::kFirstEpoch)},
                                          {"epoch_count", "2"}};
};

TEST_F(HuntTest, OneScanOfThreeShardsGivesTheAnswersOfSeparateQueries) {
  start_api(3);
  add_hunts_of_each_kind();
  const HuntJson answers = fetch_hunts();
  EXPECT_EQ(scan_count_, 1);
  expect_answers_of_queries(answers);
}

TEST_F(HuntTest, GroupsThatExceedTheMemoryAreComputedInPartitions) {
  start_api(2, size_t{1} << 20);
  add_hunts_of_each_kind();
  const HuntJson answers = fetch_hunts();
  EXPECT_GT(scan_count_, 5);
  start_api(2);
  expect_answers_of_queries(answers);
}

TEST_F(HuntTest, GroupsThatFitNoPartitionLeaveTheTotalsAndTheOtherHunts) {
  start_api(2, 1);
  add_hunt().set_group_by("src_addr");
  add_hunt({"0.0.0.7"});
  const HuntJson answers = fetch_hunts();
  EXPECT_EQ(answers[0]["has_omitted_groups"], true);
  EXPECT_EQ(answers[0]["flows"], 40'000);
  EXPECT_EQ(answers[1]["hits"].size(), 50);
}

TEST_F(HuntTest, OverflowOnAnotherShardAloneIsAnOverflow) {
  add_hunt().set_group_by("src_addr");
  const Hunt hunt =
      parse_hunt(request_.hunts(0), {ShardedApi::kFirstEpoch, ShardedApi::kFirstEpoch}, {}, 0);
  ASSERT_EQ(hunt.error, "");
  HuntMatcher matcher(hunt, request_, 1, size_t{1} << 20);
  pb::HuntShardSummary summary;
  summary.set_has_overflowed(true);
  matcher.read_shard_frame(FrameType::kSummary, summary.SerializeAsString(), 0);
  EXPECT_TRUE(matcher.has_overflowed());
}

TEST_F(HuntTest, ListsBeyondTheLimitAreRefused) {
  start_api(1);
  add_hunt({"0.0.0.7"});
  add_hunt().mutable_list()->mutable_ipv4()->Resize(2 * kMaxHuntRangeCount, 0);
  EXPECT_THROW(fetch_hunts(), InputError);
}

TEST_F(HuntTest, InvalidHuntHasAnErrorAndStopsNoOther) {
  start_api(2);
  add_hunt().set_filter("dst port");
  add_hunt().mutable_list();
  add_hunt({"0.0.0.7"}).mutable_list()->add_ipv4(1);
  add_hunt({"0.0.0.7"});
  for (const bool is_dry_run : {true, false}) {
    request_.set_is_dry_run(is_dry_run);
    const HuntJson answers = fetch_hunts();
    EXPECT_TRUE(answers[0].contains("error"));
    EXPECT_EQ(answers[1]["flows"], 0);
    EXPECT_EQ(answers[2]["error"], "the list ends within a range");
    EXPECT_EQ(answers[3]["hits"].size(), is_dry_run ? 0 : 50);
  }
}

}  // namespace
}  // namespace flowstitch::collector

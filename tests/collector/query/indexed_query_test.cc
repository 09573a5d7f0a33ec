// Compares the answers of shards that have index files with those of one that scans its batches.
// query_result_test.cc compares scans with a direct evaluation.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <set>
#include <sstream>

#include "common/base/file.h"
#include "common/batch/address_range.h"
#include "tests/collector/query/sharded_api.h"
#include "tests/support/epoch_inputs.h"
#include "tests/support/route_tables.h"

namespace flowstitch::collector {
namespace {

class IndexedQueryTest : public testing::Test {
 protected:
  using Queries = std::vector<ShardedApi::Parameters>;
  static constexpr Epoch kFirst = ShardedApi::kFirstEpoch;
  static constexpr uint16_t kShardCount = 2;
  // Three hours, of which the second lacks its last epoch.
  static constexpr std::array<Epoch, 9> kEpochOffsets = {0, 1, 58, 59, 60, 61, 90, 120, 179};

  IndexedQueryTest() {
    for (const Epoch offset : kEpochOffsets) save_flows(kFirst + offset, 0, 600);
  }

  // Addresses have log-uniform ranks. Two of five flows have a second record, on another router:
  // a duplicate, or a later part.
  void save_flows(Epoch epoch, uint32_t sequence, uint32_t flow_count) {
    std::vector<FlowRecord> records;
    for (uint32_t index = 0; index < flow_count; ++index) {
      FlowKey key = make_flow_key(index);
      for (IpAddress* address : {&key.src_addr, &key.dst_addr}) {
        const uint64_t host = random_() % 2048 >> random_() % 11;
        const size_t last_index = key.ip_version == 4 ? 3 : 15;
        (*address)[last_index - 1] = host >> 8;
        (*address)[last_index] = host;
      }
      const int64_t time_us = Timing().get_start_us(epoch) + kSecondUs + index;
      const Context context{index % 3 == 0 ? kNoRouter : RouterId{2},
                            static_cast<RouterId>(index % 2),
                            index % 7 == 0 ? kDiscardHop : RouterId{1}};
      records.push_back(make_single_part_record(
          key, context,
          {1 + random_() % 50, 100 + random_() % (index % 50 == 0 ? 20'000'000 : 100'000), time_us,
           time_us + 9},
          random_()));
      if (random_() % 5 >= 2) continue;
      const int64_t second_us = time_us + (index % 2 == 0 ? kSecondUs : 0);
      records.push_back(make_single_part_record(key, {.router = 2}, {1, 40, second_us, second_us}));
      records.back().parts[0].ttl = {.min = 63, .max = 63};
    }
    for (ShardedApi* api : {&indexed_, &scanned_}) api->save_records(epoch, records, sequence);
  }

  static Queries list_rollup_queries() {
    return {{{"total", "true"}},
            {{"interval", "7m"}, {"tcp_flags", "syn,!ack"}, {"group_by", "protocol"}},
            {{"group_by", "dst_port"}, {"protocol", "udp"}},
            {{"group_by", "protocol,src_port"}, {"top", "5"}},
            {{"group_by", "dst_port"}, {"interval", "1h"}},
            {{"group_by", "epoch"}, {"filter", "not (dst port 3 or proto udp)"}},
            {{"group_by", "next,router"}},
            {{"group_by", "previous"}, {"discarded", "true"}},
            {{"group_by", "src_addr"}},
            {{"group_by", "src_addr"}, {"top", "10"}},
            {{"group_by", "dst_addr"}, {"top", "300"}, {"order_by", "flows"}},
            {{"group_by", "dst_addr"}, {"top", "3"}, {"order_by", "packets"}, {"count", "true"}},
            {{"group_by", "dst_addr/28/124"}, {"top", "4"}},
            {{"group_by", "src_as"}},
            {{"group_by", "dst_addr"}, {"top", "4"}, {"filter", "dst as 64501"}}};
  }

  static Queries list_address_queries() {
    return {{{"address", "10.0.0.1"}},
            {{"address", "10.0.4.0/22,2001:db8::400/118"}},
            {{"address", "10.0.0.40/29,10.0.7.0/24"}, {"order_by", "bytes"}, {"count", "true"}},
            {{"src_addr", "10.0.2.0/23"}, {"protocol", "tcp"}},
            {{"filter", "src net 10.0.5.0/24 or dst net 10.0.6.0/24"}, {"group_by", "dst_port"}},
            {{"filter", "not net 10.0.0.0/22"}},
            {{"address", "10.0.0.0/8"}, {"group_by", "router"}, {"distinct", "dst_addr"}},
            {{"address", "10.0.7.0/24"}, {"ingress", "true"}}};
  }

  static std::multiset<std::string> fetch_lines(ShardedApi& api, ShardedApi::Parameters parameters,
                                                const std::string& path = "/v1/flows",
                                                Epoch offset = 0, Epoch epoch_count = 180) {
    const std::string as_table =
        "10.0.0.0/24 64500\n10.0.2.0/23 64501\n2001:db8::/120 4200000000\n";
    parameters.insert({{"epoch", std::to_string(kFirst + offset)},
                       {"epoch_count", std::to_string(epoch_count)},
                       {"as_table_bytes", std::to_string(as_table.size())}});
    std::istringstream stream(api.fetch(path, parameters, as_table));
    std::multiset<std::string> lines;
    for (std::string line; std::getline(stream, line);) lines.insert(line);
    return lines;
  }

  void compare_answers(const Queries& queries, const std::string& path = "/v1/flows",
                       Epoch offset = 0, Epoch epoch_count = 180) {
    for (const ShardedApi::Parameters& query : queries) {
      const auto expected = fetch_lines(scanned_, query, path, offset, epoch_count);
      EXPECT_FALSE(expected.empty()) << testing::PrintToString(query);
      EXPECT_TRUE(fetch_lines(indexed_, query, path, offset, epoch_count) == expected)
          << testing::PrintToString(query);
    }
  }

  void compare_all_answers(Epoch offset = 0, Epoch epoch_count = 180) {
    compare_answers(list_rollup_queries(), "/v1/flows", offset, epoch_count);
    compare_answers(list_address_queries(), "/v1/flows", offset, epoch_count);
    compare_answers({{{"address", "10.0.7.0/26"}}, {{"group_by", "dst_port"}}}, "/v1/records",
                    offset, epoch_count);
  }

  std::vector<std::filesystem::path> list_files(std::string_view name_suffix) {
    std::vector<std::filesystem::path> paths;
    for (uint16_t shard = 0; shard < kShardCount; ++shard) {
      const std::filesystem::path directory = indexed_.get_store(shard).get_cache_path(kFirst);
      for (const auto& entry :
           std::filesystem::recursive_directory_iterator(directory.parent_path())) {
        if (entry.path().string().ends_with(name_suffix)) paths.push_back(entry.path());
      }
    }
    std::ranges::sort(paths);
    return paths;
  }

  void flip_random_bit(const std::filesystem::path& path) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const auto offset = static_cast<std::streamoff>(random_() % file_size(path));
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 4));
  }

  void save_hour_runs() {
    for (uint16_t shard = 0; shard < kShardCount; ++shard) {
      MemoryObjectStore& store = indexed_.get_store(shard);
      for (Epoch first = kFirst; first < kFirst + 180; first += kEpochsPerHour) {
        const std::string path = store.get_cache_directory(first) + "/saved.run";
        std::filesystem::rename(locate_hour_run(first).get_path(store), path);
        store.saved_runs[path] = {first, first + kEpochsPerHour - 1};
      }
    }
  }

  std::string draw_item(std::vector<std::string> items) { return items[random_() % items.size()]; }

  std::string draw_filter(int depth) {
    const std::string negation = draw_item({"", "", "", "not "});
    if (depth > 0) {
      const std::array parts = {draw_filter(depth - 1), draw_item({"and", "or"}),
                                draw_filter(depth - 1)};
      return fmt::format("{}({} {} {})", negation, parts[0], parts[1], parts[2]);
    }
    const std::string direction = draw_item({"", "src ", "dst "});
    const uint64_t host = random_() % 2048 >> random_() % 11;
    return negation +
           draw_item({fmt::format("{}net 10.0.{}.{}/{}", direction, host >> 8, host & 255,
                                  32 - random_() % 10),
                      fmt::format("{}net 2001:db8::{:x}/{}", direction, host, 128 - random_() % 10),
                      fmt::format("{}port {}", direction, host % 9),
                      fmt::format("{}port < {}", direction, host + 1),
                      fmt::format("bytes > {}", host * 10'000),
                      fmt::format("packets < {}", host + 1), direction + "as 64501", "proto udp",
                      "duration > 500", "bpp > 2000"});
  }

  // Returns their number. Opening an epoch writes its overlay again.
  size_t remove_overlays() {
    return std::ranges::count_if(list_files("merge.overlay"),
                                 [](const auto& path) { return remove(path); });
  }

  std::mt19937_64 random_{1};
  // The memory limit makes the grouping by source take several passes.
  ShardedApi indexed_{kShardCount, {.threads = {2}, .group_memory_bytes = 96 << 10}};
  ShardedApi scanned_{1};
};

TEST_F(IndexedQueryTest, AnswersAreEqualForWholeAndPartialHours) {
  indexed_.update_indexes();
  EXPECT_EQ(list_files("/hour.address.rollup").size(), 3 * kShardCount);
  EXPECT_EQ(list_files("/hour.flows.run").size(), 3 * kShardCount);
  EXPECT_EQ(list_files("/address.rollup").size() + list_files("/flows.run").size(), 0);
  compare_all_answers();
  compare_all_answers(1, 60);
}

// One table applies to the first hour. The second hour has two and a gap, which no rollup
// separates.
TEST_F(IndexedQueryTest, RouteFieldsAreEqualInBatchesRollupsAndRuns) {
  RouteMap routes;
  for (const Epoch offset : {0, 61, 120}) {
    change_routes(random_, 200, routes);
    const ShardedApi::Parameters parameters = {
        {"time", format_time(Timing().get_start_us(kFirst + offset))},
        {"max_age", offset == 61 ? "5m" : "1d"}};
    for (ShardedApi* api : {&indexed_, &scanned_}) {
      api->epoch_count = 180;
      api->has_upgraded_replicas = false;
      const std::string table = encode_route_table(make_route_table(routes));
      if (offset == 0) {
        EXPECT_THROW(api->fetch(kRouteTablesPath, parameters, table), UnavailableError);
        api->has_upgraded_replicas = true;
      }
      api->fetch(kRouteTablesPath, parameters, table);
    }
  }
  const Queries queries = {{{"group_by", "src_neighbor_as"}},
                           {{"group_by", "dst_prefix"}, {"top", "5"}},
                           {{"group_by", "src_addr,src_as_path"}, {"top", "7"}},
                           {{"group_by", "dst_communities"}, {"filter", "dst path-as 2"}},
                           {{"group_by", "src_prefix"}, {"interval", "1h"}, {"top", "2"}},
                           {{"group_by", "dst_as_path"}, {"distinct", "src_prefix"}},
                           {{"address", "10.0.0.0/26"}, {"filter", "community 1:1"}, {"bgp", "1"}}};
  indexed_.update_indexes();
  compare_answers(queries);
  save_hour_runs();
  compare_answers(queries);
}

TEST_F(IndexedQueryTest, AnswersAreEqualWithTheFilesOfEpochsThatWereIndexedInSeveralParts) {
  indexed_.update_indexes({.threads = {3}, .memory_bytes = 8 << 10}, /*merges_hours=*/false);
  EXPECT_EQ(list_files("/address.rollup").size(), kEpochOffsets.size() * kShardCount);
  compare_all_answers();
}

TEST_F(IndexedQueryTest, RollupsAndAbsentAddressesOpenNoEpoch) {
  indexed_.update_indexes();
  EXPECT_EQ(remove_overlays(), kEpochOffsets.size() * kShardCount);
  compare_answers(list_rollup_queries());
  EXPECT_TRUE(fetch_lines(indexed_, {{"address", "10.0.8.0/24,9.9.9.9,2001:db9::1"}}).empty());
  EXPECT_EQ(remove_overlays(), 0);
}

TEST_F(IndexedQueryTest, SearchesForAddressesPortsAndLargeFlowsOpenNoEpoch) {
  indexed_.update_indexes();
  remove_overlays();
  compare_answers({{{"address", "10.0.0.0"}},
                   {{"address", "10.0.0.0/22,2001:db8::/126"}},
                   {{"address", "10.0.7.0/24"}, {"ingress", "true"}},
                   {{"filter", "dst port 3 or src port in [17 500]"}},
                   {{"filter", "bytes > 9m"}}});
  EXPECT_EQ(remove_overlays(), 0);
}

TEST_F(IndexedQueryTest, SavedRunsAnswerRandomQueriesLikeBatches) {
  indexed_.update_indexes();
  save_hour_runs();
  remove_overlays();
  compare_all_answers();
  for (int round = 0; round < 300; ++round) {
    ShardedApi::Parameters query = {{"filter", draw_filter(random_() % 3)}};
    if (round % 2 == 0) {
      query.emplace("group_by",
                    draw_item({"src_addr", "dst_addr/28/124,src_addr", "epoch,router",
                               "tcp_flags,next", "src_addr,dst_addr,dst_port", "dst_as,version"}));
      if (round % 4 == 0)
        query.emplace("distinct", draw_item({"src_port", "previous", "protocol"}));
    }
    const std::string path = draw_item({"/v1/flows", "/v1/records"});
    const Epoch offset = random_() % 3 / 2 * (random_() % 100);
    const Epoch epoch_count = offset == 0 ? 180 : 1 + random_() % 80;
    EXPECT_TRUE(fetch_lines(indexed_, query, path, offset, epoch_count) ==
                fetch_lines(scanned_, query, path, offset, epoch_count))
        << testing::PrintToString(query);
  }
  EXPECT_EQ(remove_overlays(), 0);
}

TEST_F(IndexedQueryTest, SavedRunIsWrittenAgainOnlyOnceSixOfItsEpochsHaveChanged) {
  indexed_.update_indexes();
  save_hour_runs();
  save_flows(kFirst + 90, 1, 100);
  remove_overlays();
  indexed_.update_indexes();
  EXPECT_EQ(remove_overlays(), kShardCount);
  EXPECT_EQ(list_files("/flows.run").size(), kShardCount);
  EXPECT_EQ(list_files("/hour.flows.run").size(), 0);
  compare_all_answers();
  for (Epoch offset = 91; offset < 96; ++offset) save_flows(kFirst + offset, 0, 100);
  indexed_.update_indexes();
  EXPECT_EQ(list_files("/flows.run").size(), 0);
  EXPECT_EQ(list_files("/hour.flows.run").size(), kShardCount);
  compare_all_answers();
}

TEST_F(IndexedQueryTest, ManyGroupsAreComputedInRangesOfAddressesUnlessAShardRefusesThem) {
  indexed_.update_indexes();
  save_hour_runs();
  const Queries queries = {{{"group_by", "src_addr,dst_addr,dst_port"},
                            {"distinct", "epoch"},
                            {"filter", "bytes < 90k"}},
                           {{"group_by", "src_port,dst_addr/26/122"}}};
  for (const bool is_refused : {false, true}) {
    std::set<std::string> partitions;
    indexed_.observe_request = [&](uint16_t /*shard*/, const ApiRequest& request) {
      const std::optional<std::string> partition = request.get_text("address_partition");
      if (partition) partitions.insert(*partition);
      if (partition && is_refused) throw InputError("unknown parameter address_partition");
    };
    compare_answers(queries);
    EXPECT_TRUE(is_refused ? partitions.size() == queries.size()
                           : partitions.size() > 3 * queries.size())
        << partitions.size();
  }
}

TEST_F(IndexedQueryTest, TopGroupsOfIntervalsUseBoundsWithAndWithoutSavedRuns) {
  for (Epoch offset = 2; offset < 9; ++offset) save_flows(kFirst + offset, 0, 300);
  indexed_.update_indexes();
  std::multiset<std::optional<std::string>> bounded_intervals;
  indexed_.observe_request = [&](uint16_t /*shard*/, const ApiRequest& request) {
    if (request.get_flag("bounds")) bounded_intervals.insert(request.get_text("interval"));
  };
  for (const bool is_saved : {false, true}) {
    if (is_saved) save_hour_runs();
    for (const char* interval : {"1m", "3m", "7m", "1h", "2h"}) {
      compare_answers({{{"interval", interval}, {"group_by", "src_addr"}, {"top", "3"}},
                       {{"interval", interval},
                        {"group_by", "dst_addr,dst_port"},
                        {"distinct", "src_addr"},
                        {"top", "2"}}},
                      "/v1/flows", 1, 179);
    }
    EXPECT_GT(bounded_intervals.count(std::nullopt), 0);
    EXPECT_EQ(bounded_intervals.contains("3m"), is_saved);
  }
}

TEST_F(IndexedQueryTest, ProgressRisesToOneAndEndsWithTheQuery) {
  indexed_.update_indexes();
  save_flows(kFirst + 59, 1, 100);  // So that runs and batches both have a share.
  const auto fetch_progress = [&] {
    return nlohmann::json::parse(indexed_.fetch("/v1/progress", {{"request_id", "a"}}));
  };
  nlohmann::json progress;
  indexed_.call_shard(0,
                      {.path = "/v1/flows",
                       .parameters = {{"epoch", std::to_string(kFirst)},
                                      {"epoch_count", "180"},
                                      {"address", "10.0.0.1"},
                                      {"total", "true"}},
                       .request_id = "a"},
                      [&](std::string_view /*bytes*/) { progress = fetch_progress(); });
  EXPECT_GT(progress["step_count"], 3);
  EXPECT_EQ(progress["pass"], 1);
  EXPECT_EQ(progress["share"], 1);
  EXPECT_EQ(fetch_progress()["step_count"], 0);
}

TEST_F(IndexedQueryTest, OldestServedEpochIsReadFromItsRun) {
  indexed_.update_indexes();
  save_hour_runs();
  remove_overlays();
  for (uint16_t shard = 0; shard < kShardCount; ++shard)
    indexed_.get_store(shard).set_first_served_epoch(kFirst + 59);
  compare_all_answers(59, 121);
  EXPECT_EQ(remove_overlays(), 0);
}

TEST_F(IndexedQueryTest, SavedRunsOfOtherTimingBoundsAreNotUsedAndAreWrittenAgain) {
  indexed_.builder_timing.clock_error_us *= 2;
  indexed_.update_indexes();
  save_hour_runs();
  const Queries queries = {{{"total", "true"}}, {{"address", "10.0.0.1"}}};
  for (const ShardedApi::Parameters& query : queries) {
    remove_overlays();
    compare_answers({query});
    EXPECT_EQ(remove_overlays(), kEpochOffsets.size() * kShardCount);
  }
  indexed_.builder_timing = {};
  indexed_.update_indexes();
  EXPECT_EQ(list_files("/hour.flows.run").size(), 3 * kShardCount);
  remove_overlays();
  compare_answers(queries);
  EXPECT_EQ(remove_overlays(), 0);
  compare_all_answers();
}

TEST_F(IndexedQueryTest, DamagedPagesOfASavedRunAreRepairedDuringTheQuery) {
  indexed_.update_indexes();
  save_hour_runs();
  std::map<std::string, std::string> contents;
  for (const std::filesystem::path& path : list_files("/saved.run")) {
    contents[path] = read_file(path);
    flip_random_bit(path);
  }
  std::atomic<int> repair_count = 0;
  for (uint16_t shard = 0; shard < kShardCount; ++shard) {
    indexed_.get_store(shard).repair_page = [&](const std::string& path, uint64_t page_index) {
      ++repair_count;
      const std::string_view page =
          std::string_view(contents.at(path)).substr(page_index * kRunPageSize, kRunPageSize);
      return bool{std::fstream(path).seekp(page_index * kRunPageSize) << page};
    };
  }
  compare_all_answers();
  EXPECT_GT(repair_count, 0);
}

TEST_F(IndexedQueryTest, AddressIndexesOfEarlierReleasesAreDeleted) {
  write_file(indexed_.get_store(0).get_cache_directory(kFirst + 59) + "/hour.address.index", "old");
  write_file(indexed_.get_store(0).get_cache_directory(kFirst + 90) + "/address.index", "old");
  indexed_.update_indexes();
  EXPECT_TRUE(list_files("address.index").empty());
}

TEST_F(IndexedQueryTest, LateRecordsOutdateOnlyTheirEpochAndTheNextUntilTheUpdate) {
  indexed_.update_indexes();
  save_flows(kFirst + 59, 1, 200);
  save_flows(kFirst + 150, 1, 200);  // This epoch was empty.
  remove_overlays();
  compare_answers({{{"group_by", "dst_port"}}});
  EXPECT_EQ(remove_overlays(), 3 * kShardCount);
  compare_all_answers();
  indexed_.update_indexes();
  remove_overlays();
  compare_answers(list_rollup_queries());
  EXPECT_EQ(remove_overlays(), 0);
  compare_all_answers();
}

TEST_F(IndexedQueryTest, RollupsOfSeveralThreadsHaveTheBytesOfOne) {
  for (uint32_t sequence = 1; sequence < 4; ++sequence) save_flows(kFirst + 1, sequence, 20'000);
  std::array<std::vector<std::string>, 2> contents;
  for (size_t index = 0; index < contents.size(); ++index) {
    indexed_.update_indexes({.threads = {1 + 3 * index}});
    for (const std::filesystem::path& path : list_files(".rollup")) {
      contents[index].push_back(read_file(path));
      remove(path);
    }
  }
  EXPECT_FALSE(contents[0].empty());
  EXPECT_TRUE(contents[0] == contents[1]);
}

TEST_F(IndexedQueryTest, FlippedBitsChangeNoAnswerAndTheFilesAreWrittenAgain) {
  indexed_.update_indexes();
  for (const char* name : {"address.rollup", "flow.rollup"})
    for (const std::filesystem::path& path : list_files(name)) flip_random_bit(path);
  compare_all_answers();
  EXPECT_LT(list_files("/hour.address.rollup").size(), 3 * kShardCount);
  indexed_.update_indexes();
  EXPECT_EQ(list_files("/hour.address.rollup").size(), 3 * kShardCount);
  compare_all_answers();
}

TEST_F(IndexedQueryTest, FlippedBitsInDerivedRunsChangeNoAnswerAndTheRunsAreWrittenAgain) {
  // Each query is the first to meet new damage, since a damaged run is deleted.
  for (const ShardedApi::Parameters& query : list_address_queries()) {
    for (const std::filesystem::path& path : list_files("flows.run")) remove(path);
    indexed_.update_indexes();
    for (const std::filesystem::path& path : list_files("flows.run")) flip_random_bit(path);
    compare_answers({query});
    compare_all_answers();
    EXPECT_LT(list_files("/hour.flows.run").size(), 3 * kShardCount);
    indexed_.update_indexes();
    EXPECT_EQ(list_files("/hour.flows.run").size(), 3 * kShardCount);
  }
  compare_all_answers();
}

TEST_F(IndexedQueryTest, FilesThatACrashLeftIncompleteAreIgnoredAndReplaced) {
  indexed_.update_indexes();
  for (const char* name : {"address.rollup", "flow.rollup", "flows.run"}) {
    for (const std::filesystem::path& path : list_files(name)) {
      resize_file(path, random_() % file_size(path));
      if (random_() % 2 == 0) rename(path, path.string() + ".partial");
    }
  }
  compare_all_answers();
  indexed_.update_indexes();
  EXPECT_TRUE(list_files(".partial").empty());
  remove_overlays();
  compare_answers(list_rollup_queries());
  EXPECT_EQ(remove_overlays(), 0);
}

TEST_F(IndexedQueryTest, TopSourcesAreFoundBesideAShardThatRefusesSavedBuckets) {
  indexed_.update_indexes();
  int refusal_count = 0;
  indexed_.observe_request = [&](uint16_t /*shard*/, const ApiRequest& request) {
    if (!request.parameters.contains("saved_buckets")) return;
    ++refusal_count;
    throw InputError("unknown parameter saved_buckets");
  };
  compare_answers({{{"group_by", "src_addr"}, {"top", "10"}}});
  EXPECT_EQ(refusal_count, 1);
}

TEST_F(IndexedQueryTest, EpochWithoutFlowsGivesNoGroup) {
  EpochInputs({}, kFirst + 200, make_symmetric_topology(3, {{0, 1}, {1, 2}}))
      .save_objects(indexed_.get_store(0));
  indexed_.update_indexes();
  EXPECT_EQ(list_files("/hour.flow.rollup").size(), 3 * kShardCount + 1);
  EXPECT_TRUE(fetch_lines(indexed_, {{"group_by", "epoch"}}, "/v1/flows", 180).empty());
}

TEST_F(IndexedQueryTest, SkipUnmergedOmitsOnlyTheLastEndedEpochUntilItIsMerged) {
  const auto count_flows = [&](const char* skips_unmerged) {
    return scanned_.fetch(
        "/v1/flows", {{"total", "true"}, {"fields", "flows"}, {"skip_unmerged", skips_unmerged}});
  };
  EXPECT_EQ(count_flows("true"), "{\"flows\":600}\n");
  EXPECT_EQ(count_flows("false"), "{\"flows\":1200}\n");
  EXPECT_EQ(count_flows("true"), "{\"flows\":1200}\n");
}

}  // namespace
}  // namespace flowstitch::collector

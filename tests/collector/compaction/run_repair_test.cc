#include "tests/collector/compaction/compacting_shard.h"

namespace flowstitch::collector {
namespace {

class RunRepairTest : public testing::Test, public CompactingShard {
 protected:
  RunRepairTest() { save_period(kPeriodStart, 2000); }

  std::string get_path(uint16_t index) { return get_run_path(list_runs(index).at(0)); }
  void damage_page(uint16_t index, uint64_t page_index) {
    disks[index].write_at(get_path(index), page_index * kRunPageSize + 100, "damage");
  }
  bool wait_for_all_records(uint16_t index) {
    return run_until([&] { return has_all_records(index); });
  }
};

TEST_F(RunRepairTest, AReaderHasJustTheDamagedPageCopied) {
  ASSERT_TRUE(compact_period());
  damage_page(0, 1);
  EXPECT_TRUE(read_records(0).empty());
  EXPECT_TRUE(wait_for_all_records(0));
  EXPECT_EQ(get_metric(0, "replica_copied_run_bytes_total"), kRunPageSize);
  EXPECT_EQ(get_metric(0, "replica_damaged_runs"), 0);
}

TEST_F(RunRepairTest, TheScrubRepairsThreeDamagedCopiesFromEachOther) {
  ASSERT_TRUE(compact_period());
  const std::string path = get_path(0);
  const SharedBytes original = disks[0].map_file(path);
  for (const uint16_t index : {0, 1, 2}) {
    damage_page(index, index);
    damage_page(index, (index + 1) % kReplicaCount);
    start_replica(index);
  }
  EXPECT_TRUE(run_until([&] {
    return std::ranges::all_of(
        disks, [&](MemoryDisk& disk) { return disk.map_file(path).view() == original.view(); });
  }));
}

TEST_F(RunRepairTest, RestoresARunThatIsRemovedWithOrWithoutARestart) {
  ASSERT_TRUE(compact_period());
  disks[0].remove_path(get_path(0));
  EXPECT_TRUE(wait_for_all_records(0));
  disks[1].remove_path(get_path(1));
  start_replica(1);
  EXPECT_TRUE(run_until([&] { return !list_runs(1).empty(); }));
  EXPECT_TRUE(wait_for_all_records(1));
}

TEST_F(RunRepairTest, RepairsPagesOfAnotherRunAndDoesNotCopyThem) {
  save_period(kPeriodStart + kPeriodEpochCount, 1900);
  ASSERT_TRUE(compact_period() && compact_period(kPeriodStart + kPeriodEpochCount));
  const std::string path = get_path(0);
  const SharedBytes original = disks[0].map_file(path);
  const SharedBytes other = disks[0].map_file(get_run_path(list_runs(0).at(1)));
  const auto is_restored = [&](uint16_t index) {
    return disks[index].get_used_bytes(path) > 0 &&
           disks[index].map_file(path).view() == original.view();
  };
  disks[0].write_at(path, 0, other.view());
  EXPECT_TRUE(wait_for_all_records(0));
  EXPECT_TRUE(is_restored(0));

  disks[1].write_at(path, 0, other.view().substr(0, kRunPageSize));
  wipe_replica(0);
  run_for(3 * kSecondUs);
  EXPECT_TRUE(is_restored(0) || disks[0].get_used_bytes(path) == 0);
  start_replica(1);
  EXPECT_TRUE(run_until([&] { return is_restored(0) && is_restored(1); }));
}

TEST_F(RunRepairTest, GivesUpADamagedRunThatNoPeerHas) {
  write_candidate(0);
  run_for(2 * kSecondUs);
  save_objects({make_flow_batch(kPeriodStart, 2)});
  write_candidate(1);
  ASSERT_TRUE(run_until([&] { return count_batches(0) == 1; }));
  const std::string path = get_path(0);
  damage_page(0, 0);
  stop_replica(2);
  EXPECT_TRUE(read_records(0).empty());
  run_for(5 * kSecondUs);
  EXPECT_GT(disks[0].get_used_bytes(path), 0);
  start_replica(2);
  EXPECT_TRUE(wait_for_all_records(0));
  EXPECT_EQ(disks[0].get_used_bytes(path), 0);
}

TEST_F(RunRepairTest, DeletesNoBatchWhileItsRunIsDamaged) {
  write_candidate(0);
  run_for(2 * kSecondUs);
  damage_page(0, 0);
  write_candidate(1);
  EXPECT_TRUE(run_until([&] { return count_batches(0) < 2 * kPeriodEpochCount; }));
  EXPECT_EQ(disks[0].map_file(get_path(0)).view(), disks[1].map_file(get_path(1)).view());
}

TEST_F(RunRepairTest, AnEmptyReplicaCopiesRunsAndCacheFilesNewestFirst) {
  constexpr Epoch kNextStart = kPeriodStart + kPeriodEpochCount;
  save_period(kNextStart);
  ASSERT_TRUE(compact_period() && compact_period(kNextStart));
  const std::string cache_path = get_epoch_directory(kPeriodStart + 1) + "/cache/summary";
  std::string large_content;  // Takes three replies.
  while (large_content.size() < size_t{14} << 20)
    large_content += std::to_string(large_content.size());
  for (const uint16_t index : {1, 2}) {
    disks[index].write_at(cache_path, 0, large_content);
    disks[index].write_at(cache_path + "2", 0, "derived");
  }
  std::vector<std::string> requested_runs;
  should_deliver = [&](const Message& message) {
    if (message.channel != Channel::kCompaction) return true;
    const auto header = parse_proto<pb::Compaction>(message.header.view());
    if (header.has_page_request()) requested_runs.push_back(header.page_request().run_name());
    return true;
  };
  wipe_replica(0);
  EXPECT_TRUE(wait_for_all_records(0));
  EXPECT_EQ(list_runs(0), list_runs(1));
  EXPECT_EQ(requested_runs.at(0), format_run_name(list_runs(1).back()));
  EXPECT_EQ(get_metric(0, "replica_copied_run_bytes_total"), get_metric(1, "replica_run_bytes"));
  EXPECT_EQ(count_batches(0), 0);
  EXPECT_TRUE(disks[0].map_file(cache_path).view() == large_content);
  EXPECT_EQ(disks[0].map_file(cache_path + "2").view(), "derived");
}

TEST_F(RunRepairTest, ALongRefillRefusesReadsWithoutDelay) {
  ASSERT_TRUE(compact_period());
  should_deliver = [](const Message& message) { return message.channel != Channel::kCompaction; };
  wipe_replica(0);
  run_for(kSecondUs);
  const int64_t start_us = get_time_us();
  EXPECT_NE(read_quorum(0).error.find("not yet caught up"), std::string::npos);
  EXPECT_LT(get_time_us() - start_us, get_retry_interval_us(kShardTiming));
  EXPECT_TRUE(has_all_records(1));
}

TEST_F(RunRepairTest, OneBackupRestoresTheShard) {
  ASSERT_TRUE(compact_period());
  stop_replica(1);
  wipe_replica(2);
  wipe_replica(1);
  for (const uint16_t index : {0, 1, 2}) EXPECT_TRUE(wait_for_all_records(index));
}

TEST_F(RunRepairTest, TheScrubKeepsItsIntervalAtAnySize) {
  ASSERT_TRUE(compact_period());
  maintenance = {.min_scrub_bytes_per_second = 1000, .scrub_interval_us = 4 * kSecondUs};
  start_replica(0);
  run_for(3 * maintenance.scrub_interval_us);
  EXPECT_GE(get_metric(0, "replica_scrubbed_bytes_total"), 3 * get_metric(0, "replica_run_bytes"));
}

}  // namespace
}  // namespace flowstitch::collector

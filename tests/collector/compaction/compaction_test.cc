#include "collector/replication/future_epochs.h"
#include "collector/runs/run_records.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_ids.h"
#include "tests/collector/compaction/compacting_shard.h"
#include "tests/support/run_candidates.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPeriodBatchCount = 2 * kPeriodEpochCount;
constexpr RouterId kLateRouter = 2;

class CompactionTest : public testing::Test, public CompactingShard {
 protected:
  CompactionTest() { save_period(kPeriodStart); }

  void write_candidates() {
    for (const uint16_t index : {0, 1, 2}) write_candidate(index);
  }
};

TEST_F(CompactionTest, ReplacesBatchesWithoutChangingDigestsOrRecords) {
  const QuorumResult before = read_quorum(0);
  run_for(kSecondUs);
  EXPECT_EQ(get_metric(0, "compaction_backlog_seconds"), kPeriodEpochCount);
  ASSERT_TRUE(compact_period());
  run_for(kSecondUs);
  EXPECT_EQ(get_metric(0, "compaction_backlog_seconds"), 0);
  for (const uint16_t index : {0, 1, 2}) {
    EXPECT_EQ(list_runs(index), list_runs(0));
    EXPECT_EQ(disks[index].get_used_bytes(get_test_candidate_path(kPeriodStart)), 0);
    EXPECT_LT(disks[index].get_used_bytes("epochs"), kPeriodEpochCount * 500);
    EXPECT_EQ(get_metric(index, "replica_corruptions_total"), 0);
    start_replica(index);
    EXPECT_TRUE(has_same_objects(read_quorum(index), before));
    EXPECT_TRUE(has_all_records(index));
  }
}

TEST_F(CompactionTest, LeavesRecentPeriodsAlone) {
  constexpr Epoch kRecentStart = kPeriodStart + 9 * kPeriodEpochCount;
  save_period(kRecentStart - kPeriodEpochCount);
  save_period(kRecentStart);
  for (const uint16_t index : {0, 1, 2}) write_candidate(index, kRecentStart);
  ASSERT_TRUE(compact_period(kRecentStart - kPeriodEpochCount));
  run_for(kSecondUs);
  EXPECT_EQ(list_runs(0).size(), 1);
  EXPECT_TRUE(run_until([&] { return is_compacted(kRecentStart); }));
}

TEST_F(CompactionTest, DeletesNothingUntilAPeerHasARun) {
  write_candidate(0);
  run_for(5 * kSecondUs);
  EXPECT_EQ(list_runs(0).size(), 1);
  EXPECT_EQ(count_batches(0), kPeriodBatchCount);
  write_candidate(1);
  EXPECT_TRUE(run_until([&] { return count_batches(0) + count_batches(1) == 0; }));
  EXPECT_EQ(count_batches(2), kPeriodBatchCount);
}

TEST_F(CompactionTest, SavesNoRunWhileAReplicaIsDown) {
  write_candidates();
  stop_replica(2);
  run_for(5 * kSecondUs);
  EXPECT_TRUE(list_runs(0).empty() && list_runs(1).empty());
  start_replica(2);
  EXPECT_TRUE(run_until([&] { return is_compacted(); }));
}

TEST_F(CompactionTest, SendsNothingToAPeerOfTheFormerRelease) {
  for (const auto& process : processes) process->peer_release = Release::kVersion6;
  run_for(kSecondUs);
  should_deliver = [](const Message& message) {
    EXPECT_NE(message.channel, Channel::kCompaction);
    return true;
  };
  write_candidates();
  run_for(5 * kSecondUs);
  EXPECT_EQ(count_batches(0), kPeriodBatchCount);
}

TEST_F(CompactionTest, IgnoresACandidateThatLacksAnObject) {
  write_candidates();
  save_objects({make_flow_batch(kPeriodStart, kLateRouter)});
  run_for(5 * kSecondUs);
  EXPECT_TRUE(list_runs(0).empty());
}

TEST_F(CompactionTest, RefusesACandidateWithOtherRecords) {
  std::vector<MergeInput> inputs = read_test_inputs(get_store(0), kPeriodStart, kPeriodStart + 2);
  const auto altered = std::make_shared<EpochSnapshot>(*inputs[2].snapshot);
  altered->objects[0] = make_flow_batch(kPeriodStart + 2, 0, 39);
  inputs[2].snapshot = altered;
  for (MemoryDisk& disk : disks)
    save_test_candidate(disk, kPeriodStart, write_test_run(inputs, kShardTiming));
  run_for(5 * kSecondUs);
  EXPECT_TRUE(disks[0].list_directory(kRunDirectory).empty());
  EXPECT_EQ(disks[0].get_used_bytes(get_test_candidate_path(kPeriodStart)), 0);
  EXPECT_TRUE(has_all_records(0));
}

// The writer reads the header of each stored batch, but decodes other records for the second one,
// as it would with a fault in its decoder. Its rows then agree with its own record hash.
TEST_F(CompactionTest, RefusesACandidateWhoseWriterHasDecodedOtherRecords) {
  std::string bytes;
  const RunSink sink = [&](std::string_view part) { bytes += part; };
  std::vector<RunInput> runs;
  for (const MergeInput& input : read_test_inputs(get_store(0), kPeriodStart, kPeriodStart + 2)) {
    const MergedEpoch merged(input, SharedBytes(merge_epoch(input, kShardTiming, {})));
    EpochRows rows = describe_epoch_rows(merged, kShardTiming);
    std::vector<StoredObject> batches(rows.batches.begin(), rows.batches.end());
    const std::vector<FlowRecord> records = decode_batch(batches[1].content.view());
    const SharedBytes altered(encode_batch(BatchReader(batches[1].content.view()).get_info(),
                                           records.size(), [&](uint32_t index, FlowRecord& record) {
                                             record = records[index];
                                             record.tcp_flags ^= index == 0;
                                           }));
    rows.batches = batches;
    rows.list_changed_rows = [&, list_rows = rows.list_changed_rows](size_t index) {
      batches[1].content = altered;
      return list_rows(index);
    };
    write_epoch_run(rows, {}, sink);
    const RunFilePointer file = make_memory_run_file(SharedBytes(std::exchange(bytes, {})));
    runs.push_back({std::make_shared<const collector::Run>(file), {input.get_epoch()}});
  }
  merge_runs(runs, {}, sink);
  ASSERT_NO_THROW(verify_run(collector::Run(make_memory_run_file(SharedBytes(bytes)))));
  for (MemoryDisk& disk : disks) save_test_candidate(disk, kPeriodStart, bytes);
  run_for(5 * kSecondUs);
  EXPECT_EQ(disks[0].get_used_bytes(get_test_candidate_path(kPeriodStart)), 0);
  EXPECT_EQ(count_batches(0), kPeriodBatchCount);
  EXPECT_TRUE(has_all_records(0));
}

TEST_F(CompactionTest, DeletesNothingDuringABackup) {
  disks[0].set_foreign_lock(true);
  write_candidates();
  ASSERT_TRUE(run_until([&] { return count_batches(1) + count_batches(2) == 0; }));
  run_for(3 * kSecondUs);
  EXPECT_EQ(count_batches(0), kPeriodBatchCount);
  disks[0].set_foreign_lock(false);
  EXPECT_TRUE(run_until([&] { return is_compacted(); }));
}

TEST_F(CompactionTest, APinnedSnapshotKeepsExactlyItsObjects) {
  const QuorumResult pinned = read_quorum(0);
  const BatchRecords pinned_records = saved_records;
  save_objects({make_flow_batch(kPeriodStart + 1, kLateRouter)});
  ASSERT_TRUE(compact_period());
  EXPECT_EQ(read_records(0, pinned), pinned_records);
  save_objects({make_flow_batch(kPeriodStart + 1, kLateRouter + 1)});
  ASSERT_TRUE(compact_period());
  EXPECT_EQ(read_records(0, pinned), pinned_records);
}

TEST_F(CompactionTest, ALateBatchStaysBesideTheRunUntilASuccessorListsIt) {
  ASSERT_TRUE(compact_period());
  const std::vector<RunName> first_runs = list_runs(0);
  stop_replica(2);
  save_objects({make_flow_batch(kPeriodStart + 1, kLateRouter)});
  start_replica(2);
  run_for(3 * kSecondUs);
  EXPECT_EQ(count_batches(2), 1);
  EXPECT_TRUE(has_all_records(2));
  EXPECT_EQ(get_metric(2, "compaction_backlog_seconds"), 0);
  ASSERT_TRUE(compact_period());
  EXPECT_EQ(list_runs(0).size(), 1);
  EXPECT_NE(list_runs(0), first_runs);
  EXPECT_TRUE(has_all_records(0));
}

// Runs of equal rank are ordered by their checksums, so several bounds are needed.
TEST(CompactionBoundsTest, ARunWithTheCurrentTimingBoundsSupersedesOneWithOthers) {
  for (int64_t path_delay_us = 1; path_delay_us <= 8; ++path_delay_us) {
    CompactingShard shard;
    shard.save_period(kPeriodStart);
    Timing former_timing = kShardTiming;
    former_timing.path_delay_us = path_delay_us;
    const std::string former_run = write_test_run(
        read_test_inputs(shard.get_store(0), kPeriodStart, kPeriodStart + 2), former_timing);
    for (MemoryDisk& disk : shard.disks) save_test_candidate(disk, kPeriodStart, former_run);
    ASSERT_TRUE(shard.run_until([&] { return shard.is_compacted(); }));
    const std::vector<RunName> former_names = shard.list_runs(0);
    for (const uint16_t index : {0, 1, 2}) shard.write_candidate(index);
    shard.run_for(5 * kSecondUs);
    for (const uint16_t index : {0, 1, 2}) {
      EXPECT_EQ(shard.list_runs(index).size(), 1);
      EXPECT_NE(shard.list_runs(index), former_names);
      EXPECT_TRUE(shard.has_all_records(index));
    }
  }
}

// A router repeats an upload whose acknowledgement it has missed.
TEST_F(CompactionTest, AcknowledgesARepeatedUploadButNotAnotherBatchWithItsId) {
  ASSERT_TRUE(compact_period());
  const auto upload_batch = [&](const StoredObject& batch) {
    pb::Upload upload;
    upload.set_id(encode_object_id(batch.id));
    upload.set_checksum(compute_checksum(batch.content.view()));
    upload.set_size(batch.content.size());
    upload.set_is_probe(true);
    std::optional<pb::UploadReply::Status> status;
    should_deliver = [&](const Message& message) {
      if (message.channel != Channel::kUpload) return true;
      status = parse_proto<pb::UploadReply>(message.header.view()).status();
      return false;
    };
    processes[0]->replica->handle_message(get_time_us(), {Role::kRouter, 0},
                                          make_message(Channel::kUpload, upload));
    run_for(kSecondUs);
    return status;
  };
  EXPECT_EQ(upload_batch(make_flow_batch(kPeriodStart, 0)), pb::UploadReply::DURABLE);
  EXPECT_EQ(upload_batch(make_flow_batch(kPeriodStart, 0, 20)), pb::UploadReply::REFUSED);
}

TEST_F(CompactionTest, ReplacesWhatTwoDifferentRunsHaveInCommon) {
  write_candidate(0);
  run_for(2 * kSecondUs);
  save_objects({make_flow_batch(kPeriodStart + 1, kLateRouter)});
  write_candidate(1);
  run_for(5 * kSecondUs);
  EXPECT_NE(list_runs(0), list_runs(1));
  EXPECT_EQ(count_batches(0), 1);
  EXPECT_EQ(count_batches(1), 1);
}

TEST_F(CompactionTest, ARunExpiresWithItsLastEpoch) {
  ASSERT_TRUE(compact_period());
  for (const Epoch end : {kPeriodStart + 2, kPeriodStart + 3}) {
    EXPECT_EQ(list_runs(0).size(), 1);
    get_store(0).expire_epochs_before(end);
    run_for(kSecondUs);
  }
  EXPECT_TRUE(disks[0].list_directory(kRunDirectory).empty());
  EXPECT_EQ(get_metric(0, "replica_run_bytes"), 0);
}

TEST_F(CompactionTest, AResetOfTheClockListsTheRunsOfFutureEpochs) {
  ASSERT_TRUE(compact_period());
  const auto count_listed_runs = [&](Epoch open_epoch) {
    return std::ranges::count(
        list_future_store_paths(disks[0], kShardTiming, kShardTiming.get_start_us(open_epoch)),
        get_run_path(list_runs(0).at(0)));
  };
  EXPECT_EQ(count_listed_runs(kPeriodStart - 1), 1);
  EXPECT_EQ(count_listed_runs(kPeriodStart), 0);
}

TEST_F(CompactionTest, TheSizeLimitCountsRunsAndDeletesOnlyTheOldest) {
  save_period(kPeriodStart + kPeriodEpochCount, 2000);
  save_period(kPeriodStart + 2 * kPeriodEpochCount, 2000);
  for (const Epoch index : {0, 1, 2})
    ASSERT_TRUE(compact_period(kPeriodStart + index * kPeriodEpochCount));
  maintenance.retention_bytes = list_runs(0).back().page_count * kRunPageSize * 3 / 2;
  for (const uint16_t index : {0, 1, 2}) start_replica(index);
  run_for(3 * kSecondUs);
  EXPECT_EQ(get_store(0).get_first_retained_epoch(), kPeriodStart + 2 * kPeriodEpochCount);
  EXPECT_EQ(list_runs(0).size(), 1);
  EXPECT_LT(get_store(0).get_used_bytes(), maintenance.retention_bytes);
}

TEST_F(CompactionTest, SegmentsThatAPowerLossBringsBackAreReplacedAgain) {
  MemoryDisk before = disks[0];
  ASSERT_TRUE(compact_period());
  stop_replica(0);
  const std::string path = get_segment_path(kPeriodStart, 0);
  disks[0].write_at(path, 0, before.map_file(path).view());
  start_replica(0);
  EXPECT_TRUE(has_all_records(0));
  EXPECT_TRUE(run_until([&] { return disks[0].get_used_bytes(path) == 0; }));
  EXPECT_TRUE(has_all_records(0));
}

}  // namespace
}  // namespace flowstitch::collector

#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class UploadTest : public ShardTest {
 protected:
  const StoredObject batch_ = make_batch(kEpoch, 0);
  const StoredObject manifest_ = make_manifest(kEpoch);
};

TEST_F(UploadTest, SavesOnlyAfterTwoReplicasHaveSynced) {
  stop_replica(2);
  get_process(1).is_disk_stalled = true;
  upload_objects({batch_, manifest_});
  run_for(kSecondUs);
  EXPECT_EQ(get_result(batch_), std::nullopt);
  EXPECT_FALSE(has_valid_copy(0, manifest_));

  get_process(1).is_disk_stalled = false;
  run_for(kSecondUs);
  EXPECT_EQ(get_result(manifest_), true);
  EXPECT_TRUE(has_valid_copy(0, batch_) && has_valid_copy(1, batch_));
}

TEST_F(UploadTest, AcknowledgementBeforeWipeCompletesNoQuorum) {
  stop_replica(2);
  block_link(kRouter, get_collector(1));
  upload_objects({batch_});
  ASSERT_TRUE(has_valid_copy(0, batch_));
  get_disk(0) = {};
  start_replica(0);
  get_process(0).is_disk_stalled = true;
  run_for(50 * kMillisecondUs);
  blocked_links_.clear();
  run_for(2 * kSecondUs);
  ASSERT_TRUE(has_valid_copy(1, batch_));
  EXPECT_EQ(get_result(batch_), std::nullopt);
}

TEST_F(UploadTest, FullDiskAndSyncFailureAcknowledgeNothingUntilRepaired) {
  get_disk(1).set_free_bytes(100);
  get_disk(2).set_sync_failure(true);
  upload_objects({batch_});
  run_for(2 * kSecondUs);
  EXPECT_EQ(get_result(batch_), std::nullopt);
  EXPECT_NE(get_process(1).replica->get_health().write_error.find("full"), std::string::npos);

  get_disk(1).set_free_bytes(UINT64_MAX);
  run_for(2 * kSecondUs);
  EXPECT_EQ(get_result(batch_), true);
  EXPECT_TRUE(has_valid_copy(1, batch_));
  EXPECT_EQ(get_process(1).replica->get_health().write_error, "");
}

TEST_F(UploadTest, CorruptCopyIsRewrittenBeforeItIsAcknowledgedAgain) {
  upload_objects({batch_});
  run_for(2 * kSecondUs);
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    edit_file(get_collector(index), get_segment_path(kEpoch, 0), [](auto& file) { file[99] ^= 1; });
    start_replica(index, {.scrub_interval_us = INT64_MAX});
  }
  results_.clear();
  upload_objects({batch_});
  run_for(kSecondUs);
  EXPECT_EQ(get_result(batch_), true);
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
}

TEST_F(UploadTest, BacklogOfAnUnservedEpochDoesNotBlockTheOpenOne) {
  stop_replica(2);
  start_replica(1);
  std::vector<StoredObject> backlog;
  for (uint32_t sequence = 0; sequence < 100; ++sequence) {
    backlog.push_back(make_batch(kEpoch, sequence));
  }
  upload_objects(backlog);
  run_for(kTiming.epoch_us);
  const StoredObject later_batch = make_batch(kEpoch + 1, 0);
  upload_objects({later_batch});
  EXPECT_EQ(results_, (std::map<ObjectId, bool>{{later_batch.id, true}}));

  start_replica(2);
  run_for(kSecondUs);
  for (const StoredObject& batch : backlog) EXPECT_EQ(get_result(batch), true);
}

TEST_F(UploadTest, FutureEpochWaitsUntilItBegins) {
  const StoredObject early_batch = make_batch(kEpoch + 1, 0);
  upload_objects({early_batch});
  EXPECT_EQ(get_result(early_batch), std::nullopt);
  run_for(kTiming.epoch_us + kSecondUs);
  EXPECT_EQ(get_result(early_batch), true);
}

TEST_F(UploadTest, FenceRefusesOnlyItsEpoch) {
  run_for(2 * kTiming.epoch_us + kSecondUs);
  save_fence(make_fence(kEpoch + 1));
  for (const Epoch epoch : {kEpoch, kEpoch + 1, kEpoch + 2}) {
    upload_objects({make_batch(epoch, 0), make_manifest(epoch)});
    EXPECT_EQ(get_result(make_manifest(epoch)), epoch != kEpoch + 1);
  }
}

TEST_F(UploadTest, RefusesMalformedMislabelledAndConflictingBatches) {
  upload_objects({batch_});
  const StoredObject truncated{make_batch(kEpoch, 1).id,
                               make_batch(kEpoch, 1).content.substr(0, 90)};
  const StoredObject mislabelled{make_batch(kEpoch, 2).id, batch_.content};
  const StoredObject conflicting = make_batch(kEpoch, 0, /*record_count=*/11);
  for (const StoredObject& object : {truncated, mislabelled, conflicting}) {
    upload_objects({object});
    EXPECT_EQ(get_result(object), false);
  }
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
}

TEST_F(UploadTest, ARouterThatLacksAnAddedShardWaitsFromTheEpochBeforeIt) {
  shards_.first_epochs.push_back(kEpoch + 1);
  start_all_replicas();
  upload_objects({make_batch(kEpoch - 1, 0), batch_});
  EXPECT_EQ(get_result(make_batch(kEpoch - 1, 0)), true);
  EXPECT_EQ(get_result(batch_), std::nullopt);
  EXPECT_EQ(read_quorum(0, kFirstTimedEpoch), get_contents({make_batch(kEpoch - 1, 0)}));
}

TEST_F(UploadTest, TheLastEpochBeforeAnAddedShardWaitsForThatShard) {
  shards_.first_epochs.push_back(kEpoch + 1);
  start_all_replicas();
  start_writer(kRouter, {kTiming, shards_});
  upload_objects({batch_});
  run_for(kSecondUs);
  EXPECT_EQ(read_quorum(0, kFirstTimedEpoch), Contents());
  for (const uint16_t index : {3, 4, 5}) start_replica(index);
  run_for(2 * kSecondUs);
  EXPECT_EQ(get_result(batch_), true);
  EXPECT_EQ(read_quorum(0, kFirstTimedEpoch), get_contents({batch_}));
}

TEST_F(UploadTest, RoleLimitsWhatAWriterMayUpload) {
  const NodeId other_router{Role::kRouter, 8};
  const std::vector<std::pair<NodeId, StoredObject>> uploads{{other_router, batch_},
                                                             {kController, batch_},
                                                             {kRouter, make_fence(kEpoch + 1)},
                                                             {kController, make_fence(kEpoch + 1)}};
  for (const auto& [writer, object] : uploads) {
    start_writer(writer);
    EXPECT_THROW(upload_objects({object}, writer), InputError);
    processes_.erase(writer);
    disks_[writer] = {};
  }
  EXPECT_EQ(read_quorum(0), Contents());
}

TEST_F(UploadTest, SpoolSurvivesPowerLossAndIsEmptiedAfterwards) {
  isolate_node(kRouter);
  upload_objects({batch_, manifest_});
  disks_[kRouter].lose_unsynced_data([](size_t) { return 0; });
  start_writer(kRouter);
  blocked_links_.clear();
  run_for(2 * kSecondUs);
  EXPECT_EQ(read_quorum(2), get_contents({batch_, manifest_}));
  EXPECT_EQ(disks_[kRouter].get_used_bytes("spool"), 0);
}

TEST_F(UploadTest, CorruptSpooledBatchWithholdsItsManifest) {
  isolate_node(kRouter);
  upload_objects({batch_, make_batch(kEpoch, 1), manifest_});
  edit_file(kRouter, "spool/0.objects", [](auto& file) { file[99] ^= 1; });
  start_writer(kRouter);
  blocked_links_.clear();
  run_for(kSecondUs);
  EXPECT_EQ(get_result(manifest_), false);
  EXPECT_EQ(read_quorum(0), get_contents({make_batch(kEpoch, 1)}));
}

TEST_F(UploadTest, FullSpoolDropsTheOldestEpoch) {
  start_writer(kRouter, {.timing = kTiming, .max_spool_bytes = batch_.content.size() * 5 / 2});
  isolate_node(kRouter);
  for (const Epoch epoch : {kEpoch - 2, kEpoch - 1, kEpoch}) upload_objects({make_batch(epoch, 0)});
  EXPECT_EQ(get_result(make_batch(kEpoch - 2, 0)), false);
  EXPECT_EQ(disks_[kRouter].list_directory("spool").size(), 2);
  blocked_links_.clear();
  run_for(kSecondUs);
  EXPECT_EQ(read_quorum(0), get_contents({make_batch(kEpoch - 1, 0), batch_}));
}

TEST_F(UploadTest, UploadsFromMemoryIfTheSpoolDiskIsFull) {
  disks_[kRouter].set_free_bytes(0);
  upload_objects({batch_, manifest_});
  EXPECT_EQ(get_result(manifest_), true);
}

}  // namespace
}  // namespace flowstitch::collector

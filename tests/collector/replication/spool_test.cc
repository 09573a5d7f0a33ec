// A router keeps what it has recorded until it is saved or provably useless.

#include <string>

#include "common/protocol/manifest.pb.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class SpoolTest : public ShardTest {
 protected:
  void spool_epoch() {
    isolate_node(kRouter);
    upload_objects({batch_, manifest_});
  }

  void expect_saved_epoch() {
    blocked_links_.clear();
    run_for(kTiming.epoch_us);
    EXPECT_EQ(read_quorum(0), get_contents({batch_, manifest_}));
    EXPECT_EQ(disks_[kRouter].get_used_bytes("spool"), 0);
  }

  static StoredObject make_manifest_with_port(Epoch epoch, uint32_t record_budget) {
    pb::Manifest manifest;
    manifest.set_format_version(1);
    manifest.set_record_budget(record_budget);
    if (record_budget > 0) {
      manifest.add_batches();
      manifest.add_periods();
    }
    manifest.add_port_readings()->mutable_counts()->set_ingress_byte_count(1500);
    return {make_manifest(epoch).id, SharedBytes(manifest.SerializeAsString())};
  }

  const StoredObject batch_ = make_batch(kEpoch, 0);
  const StoredObject manifest_ = make_manifest(kEpoch);
};

TEST_F(SpoolTest, PortReadingsOfFencedEpochsAreSavedWithoutRecords) {
  run_for(3 * kTiming.epoch_us);
  for (const Epoch epoch : {kEpoch + 1, kEpoch + 2}) save_fence(make_fence(epoch));
  upload_objects({make_manifest_with_port(kEpoch + 1, 0)});
  upload_objects({make_batch(kEpoch + 2, 0), make_manifest_with_port(kEpoch + 2, 100)});
  run_for(kTiming.epoch_us);
  for (const Epoch epoch : {kEpoch + 1, kEpoch + 2}) {
    Contents contents = read_quorum(0, epoch, epoch);
    contents.erase(make_fence(epoch).id);
    ASSERT_EQ(contents.size(), 1);
    ASSERT_EQ(contents.begin()->first.kind, ObjectKind::kManifest);
    const auto manifest = parse_proto<pb::Manifest>(contents.begin()->second);
    EXPECT_EQ(manifest.port_readings(0).counts().ingress_byte_count(), 1500);
    EXPECT_EQ(manifest.batches_size() + manifest.periods_size(), 0);
  }
  EXPECT_EQ(disks_[kRouter].get_used_bytes("spool"), 0);
}

TEST_F(SpoolTest, ObjectsOfAnotherRouterStayOnTheDiskAndAreNotSent) {
  spool_epoch();
  blocked_links_.clear();
  start_writer(kRouter, {.timing = kTiming, .source = kRouter.index + 1});
  run_for(kTiming.epoch_us);
  EXPECT_EQ(processes_.at(kRouter).uploader->get_pending_count(), 0);
  EXPECT_EQ(read_quorum(0), Contents());
  start_writer(kRouter, {.timing = kTiming, .source = kRouter.index});
  expect_saved_epoch();
}

TEST_F(SpoolTest, FailedReadIsRetried) {
  spool_epoch();
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent);
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_result(batch_), std::nullopt);
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kNone);
  expect_saved_epoch();
}

TEST_F(SpoolTest, UnreadableFileBlocksNoStartAndIsLoadedLater) {
  spool_epoch();
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent);
  start_writer(kRouter);
  run_for(kTiming.epoch_us);
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kNone);
  expect_saved_epoch();
}

TEST_F(SpoolTest, FirstManifestsWaitForAnUnreadFileOfThePrecedingProcess) {
  spool_epoch();
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent, "spool/0.");
  start_writer(kRouter);
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  std::vector<StoredObject> successors;
  for (const Epoch epoch : {kEpoch, kEpoch + 1, kEpoch + 2}) {
    ++successors.emplace_back(make_manifest(epoch)).id.incarnation;
    upload_objects({successors.back()});
    EXPECT_EQ(get_result(successors.back()).has_value(), epoch == kEpoch + 2);
  }
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kNone);
  run_for(kTiming.epoch_us);
  for (const StoredObject& successor : successors) EXPECT_EQ(get_result(successor), true);
}

TEST_F(SpoolTest, UnreadFileOfAnOlderProcessDelaysNoManifest) {
  spool_epoch();
  disks_[kRouter].remove_path("spool-epochs");  // Release 0.5.0 writes no markers.
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent, "spool/0.");
  blocked_links_.clear();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    start_writer(kRouter);
    run_for(2 * kTiming.epoch_us);
  }
  const StoredObject manifest = make_manifest(kEpoch + 2);
  upload_objects({manifest});
  EXPECT_EQ(get_result(manifest), true);
}

TEST_F(SpoolTest, NewlyUnreadFileDelaysNoManifest) {
  spool_epoch();
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent, "spool/0.");
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  start_writer(kRouter);
  const StoredObject manifest = make_manifest(kEpoch + 2);
  upload_objects({manifest});
  EXPECT_EQ(get_result(manifest), true);
}

TEST_F(SpoolTest, EpochMarkerIsRemovedWithItsFile) {
  spool_epoch();
  start_writer(kRouter);
  run_for(kSecondUs);
  EXPECT_EQ(disks_[kRouter].list_directory("spool-epochs").size(), 1);
  expect_saved_epoch();
  EXPECT_TRUE(disks_[kRouter].list_directory("spool-epochs").empty());
}

TEST_F(SpoolTest, RemovedUnreadFileIsNoLongerPending) {
  spool_epoch();
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent);
  start_writer(kRouter);
  run_for(kTiming.epoch_us);
  EXPECT_EQ(processes_.at(kRouter).uploader->get_first_pending_epoch(), 0);
  disks_[kRouter].remove_path("spool/0.objects");
  run_for(kTiming.epoch_us);
  EXPECT_EQ(processes_.at(kRouter).uploader->get_first_pending_epoch(), UINT64_MAX);
}

TEST_F(SpoolTest, MemoryLimitAppliesOnlyToFailedWrites) {
  start_writer(kRouter, {.timing = kTiming, .max_memory_bytes = 1});
  isolate_node(kRouter);
  processes_.at(kRouter).is_disk_stalled = true;
  for (const uint32_t sequence : {0, 1}) upload_objects({make_batch(kEpoch, sequence)});
  EXPECT_TRUE(results_.empty());

  processes_.at(kRouter).is_disk_stalled = false;
  run_for(kSecondUs);
  disks_[kRouter].set_free_bytes(0);
  for (const uint32_t sequence : {2, 3}) upload_objects({make_batch(kEpoch, sequence)});
  EXPECT_EQ(results_, (std::map<ObjectId, bool>{{make_batch(kEpoch, 2).id, false}}));
}

TEST_F(SpoolTest, DeletedFileIsNotRetried) {
  spool_epoch();
  disks_[kRouter].remove_path("spool");
  blocked_links_.clear();
  run_for(kSecondUs);
  EXPECT_EQ(get_result(manifest_), false);
}

TEST_F(SpoolTest, BackwardStepOfTheRouterClockDropsNothing) {
  spool_epoch();
  clock_steps_us_[kRouter] = -4 * kTiming.epoch_us;
  start_writer(kRouter);
  run_for(2 * kTiming.epoch_us + kSecondUs);
  expect_saved_epoch();
}

TEST_F(SpoolTest, ManifestWaitsForThatOfThePrecedingProcess) {
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kContent, "spool/0.");
  spool_epoch();
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  std::vector<StoredObject> successors;
  for (const Epoch epoch : {kEpoch, kEpoch + 1, kEpoch + 2}) {
    ++successors.emplace_back(make_manifest(epoch)).id.incarnation;
    upload_objects({successors.back()});
    EXPECT_EQ(get_result(successors.back()).has_value(), epoch == kEpoch + 2);
  }
  disks_[kRouter].set_read_failure(MemoryDisk::ReadFailure::kNone);
  run_for(kSecondUs);
  for (const StoredObject& successor : successors) EXPECT_EQ(get_result(successor), true);
}

}  // namespace
}  // namespace flowstitch::collector

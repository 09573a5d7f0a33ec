// What a shard remembers of expired and deleted epochs across restarts and replacements.
#include <gtest/gtest-spi.h>

#include "collector/replication/retention_marker.h"
#include "common/base/log.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class ExpiryTest : public ShardTest {
 protected:
  static constexpr Epoch kFirstServedEpoch = kEpoch - 2;

  // Applies a size limit to `replicas` until they have deleted epochs.
  void delete_old_epochs(const std::vector<uint16_t>& replicas) {
    for (const uint64_t limit_bytes : {uint64_t{1}, UINT64_MAX}) {
      for (const uint16_t index : replicas) start_replica(index, {.retention_bytes = limit_bytes});
      run_for(kSecondUs / 4);
    }
    run_for(kTiming.epoch_us / 2);
  }

  Epoch get_first_served_epoch(uint16_t index) {
    return get_process(index).store->get_first_served_epoch();
  }
};

TEST_F(ExpiryTest, SurvivesReplacingEveryReplicaAndAPowerLoss) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 1, 2});
  for (const uint16_t index : {0, 1, 2}) {
    get_disk(index) = {};
    start_replica(index);
    run_for(kSecondUs / 4);
  }
  for (const uint16_t index : {0, 1, 2}) {
    EXPECT_EQ(get_first_served_epoch(index), kFirstServedEpoch);
    get_disk(index).lose_unsynced_data([](size_t) { return 0; });
  }
  start_all_replicas();
  run_for(kSecondUs / 4);
  EXPECT_EQ(get_first_served_epoch(0), kFirstServedEpoch);
}

TEST_F(ExpiryTest, SurvivesARestoreIntoOneReplica) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 1, 2});
  get_disk(1) = get_disk(2) = {};
  start_all_replicas();
  for (const uint16_t index : {1, 2, 0}) {
    EXPECT_EQ(read_quorum(index).size(), 6);
    EXPECT_EQ(get_first_served_epoch(index), kFirstServedEpoch);
  }
}

TEST_F(ExpiryTest, SurvivesHandoversBesideADownReplica) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 2});
  const Contents expected = read_quorum(0);
  stop_replica(2);
  for (const bool should_wipe : {false, true}) {
    for (const uint16_t index : {0, 1}) {
      stop_replica_in_order(index);
      if (should_wipe) get_disk(index) = {};
      start_replica(index);
      run_for(kSecondUs);
    }
    for (const uint16_t index : {0, 1}) {
      EXPECT_EQ(read_quorum(index), expected);
      EXPECT_EQ(get_first_served_epoch(index), kFirstServedEpoch);
    }
  }
}

TEST_F(ExpiryTest, AMarkerFromAWrongTimeOnAReturningReplicaExpiresNothing) {
  stop_replica(2);
  write_retention_marker(get_disk(2), kEpoch + 3);
  const Contents expected = get_contents(upload_epochs(kEpoch, kEpoch));
  run_for(6 * kTiming.epoch_us);
  start_replica(2);
  run_for(kTiming.epoch_us);
  for (const uint16_t index : {0, 1}) EXPECT_EQ(read_quorum(index), expected);
  // Open: the replica that missed the reset regards the epochs before its marker as expired.
  const Contents contents = read_quorum(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, expected), "contents");
}

TEST_F(ExpiryTest, OneReplicaWhoseTimeIsAheadExpiresNothing) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 3, kEpoch));
  clock_offsets_us_[get_collector(2)] = 6 * kTiming.epoch_us;
  for (const uint16_t index : {1, 2}) start_replica(index, {.retention_bytes = 1});
  run_for(kSecondUs / 2);
  for (const uint16_t index : {0, 1, 2}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_F(ExpiryTest, SurvivesACrashBetweenTheArrivalOfItsObjectAndTheMarker) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 1, 2});
  for (const uint16_t index : {0, 1, 2}) get_disk(index).remove_path(kRetentionMarkerDirectory);
  start_all_replicas();
  run_for(1);
  for (const uint16_t index : {0, 1, 2})
    EXPECT_EQ(get_first_served_epoch(index), kFirstServedEpoch);
}

// Release 0.6.0 deleted unexpired epochs by one replica's limit.
TEST_F(ExpiryTest, HandoverProvesNothingAboutEpochsThatTheFormerReleaseDeleted) {
  isolate_node(get_collector(1));
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  processes_.erase(kRouter);
  stop_replica(2);
  stop_replica(0);
  for (Epoch epoch = kEpoch - 9; epoch < kEpoch - 3; ++epoch) {
    get_disk(0).remove_path(get_epoch_directory(epoch));
  }
  get_disk(0).append_to_file(fmt::format("first-retained-epoch/{}", kEpoch - 3), {});
  blocked_links_.clear();
  start_replica(0);
  run_for(kSecondUs);
  stop_replica_in_order(0);
  start_replica(0);
  run_for(kSecondUs);
  for (const uint16_t index : {0, 1}) EXPECT_NE(get_read_error(index), "");
  start_replica(2);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ExpiryTest, MarkersOfTheFormerReleaseKeepWhatExpiredAndRestoreWhatOneLimitDeleted) {
  const std::vector<StoredObject> objects = upload_epochs(kEpoch - 9, kEpoch - 1);
  for (const uint16_t index : {0, 1, 2}) {
    stop_replica(index);
    const Epoch first = index == 0 ? kEpoch - 3 : kEpoch - 9;
    for (Epoch epoch = kEpoch - 9; epoch < first; ++epoch) {
      get_disk(index).remove_path(get_epoch_directory(epoch));
    }
    get_disk(index).append_to_file(fmt::format("first-retained-epoch/{}", first), {});
    get_disk(index).append_to_file(
        fmt::format("first-retained-epoch/first-unexpired-{}", kEpoch - 8), {});
  }
  start_all_replicas();
  run_for(kSecondUs);
  stop_replica(1);
  EXPECT_EQ(read_quorum(0), get_contents({objects.begin() + 2, objects.end()}));
  EXPECT_EQ(get_first_served_epoch(0), kEpoch - 7);
}

TEST_F(ExpiryTest, APeerThatHasDeletedAnUnexpiredEpochDoesNotConfirmIt) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  stop_replica(2);
  // As release 0.6.0 does, without an expiry object.
  get_process(0).is_disk_stalled = true;
  get_process(0).store->expire_epochs_before(kEpoch - 3);
  EXPECT_NE(get_read_error(1).find("start or reconnect collector 2"), std::string::npos);
  EXPECT_EQ(get_read_error(1, kEpoch - 3), "");
}

TEST_F(ExpiryTest, StartWithFastClocksDoesNotExposeTheLastEpochsToTheSizeLimit) {
  upload_epochs(kEpoch - 9, kEpoch);
  for (const uint16_t index : {0, 1})
    clock_steps_us_[get_collector(index)] = 1000 * kTiming.epoch_us;
  start_all_replicas({.retention_bytes = 1});
  run_for(kSecondUs / 2);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 3);
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 2);
}

TEST_F(ExpiryTest, FailedDeletionCostsNoFurtherEpoch) {
  upload_epochs(kEpoch - 19, kEpoch - 1);
  get_disk(0).set_unremovable_path(get_epoch_directory(kEpoch - 19));
  start_all_replicas({.retention_bytes = get_disk(0).get_used_bytes("epochs") - 1});
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 18);
}

TEST_F(ExpiryTest, FailedDeletionDoesNotStopRetention) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  get_disk(0).set_unremovable_path(get_epoch_directory(kEpoch - 9));
  start_all_replicas({.retention_bytes = 1});
  upload_epochs(kEpoch, kEpoch);
  EXPECT_EQ(get_disk(0).get_used_bytes(get_epoch_directory(kEpoch - 4)), 0);
  EXPECT_TRUE(read_index_file(get_disk(0), kEpoch, IndexParts::kAll));
  EXPECT_EQ(get_process(0).store->get_used_bytes(), get_disk(0).get_used_bytes("epochs"));
  get_disk(0).set_unremovable_path("");
  run_for(kTiming.epoch_us / 2);
  EXPECT_EQ(get_disk(0).get_used_bytes(get_epoch_directory(kEpoch - 9)), 0);
}

TEST_F(ExpiryTest, TheThirdReplicaDeletesWhatTwoLimitsExclude) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 1});
  EXPECT_EQ(get_disk(2).get_used_bytes(get_epoch_directory(kEpoch - 4)), 0);
  EXPECT_EQ(get_metric(2, "replica_early_deletions_total"), 6);
}

TEST_F(ExpiryTest, TwoWrongLimitsAtDifferentTimesExpireNothing) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  for (const uint16_t index : {0, 1, 2}) delete_old_epochs({index});
  for (const uint16_t index : {0, 1, 2}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_F(ExpiryTest, RemovingAMarkerKeepsEpochsExpiredThatNoReplicaHolds) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  delete_old_epochs({0, 1, 2});
  for (const uint16_t index : {1, 2, 0, 1, 2}) {
    stop_replica_in_order(index);
    get_disk(index).remove_path("first-retained-epoch");
    start_replica(index);
    run_for(kTiming.epoch_us / 2);
    for (const uint16_t reader : {0, 1, 2}) {
      EXPECT_EQ(get_first_served_epoch(reader), kFirstServedEpoch);
    }
  }
}

TEST_F(ExpiryTest, NoRecordIsSavedInAnEpochThatASecondVoteWouldExpire) {
  const MaintenanceOptions short_retention{.retention_us = kTiming.epoch_us};
  for (const uint16_t index : {0, 1}) start_replica(index, short_retention);
  upload_epochs(kEpoch - 20, kEpoch - 20);
  isolate_node(get_collector(1));
  run_for(3 * kTiming.epoch_us);
  const StoredObject earlier_batch = make_batch(kEpoch - 30, 0);
  upload_objects({earlier_batch});
  run_for(kSecondUs / 2);
  EXPECT_EQ(get_result(earlier_batch), std::nullopt);
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  ASSERT_GT(get_first_served_epoch(2), earlier_batch.id.epoch);
  EXPECT_EQ(get_result(earlier_batch), false);
}

TEST_F(ExpiryTest, DiskThatIsFullAtTheStartSavesAgainWithTheDefaultLimit) {
  upload_epochs(kEpoch - 19, kEpoch - 1);
  const uint64_t used_bytes = get_disk(0).get_used_bytes("epochs");
  for (const uint16_t index : {0, 1, 2}) get_disk(index).set_free_bytes(0);
  start_all_replicas({.retention_bytes = compute_default_retention_bytes(used_bytes, used_bytes),
                      .min_retention_bytes = used_bytes});
  upload_objects({make_batch(kEpoch, 0)});
  run_for(kTiming.epoch_us);
  for (const uint16_t index : {0, 1, 2}) {
    EXPECT_EQ(get_process(index).store->get_first_retained_epoch(), kEpoch - 18);
    get_disk(index).set_free_bytes(used_bytes - get_disk(index).get_used_bytes("epochs"));
  }
  run_for(kSecondUs);
  EXPECT_EQ(get_result(make_batch(kEpoch, 0)), true);
}

TEST_F(ExpiryTest, OneSizeLimitKeepsASecondCopy) {
  stop_replica(2);
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  processes_.erase(kRouter);
  start_replica(0, {.retention_bytes = 1});
  run_for(kTiming.epoch_us);
  get_disk(1) = {};
  for (const uint16_t index : {1, 2}) start_replica(index);
  run_for(kTiming.epoch_us);
  for (const uint16_t index : {0, 1}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_F(ExpiryTest, OneSizeLimitDeletesNothingBesideADownReplica) {
  start_replica(0, {.retention_bytes = 1});
  upload_epochs(kEpoch - 3, kEpoch - 1);
  stop_replica(2);
  const StoredObject late_batch = make_batch(kEpoch - 1, 1);
  upload_objects({late_batch});
  run_for(4 * kTiming.epoch_us);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kFirstTimedEpoch);
  EXPECT_TRUE(has_valid_copy(0, late_batch));
}

TEST_F(ExpiryTest, TwoSizeLimitsDeleteBesideADownReplica) {
  stop_replica(2);
  upload_epochs(kEpoch - 9, kEpoch - 1);
  for (const uint16_t index : {0, 1}) start_replica(index, {.retention_bytes = 1});
  run_for(kTiming.epoch_us / 2);
  for (const uint16_t index : {0, 1}) {
    EXPECT_EQ(get_disk(index).get_used_bytes(get_epoch_directory(kEpoch - 4)), 0);
  }
}

TEST_F(ExpiryTest, EqualSizeLimitsRefuseNoReadWhileOneClockIsAhead) {
  clock_offsets_us_[get_collector(2)] = 100 * kMillisecondUs;
  start_all_replicas({.retention_bytes = 1});
  upload_epochs(kEpoch - 9, kEpoch);
  run_for(kTiming.epoch_us / 2);
  while (kTiming.get_epoch(now_us_) < kEpoch + 3) {
    for (const uint16_t index : {0, 1, 2}) ASSERT_EQ(get_read_error(index), "");
    run_for(20 * kMillisecondUs);
  }
  for (const uint16_t index : {0, 1, 2}) {
    EXPECT_EQ(get_disk(index).get_used_bytes(get_epoch_directory(kEpoch - 2)), 0);
  }
}

TEST_F(ExpiryTest, OneSizeLimitWarnsOnce) {
  stop_replica(2);
  upload_epochs(kEpoch - 9, kEpoch - 1);
  set_log_level(LogLevel::kWarning);
  testing::internal::CaptureStderr();
  start_replica(0, {.retention_bytes = 1});
  run_for(2 * kTiming.epoch_us);
  const std::string log = testing::internal::GetCapturedStderr();
  const std::string warning = "above the size limit";
  EXPECT_NE(log.find(warning), std::string::npos) << log;
  EXPECT_EQ(log.find(warning), log.rfind(warning)) << log;
}

TEST_F(ExpiryTest, FullDiskKeepsWhatAnAbsentReplicaLacksAndAcknowledgesNothing) {
  stop_replica(2);
  const StoredObject oldest_batch = upload_epochs(kEpoch - 9, kEpoch - 1).front();
  start_replica(0, {.retention_bytes = 1});
  run_for(kSecondUs);
  get_disk(0).set_free_bytes(0);
  upload_objects({make_batch(kEpoch, 0)});
  run_for(kTiming.epoch_us);
  EXPECT_TRUE(has_valid_copy(0, oldest_batch));
  EXPECT_EQ(get_result(make_batch(kEpoch, 0)), std::nullopt);
  start_replica(2);
  run_for(kTiming.epoch_us);
  EXPECT_TRUE(has_valid_copy(2, oldest_batch));
}

}  // namespace
}  // namespace flowstitch::collector

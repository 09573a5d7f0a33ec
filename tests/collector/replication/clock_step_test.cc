// Replicas and a router whose system clocks step, each with its real AdmittedClock.
#include <gtest/gtest-spi.h>

#include "collector/replication/future_epochs.h"
#include "collector/replication/retention_marker.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kClockStepUs = 20 * 86'400 * kSecondUs;

class ClockStepTest : public ShardTest {
 protected:
  void step_all_clocks(int64_t offset_us) {
    for (const auto& [node, disk] : disks_) clock_steps_us_[node] = offset_us;
  }

  // Saves the epoch that is open in true time, and waits for its end.
  Contents save_open_epoch() {
    const Epoch epoch = kTiming.get_epoch(now_us_);
    const std::vector<StoredObject> objects = upload_epochs(epoch, epoch);
    EXPECT_EQ(get_result(objects.back()), true) << "epoch " << epoch;
    run_for(kTiming.get_end_us(epoch) - now_us_);
    return get_contents(objects);
  }

  void wipe_replica(uint16_t index) {
    stop_replica(index);
    get_disk(index) = {};
    clock_records_[get_collector(index)] = {};
    reboot_host(get_collector(index));
  }

  // As `flowstitch reset-clock` does.
  void reset_replica(uint16_t index) {
    stop_replica(index);
    MemoryDisk& disk = get_disk(index);
    for (const auto& path : list_future_store_paths(disk, kTiming, now_us_)) disk.remove_path(path);
    clock_records_[get_collector(index)] = {};
    reboot_host(get_collector(index));
  }

  void reset_all_replicas(const MaintenanceOptions& options = {}) {
    for (uint16_t index = 0; index < kReplicaCount; ++index) reset_replica(index);
    start_all_replicas(options);
    clock_records_[kRouter] = {};
    start_writer(kRouter);
    run_for(kSecondUs / 2);
  }
};

TEST_F(ClockStepTest, AVersionOrFenceIsCopiedOnlyIntoAnEpochThatASecondClockHasReached) {
  const Epoch epoch = kEpoch + 2;
  const auto write_object = [&](const ObjectId& id) {
    std::optional<std::string> error;
    get_process(0).replica->write_quorum(
        now_us_ + clock_offsets_us_[get_collector(0)], {id, SharedBytes("content")},
        [&](int64_t, const QuorumResult& result) { error = result.error; });
    while (!error) run_for(1);
    return *error;
  };
  const std::array<ObjectId, 2> ids{{{epoch, ObjectKind::kVersion}, {epoch, ObjectKind::kFence}}};
  clock_offsets_us_[get_collector(0)] = 2 * kTiming.epoch_us;
  run_for(kTiming.epoch_us / 2);
  for (const ObjectId& id : ids) EXPECT_NE(write_object(id).find("clock"), std::string::npos);
  run_for(kTiming.epoch_us / 2);
  EXPECT_EQ(read_quorum(1), Contents());

  clock_offsets_us_.clear();
  clock_records_[get_collector(0)] = {};
  start_replica(0);
  stop_replica(2);
  run_for(kTiming.get_start_us(epoch) + kTiming.epoch_us / 2 - now_us_);
  for (const ObjectId& id : ids) EXPECT_EQ(write_object(id), "");
}

TEST_F(ClockStepTest, StepsOfAllClocksDeleteNothingAndBlockNoUpload) {
  Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  run_for(kTiming.get_end_us(kEpoch) - now_us_);
  for (const bool should_restart : {false, true}) {
    for (const int64_t offset_us : {kClockStepUs, int64_t{0}, -kClockStepUs, int64_t{0}}) {
      step_all_clocks(offset_us);
      if (should_restart) start_all_replicas();
      expected.merge(save_open_epoch());
      EXPECT_EQ(read_quorum(0), expected);
      EXPECT_EQ(get_process(0).store->get_first_served_epoch(), kFirstTimedEpoch);
    }
  }
}

TEST_F(ClockStepTest, AStepOfAllClocksSavesNothingInAnEpochThatHasNotBegun) {
  step_all_clocks(kClockStepUs);
  const StoredObject batch = make_batch(kTiming.get_epoch(now_us_ + kClockStepUs), 0);
  upload_objects({batch});
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(get_result(batch), std::nullopt);
  EXPECT_EQ(read_quorum(0), Contents());
}

TEST_F(ClockStepTest, ABackwardStepOfAllClocksDropsNoSpooledEpoch) {
  isolate_node(kRouter);
  const Contents expected = get_contents(upload_epochs(kEpoch - 2, kEpoch));
  step_all_clocks(-7 * kTiming.epoch_us);
  start_all_replicas();
  start_writer(kRouter);
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ClockStepTest, AMarkerInTheFutureOnAllReplicasLosesNoUpload) {
  const Epoch future_epoch = kTiming.get_epoch(now_us_ + kClockStepUs / 4);
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    write_retention_marker(get_disk(index), future_epoch);
  }
  start_all_replicas();
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch));
  EXPECT_TRUE(get_process(0).replica->get_health().hides_present);
  reset_all_replicas();
  run_for(kSecondUs);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ClockStepTest, AMarkerInTheFutureOnOneReplicaHidesNothing) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch));
  get_disk(0) = {};
  write_retention_marker(get_disk(0), kEpoch + 1000);
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(read_quorum(1), expected);
  reset_all_replicas();
  run_for(kTiming.epoch_us);
  stop_replica(1);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ClockStepTest, AForwardStepDoesNotExposeTheLastEpochsToTheSizeLimit) {
  start_all_replicas({.retention_bytes = 1});
  const Contents expected = save_open_epoch();
  for (const bool should_restart : {false, true}) {
    step_all_clocks(kClockStepUs);
    if (should_restart) start_all_replicas({.retention_bytes = 1});
    run_for(kTiming.epoch_us / 2);
    step_all_clocks(0);
    EXPECT_EQ(read_quorum(0), expected);
  }
}

TEST_F(ClockStepTest, ABackwardStepOfAllClocksReopensNoDeletedEpoch) {
  upload_epochs(kEpoch - 9, kEpoch);
  start_all_replicas({.retention_bytes = 1});
  run_for(kSecondUs / 10);
  step_all_clocks(-kClockStepUs);
  start_all_replicas();
  run_for(kTiming.epoch_us);
  upload_objects({make_batch(kEpoch - 8, 1)});
  EXPECT_EQ(get_result(make_batch(kEpoch - 8, 1)), false);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 3);
}

TEST_F(ClockStepTest, AResetDeletesOnlyWhatAWrongTimeHasDatedInTheFuture) {
  Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch));
  step_all_clocks(kClockStepUs);
  for (uint16_t index = 0; index < kReplicaCount; ++index) reboot_host(get_collector(index));
  start_all_replicas();
  const Epoch future_epoch = kTiming.get_epoch(now_us_ + kClockStepUs);
  ASSERT_EQ(get_result(upload_epochs(future_epoch - 9, future_epoch).back()), true);
  run_for(kTiming.get_end_us(kEpoch + 2) - now_us_);
  step_all_clocks(0);
  reset_all_replicas();
  expected.merge(save_open_epoch());
  EXPECT_EQ(read_quorum(0), expected);
}

// Open: no saved object states the reset, so the other replicas copy the deleted epoch again.
TEST_F(ClockStepTest, AReplicaThatMissedTheResetBringsNoFutureEpochBack) {
  constexpr Epoch kFutureEpoch = kEpoch + 20;
  step_all_clocks(20 * kTiming.epoch_us);
  for (uint16_t index = 0; index < kReplicaCount; ++index) reboot_host(get_collector(index));
  start_all_replicas();
  ASSERT_EQ(get_result(upload_epochs(kFutureEpoch, kFutureEpoch).back()), true);
  step_all_clocks(0);
  for (const uint16_t index : {0, 1}) reset_replica(index);
  start_all_replicas();
  run_for(kTiming.get_end_us(kFutureEpoch) - now_us_);
  const Contents contents = read_quorum(0, kFutureEpoch, kFutureEpoch);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, Contents()), "contents");
}

TEST_F(ClockStepTest, WipedReplicaWithASlowClockDoesNotVoteOnRecentEpochs) {
  now_us_ += 100 * kTiming.epoch_us;
  const Epoch epoch = kTiming.get_epoch(now_us_);
  isolate_node(get_collector(2));
  save_open_epoch();
  processes_.erase(kRouter);
  blocked_links_.clear();
  stop_replica(1);
  get_disk(0) = {};
  clock_records_[get_collector(0)] = {};
  clock_offsets_us_[get_collector(0)] = -50 * kTiming.epoch_us;
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  for (const uint16_t index : {0, 2}) EXPECT_NE(get_read_error(index, epoch, epoch), "");
}

TEST_F(ClockStepTest, AStartWithAFastClockDoesNotBlockUploadsWhileAPeerIsDown) {
  stop_replica(2);
  clock_steps_us_[get_collector(0)] = kClockStepUs;
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  save_open_epoch();
}

TEST_F(ClockStepTest, AFenceFromFastClocksDoesNotApplyWhenItsEpochArrives) {
  step_all_clocks(5 * kTiming.epoch_us);
  save_fence(make_fence(kEpoch + 5));
  step_all_clocks(0);
  run_for(kTiming.get_start_us(kEpoch + 5) - now_us_);
  save_open_epoch();
}

class RepeatedEpochTest : public ClockStepTest {
 protected:
  static constexpr Epoch kSavedEpoch = kEpoch + 100;

  // Only replicas 0 and 1 save an epoch. Then replica 0 loses its disk, replica 1 stops, and all
  // system clocks are set back.
  Contents lose_one_copy_and_set_clocks_back(bool is_replica_2_running) {
    if (!is_replica_2_running) stop_replica(2);
    isolate_node(get_collector(2));
    now_us_ = std::max(now_us_, kTiming.get_start_us(kSavedEpoch));
    Contents contents = save_open_epoch();
    start_writer(kRouter);
    blocked_links_.clear();
    stop_replica(1);
    wipe_replica(0);
    step_all_clocks(-50 * kTiming.epoch_us);
    start_replica(0);
    if (!is_replica_2_running) start_replica(2);
    run_for(2 * kTiming.epoch_us);
    return contents;
  }

  void restore_backup(const MemoryDisk& disk, const pb::ClockRecord& record) {
    stop_replica(0);
    get_disk(0) = disk;
    clock_records_[get_collector(0)] = record;
    start_replica(0);
    run_for(2 * kTiming.epoch_us);
  }

  // A collector without an admitted time refuses every read.
  bool serves_saved_epoch(uint16_t index) {
    return get_process(index).clock->is_admitted() &&
           get_read_error(index, kSavedEpoch, kSavedEpoch).empty();
  }
};

TEST_F(RepeatedEpochTest, WipedReplicaDoesNotServeItWithoutBothPeers) {
  const Contents expected = lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  for (const uint16_t index : {0, 2}) EXPECT_FALSE(serves_saved_epoch(index));
  start_replica(1);
  run_for(kSecondUs);
  EXPECT_EQ(read_quorum(0, kSavedEpoch, kSavedEpoch), expected);
}

TEST_F(RepeatedEpochTest, IsNotServedAfterARestartOfEitherReplica) {
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  for (const uint16_t index : {2, 0}) {
    start_replica(index);
    run_for(2 * kTiming.epoch_us);
    for (const uint16_t reader : {0, 2}) EXPECT_FALSE(serves_saved_epoch(reader));
  }
}

TEST_F(RepeatedEpochTest, IsNotServedFromARestoredBackup) {
  save_open_epoch();
  const MemoryDisk backup = get_disk(0);
  const pb::ClockRecord record = clock_records_[get_collector(0)];
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  restore_backup(backup, record);
  for (const uint16_t index : {0, 2}) EXPECT_FALSE(serves_saved_epoch(index));
}

TEST_F(RepeatedEpochTest, IsServedAfterACrashWithAnIntactDisk) {
  clock_steps_us_[get_collector(2)] = kClockStepUs;
  run_for(kTiming.epoch_us);
  step_all_clocks(0);
  run_for(kTiming.epoch_us);
  stop_replica(1);
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  const Epoch epoch = kTiming.get_epoch(now_us_);
  const Contents expected = save_open_epoch();
  EXPECT_EQ(read_quorum(0, epoch, epoch), expected);
}

TEST_F(RepeatedEpochTest, IsNotServedIfTheOtherReplicaWasStoppedThroughout) {
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/false);
  for (const uint16_t index : {0, 2}) EXPECT_FALSE(serves_saved_epoch(index));
}

TEST_F(RepeatedEpochTest, IsNotServedFromABackupOfTheLastEpochBeforeTheStep) {
  now_us_ = kTiming.get_start_us(kSavedEpoch);
  run_for(kSecondUs / 2);
  const MemoryDisk backup = get_disk(0);
  const pb::ClockRecord record = clock_records_[get_collector(0)];
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  restore_backup(backup, record);
  for (const uint16_t index : {0, 2}) EXPECT_FALSE(serves_saved_epoch(index));
}

// Open: neither running replica has a floor or a monotonic clock that shows the later time.
TEST_F(RepeatedEpochTest, IsServedIncompleteIfTheOtherReplicaWasStoppedThroughoutAndHasBooted) {
  stop_replica(2);
  reboot_host(get_collector(2));
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(serves_saved_epoch(0)), "serves_saved_epoch");
}

}  // namespace
}  // namespace flowstitch::collector

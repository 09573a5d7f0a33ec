#include <gtest/gtest-spi.h>

#include "collector/replication/retention_marker.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kClockStepUs = 20 * 86'400 * kSecondUs;

class ClockStepTest : public ShardTest {
 protected:
  // Saves the epoch that is open on the wall clock, and waits for its end.
  Contents save_open_epoch() {
    const Epoch epoch = kTiming.get_epoch(now_us_);
    const std::vector<StoredObject> objects = upload_epochs(epoch, epoch);
    EXPECT_EQ(get_result(objects.back()), true) << "epoch " << epoch;
    run_for(kTiming.get_end_us(epoch) - now_us_);
    return get_contents(objects);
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
  stop_replica(2);
  run_for(kTiming.get_start_us(epoch) + kTiming.epoch_us / 2 - now_us_);
  for (const ObjectId& id : ids) EXPECT_EQ(write_object(id), "");
}

TEST_F(ClockStepTest, StepsOfAllClocksDeleteNothingAndBlockNoUpload) {
  Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  for (const bool should_restart : {false, true}) {
    for (const int64_t step_us : {kClockStepUs, -kClockStepUs, -kClockStepUs, kClockStepUs}) {
      now_us_ += step_us;
      if (should_restart) start_all_replicas();
      expected.merge(save_open_epoch());
      EXPECT_EQ(read_quorum(0), expected);
      EXPECT_EQ(get_process(0).store->get_first_served_epoch(), kFirstTimedEpoch);
    }
  }
}

TEST_F(ClockStepTest, AMarkerInTheFutureOnAllReplicasLosesNoUpload) {
  const Epoch future_epoch = kTiming.get_epoch(now_us_ + kClockStepUs / 4);
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    get_disk(index).append_to_file(fmt::format("first-retained-epoch/{}", future_epoch), {});
  }
  start_all_replicas();
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch));
  EXPECT_EQ(read_quorum(0), expected);
  EXPECT_LT(read_retention_marker(get_disk(0)).first_retained_epoch, kEpoch - 9);
}

TEST_F(ClockStepTest, AReplicaWithAMarkerInTheFutureRefillsItself) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch));
  get_disk(0) = {};
  write_retention_marker(get_disk(0), {kEpoch + 1000});
  start_replica(0);
  EXPECT_EQ(read_quorum(1), expected);
  run_for(2 * kTiming.epoch_us);
  stop_replica(1);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ClockStepTest, AForwardStepDoesNotExposeTheLastEpochsToTheSizeLimit) {
  start_all_replicas({.retention_bytes = 1});
  const Contents expected = save_open_epoch();
  now_us_ += kClockStepUs;
  run_for(kTiming.epoch_us);
  now_us_ -= kClockStepUs;
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(ClockStepTest, AReplicaConfirmsReopenedEpochsOnlyAfterACatchUp) {
  upload_epochs(kEpoch - 9, kEpoch);
  start_replica(0, {.retention_bytes = 1});
  run_for(kSecondUs / 10);
  start_replica(0);
  run_for(kSecondUs / 10);
  stop_replica(2);
  now_us_ -= kClockStepUs;
  run_for(kTiming.epoch_us);
  now_us_ += kClockStepUs;
  EXPECT_NE(get_read_error(1, kEpoch - 9, kEpoch - 9), "");
  EXPECT_EQ(get_read_error(1, kEpoch, kEpoch), "");
}

TEST_F(ClockStepTest, OnlyAMajorityOfClocksReopensDeletedEpochsAndTheGapIsRemembered) {
  upload_epochs(kEpoch - 9, kEpoch);
  start_all_replicas({.retention_bytes = 1});
  run_for(kSecondUs / 10);
  clock_offsets_us_[get_collector(0)] = -kClockStepUs;
  start_all_replicas();
  run_for(kTiming.epoch_us);
  LocalStore& store = *get_process(0).store;
  EXPECT_EQ(store.get_first_retained_epoch(), kEpoch - 3);

  clock_offsets_us_.clear();
  now_us_ -= kClockStepUs;
  save_open_epoch();
  now_us_ += kClockStepUs;
  EXPECT_EQ(store.find_first_continuous_epoch(kTiming.get_epoch(now_us_)), kEpoch - 2);
}

TEST_F(ClockStepTest, SizeLimitDeletesOlderFutureEpochsBeforePresentOnes) {
  now_us_ += kClockStepUs;
  const Epoch future_epoch = kTiming.get_epoch(now_us_);
  upload_epochs(future_epoch - 9, future_epoch);
  now_us_ -= kClockStepUs;
  const uint64_t max_bytes = get_disk(0).get_used_bytes("epochs");
  start_all_replicas({.retention_bytes = max_bytes});
  const Contents expected = get_contents(upload_epochs(kEpoch - 7, kEpoch));
  run_for(kTiming.epoch_us);
  EXPECT_EQ(read_quorum(0, 0, kEpoch), expected);
  EXPECT_EQ(get_disk(0).get_used_bytes("epochs"), max_bytes);
  EXPECT_EQ(get_metric(0, "replica_early_deletions_total"), 8);
}

TEST_F(ClockStepTest, CatchUpEndsAlthoughThePeersEvictAnEpochThatTheyListed) {
  now_us_ += kClockStepUs;
  save_open_epoch();
  now_us_ -= kClockStepUs;
  start_all_replicas({.retention_bytes = 1});
  get_disk(0) = {};
  start_replica(0);
  should_drop_message_ = [](NodeId, const Message& message) { return !message.payload.empty(); };
  run_for(kTiming.epoch_us);
  ASSERT_FALSE(get_process(0).replica->get_health().is_caught_up);
  run_for(4 * kTiming.epoch_us);
  EXPECT_TRUE(get_process(0).replica->get_health().is_caught_up);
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
  clock_offsets_us_[get_collector(0)] = -50 * kTiming.epoch_us;
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  for (const uint16_t index : {0, 2}) EXPECT_NE(get_read_error(index, epoch, epoch), "");
}

TEST_F(ClockStepTest, AStartWithAFastClockDoesNotBlockUploadsWhileAPeerIsDown) {
  stop_replica(2);
  clock_offsets_us_[get_collector(0)] = kClockStepUs;
  start_replica(0);
  run_for(kTiming.epoch_us);
  clock_offsets_us_.clear();
  save_open_epoch();
}

TEST_F(ClockStepTest, AFenceFromFastClocksDoesNotApplyWhenItsEpochArrives) {
  upload_objects({make_fence(kEpoch + 7)}, kController);
  EXPECT_EQ(get_result(make_fence(kEpoch + 7)), false);
  now_us_ += 5 * kTiming.epoch_us;
  upload_objects({make_fence(kEpoch + 6)}, kController);
  EXPECT_EQ(get_result(make_fence(kEpoch + 6)), true);
  now_us_ -= 5 * kTiming.epoch_us;
  run_for(6 * kTiming.epoch_us);
  save_open_epoch();
}

class RepeatedEpochTest : public ClockStepTest {
 protected:
  static constexpr Epoch kSavedEpoch = kEpoch + 100;

  // Only replicas 0 and 1 save an epoch. Then replica 0 loses its disk, replica 1 stops, and all
  // clocks are set back.
  Contents lose_one_copy_and_set_clocks_back(bool is_replica_2_running) {
    if (!is_replica_2_running) stop_replica(2);
    isolate_node(get_collector(2));
    now_us_ = kTiming.get_start_us(kSavedEpoch);
    Contents contents = save_open_epoch();
    start_writer(kRouter);
    blocked_links_.clear();
    stop_replica(1);
    get_disk(0) = {};
    now_us_ = kTiming.get_start_us(kEpoch + 50);
    start_replica(0);
    if (!is_replica_2_running) start_replica(2);
    run_for(2 * kTiming.epoch_us);
    return contents;
  }
};

TEST_F(RepeatedEpochTest, WipedReplicaSavesButDoesNotServeItWithoutBothPeers) {
  const Contents expected = lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  for (const uint16_t index : {0, 2})
    EXPECT_NE(get_read_error(index, kSavedEpoch, kSavedEpoch), "");
  EXPECT_NE(get_read_error(0, kSavedEpoch).find("reconnect collector 1"), std::string::npos);
  EXPECT_EQ(get_read_error(0, kSavedEpoch + 2), "");
  save_open_epoch();
  start_replica(1);
  EXPECT_EQ(read_quorum(0, kSavedEpoch, kSavedEpoch), expected);
}

TEST_F(RepeatedEpochTest, IsNotServedAfterARestartOfEitherReplica) {
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  for (const uint16_t index : {2, 0}) {
    save_open_epoch();
    start_replica(index);
    run_for(2 * kTiming.epoch_us);
    EXPECT_NE(get_read_error(0, kSavedEpoch, kSavedEpoch), "");
  }
}

TEST_F(RepeatedEpochTest, IsNotServedFromARestoredBackup) {
  save_open_epoch();
  const MemoryDisk backup = get_disk(0);
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  stop_replica(0);
  get_disk(0) = backup;
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  EXPECT_NE(get_read_error(0, kSavedEpoch, kSavedEpoch), "");
}

TEST_F(RepeatedEpochTest, IsServedAfterACrashWithAnIntactDisk) {
  clock_offsets_us_[get_collector(2)] = kClockStepUs;
  run_for(kTiming.epoch_us);
  clock_offsets_us_.clear();
  run_for(kTiming.epoch_us);
  stop_replica(1);
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  const Epoch epoch = kTiming.get_epoch(now_us_);
  const Contents expected = save_open_epoch();
  EXPECT_EQ(read_quorum(0, epoch, epoch), expected);
}

// Open: neither running replica has ever seen the later time.
TEST_F(RepeatedEpochTest, IsServedIncompleteIfTheOtherReplicaWasStoppedThroughout) {
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/false);
  const std::string read_error = get_read_error(0, kSavedEpoch, kSavedEpoch);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(read_error, ""), "read_error");
}

// Open: the backup states the same latest epoch as an intact disk does.
TEST_F(RepeatedEpochTest, IsServedIncompleteFromABackupOfTheLastEpochBeforeTheStep) {
  now_us_ = kTiming.get_start_us(kSavedEpoch);
  run_for(kSecondUs / 2);
  const MemoryDisk backup = get_disk(0);
  lose_one_copy_and_set_clocks_back(/*is_replica_2_running=*/true);
  stop_replica(0);
  get_disk(0) = backup;
  start_replica(0);
  run_for(2 * kTiming.epoch_us);
  const std::string read_error = get_read_error(0, kSavedEpoch, kSavedEpoch);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(read_error, ""), "read_error");
}

}  // namespace
}  // namespace flowstitch::collector

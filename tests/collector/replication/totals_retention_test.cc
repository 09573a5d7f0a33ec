#include "collector/replication/future_epochs.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class TotalsRetentionTest : public ShardTest {
 protected:
  static constexpr int64_t kDayLengthUs = 86'400 * kSecondUs;

  StoredObject save_totals(Resolution resolution, Epoch age_days, size_t size = 6) {
    const Epoch partition = get_totals_partition(resolution, now_us_ / kDayLengthUs - age_days);
    const StoredObject object{{partition, ObjectKind::kLongTermTotals},
                              SharedBytes(std::string(size, 't'))};
    get_process(0).replica->write_quorum(now_us_, object, [](int64_t, const QuorumResult&) {});
    run_for(2 * kSecondUs);
    return object;
  }

  void skip_days(int64_t day_count) {
    now_us_ += day_count * kDayLengthUs;
    monotonic_us_ += day_count * kDayLengthUs;
    run_for(2 * kTiming.epoch_us);
  }

  void release_epochs(Epoch last) {
    hold_.release_epochs(
        list_epoch_identities(get_process(0).store->list_served_epochs(kFirstTimedEpoch, last), 0));
  }

  Epoch get_first_served_epoch() { return get_process(1).store->get_first_served_epoch(); }

  ExpiryHold hold_;
};

TEST_F(TotalsRetentionTest, EachResolutionExpiresAtItsOwnAge) {
  start_all_replicas({.totals = {{2, 4}}});
  const StoredObject bill{{1, ObjectKind::kBillingTotals}, SharedBytes("bill")};
  get_process(0).replica->write_quorum(now_us_, bill, [](int64_t, const QuorumResult&) {});
  const StoredObject steps = save_totals(kFiveMinutes, 0);
  const StoredObject hours = save_totals(kHourly, 0);
  skip_days(2);
  EXPECT_EQ(read_quorum(1), get_contents({bill, steps, hours}));
  skip_days(1);
  EXPECT_EQ(read_quorum(1), get_contents({bill, hours}));
  skip_days(2);
  EXPECT_EQ(read_quorum(1), get_contents({bill}));
  for (uint16_t index = 0; index < kReplicaCount; ++index)
    EXPECT_FALSE(has_valid_copy(index, hours));
}

TEST_F(TotalsRetentionTest, FiveMinuteTotalsWaitForHourlyOnes) {
  start_all_replicas({.totals = {{1, 100}}});
  const StoredObject steps = save_totals(kFiveMinutes, 0);
  skip_days(5);
  EXPECT_EQ(read_quorum(1), get_contents({steps}));
  const StoredObject hours = save_totals(kHourly, 5);
  run_for(kTiming.epoch_us);
  EXPECT_EQ(read_quorum(1), get_contents({hours}));
}

TEST_F(TotalsRetentionTest, OneLimitOrOneClockDeletesNothing) {
  start_all_replicas({.totals = {{400, 400}}});
  start_replica(0, {.totals = {{1, 1}}});
  const StoredObject hours = save_totals(kHourly, 0);
  const StoredObject backdated = save_totals(kHourly, 500);
  skip_days(5);
  EXPECT_EQ(read_quorum(0), get_contents({backdated, hours}));
}

TEST_F(TotalsRetentionTest, AReplicaThatMissedTheExpiryDoesNotRestoreTheTotals) {
  start_all_replicas({.totals = {{1, 1}}});
  const StoredObject hours = save_totals(kHourly, 0);
  stop_replica(2);
  skip_days(3);
  start_all_replicas();
  run_for(3 * kTiming.epoch_us);
  for (uint16_t index = 0; index < kReplicaCount; ++index)
    EXPECT_FALSE(has_valid_copy(index, hours));
}

TEST_F(TotalsRetentionTest, EpochsExpireOnlyOnceTheirPresentObjectsAreReleased) {
  start_all_replicas({.retention_us = 3 * kTiming.epoch_us, .totals = {.hold = &hold_}});
  upload_epochs(kEpoch - 9, kEpoch - 1);
  release_epochs(kEpoch - 2);
  upload_objects({make_batch(kEpoch - 5, 7)});
  run_for(10 * kTiming.epoch_us);
  EXPECT_EQ(get_first_served_epoch(), kEpoch - 6);
  EXPECT_GE(hold_.get_requested_vote(), kEpoch);
  release_epochs(kEpoch - 5);
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(get_first_served_epoch(), kEpoch - 5);  // The next epoch's flows depend on this one.
  release_epochs(kEpoch - 2);
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(get_first_served_epoch(), kEpoch - 2);
}

TEST_F(TotalsRetentionTest, TheAgeLimitWaitsOneToTwoDaysForTotals) {
  start_all_replicas({.retention_us = 3 * kTiming.epoch_us, .totals = {.hold = &hold_}});
  upload_epochs(kEpoch - 9, kEpoch - 1);
  run_for(10 * kTiming.epoch_us);
  now_us_ += kDayLengthUs - 20 * kTiming.epoch_us;
  monotonic_us_ += kDayLengthUs - 20 * kTiming.epoch_us;
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(get_first_served_epoch(), kFirstTimedEpoch);
  run_for(20 * kTiming.epoch_us);
  EXPECT_GT(get_first_served_epoch(), kEpoch - 9);
  skip_days(1);
  EXPECT_GE(get_first_served_epoch(), kEpoch);
}

TEST_F(TotalsRetentionTest, TheSizeLimitWaitsTwoEpochsForTotals) {
  upload_epochs(kEpoch - 20, kEpoch - 1);
  const uint64_t max_bytes = get_disk(0).get_used_bytes("epochs") / 2;
  start_all_replicas({.retention_bytes = max_bytes, .totals = {.hold = &hold_}});
  run_for(kTiming.epoch_us * 3 / 2);
  EXPECT_EQ(get_first_served_epoch(), kFirstTimedEpoch);
  run_for(kTiming.epoch_us);
  EXPECT_LE(get_disk(0).get_used_bytes("epochs"), max_bytes);
}

TEST_F(TotalsRetentionTest, AFullStoreDeletesTheOldestTotalsBeyondTheirShare) {
  start_all_replicas({.retention_bytes = 1'000'000});
  std::vector<StoredObject> steps;
  std::vector<StoredObject> hours;
  const auto save_day = [&](Epoch age_days) {
    hours.push_back(save_totals(kHourly, age_days, 30'000));
    steps.push_back(save_totals(kFiveMinutes, age_days, 150'000));
    run_for(2 * kTiming.epoch_us);
  };
  const auto count_copies = [&](const std::vector<StoredObject>& objects) {
    return std::ranges::count_if(objects,
                                 [&](const auto& object) { return has_valid_copy(1, object); });
  };
  for (Epoch age_days = 6; age_days > 1; --age_days) save_day(age_days);
  EXPECT_EQ(count_copies(steps), 5);  // They exceed their share, but the store has room.
  save_day(1);
  EXPECT_EQ(count_copies(steps), 2);
  EXPECT_TRUE(has_valid_copy(1, steps.back()));
  EXPECT_EQ(count_copies(hours), 6);  // Those of the days that had five-minute totals must stay.
  EXPECT_LE(get_disk(1).get_used_bytes("epochs"), 1'000'000);
}

TEST_F(TotalsRetentionTest, AFullStoreDeletesHourlyTotalsBeyondTheirShare) {
  start_all_replicas({.retention_bytes = 1'000'000});
  std::vector<StoredObject> hours;
  for (Epoch age_days = 12; age_days > 0; --age_days) {
    hours.push_back(save_totals(kHourly, age_days, 90'000));
    run_for(2 * kTiming.epoch_us);
  }
  EXPECT_FALSE(has_valid_copy(1, hours.front()));
  EXPECT_TRUE(has_valid_copy(1, hours.back()));
  EXPECT_LE(get_disk(1).get_used_bytes("epochs"), 1'000'000);
}

TEST_F(TotalsRetentionTest, AClockResetDeletesOnlyTheTotalsOfFutureDays) {
  save_totals(kFiveMinutes, 0);
  save_totals(kHourly, 1);
  const StoredObject future = save_totals(kFiveMinutes, static_cast<Epoch>(-1));
  EXPECT_EQ(list_future_store_paths(get_disk(0), kTiming, now_us_),
            std::vector{get_epoch_directory(future.id.epoch)});
}

}  // namespace
}  // namespace flowstitch::collector

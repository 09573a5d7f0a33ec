#include "tests/collector/replication/test_shard.h"
#include "tests/support/forwarding_disk.h"

namespace flowstitch::collector {
namespace {

using RetentionTest = ShardTest;

constexpr MaintenanceOptions kThreeEpochs{.retention_us = 3 * kTiming.epoch_us};
constexpr const char* kEarlyDeletions = "replica_early_deletions_total";

TEST_F(RetentionTest, AgeLimitKeepsPermanentObjectsAndRefusesExpiredUploads) {
  start_all_replicas(kThreeEpochs);
  const StoredObject customer{{kPermanentEpoch, ObjectKind::kCustomer}, SharedBytes("customer")};
  get_process(0).replica->write_quorum(now_us_, customer, [](int64_t, const QuorumResult&) {});
  const std::vector<StoredObject> objects = upload_epochs(kEpoch - 9, kEpoch);
  run_for(kTiming.get_end_us(kEpoch + 4) - now_us_ - kSecondUs / 2);
  EXPECT_EQ(read_quorum(1, 0, 0), get_contents({customer}));
  EXPECT_EQ(read_quorum(1, 1), get_contents({objects.end() - 4, objects.end()}));
  EXPECT_EQ(get_process(1).store->get_first_served_epoch(), kEpoch);
  EXPECT_FALSE(has_valid_copy(1, objects.front()));
  EXPECT_EQ(get_metric(1, kEarlyDeletions), 0);
  upload_objects({make_batch(kEpoch - 9, 1)});
  EXPECT_EQ(get_result(make_batch(kEpoch - 9, 1)), false);
}

TEST_F(RetentionTest, AgeSurvivesARestartAndIsCopiedToAWipedReplica) {
  const ObjectId id = upload_epochs(kEpoch - 9, kEpoch - 9).front().id;
  upload_epochs(kEpoch, kEpoch);  // 3 s later. The store's clock resumes at its last write.
  get_disk(0) = {};
  start_all_replicas();
  run_for(kSecondUs / 10);
  EXPECT_GT(get_process(0).store->get_min_age_us(id.epoch), 3 * kSecondUs);
  EXPECT_LT(get_process(0).store->get_min_age_us(id.epoch), monotonic_us_);
}

TEST_F(RetentionTest, OneReplicasShorterAgeLimitDeletesNothing) {
  start_replica(0, {.retention_us = 0});
  const Contents expected = get_contents(upload_epochs(kEpoch - 9, kEpoch - 1));
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(RetentionTest, EpochsOfAnEarlierReleaseGetTheirAgeFromTheNumberOfLaterEpochs) {
  upload_epochs(kEpoch - 19, kEpoch);
  for (uint16_t replica = 0; replica < kReplicaCount; ++replica) {
    for (Epoch epoch = kEpoch - 19; epoch <= kEpoch; ++epoch) {
      EpochIndex index = read_index_file(get_disk(replica), epoch, IndexParts::kAll).value();
      index.write_time_us.reset();
      write_index_file(get_disk(replica), epoch, index);
    }
  }
  now_us_ += 1000 * kTiming.epoch_us;
  start_all_replicas(kThreeEpochs);
  run_for(3 * kSecondUs);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 6);
}

TEST_F(RetentionTest, ARestartWithHigherLimitsDoesNotUndoAnExpiry) {
  const std::vector<StoredObject> objects = upload_epochs(kEpoch - 20, kEpoch - 1);
  const uint64_t max_bytes = get_disk(0).get_used_bytes("epochs") / 2;
  for (const uint16_t index : {0, 1}) start_replica(index, {.retention_bytes = max_bytes});
  run_for(3 * kSecondUs);
  EXPECT_EQ(get_metric(0, kEarlyDeletions), 11);  // It votes at 99% of the limit.
  start_all_replicas();
  run_for(3 * kSecondUs);
  EXPECT_LE(get_disk(0).get_used_bytes("epochs"), max_bytes);
  EXPECT_EQ(read_quorum(2), get_contents({objects.begin() + 22, objects.end()}));
}

TEST_F(RetentionTest, AReplicaAboveItsSizeLimitServesAndConfirmsEveryEpoch) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 20, kEpoch - 1));
  start_replica(0, {.retention_bytes = 1});
  run_for(3 * kSecondUs);
  for (const uint16_t index : {0, 1, 2}) EXPECT_EQ(read_quorum(index), expected);
  stop_replica(2);
  for (const uint16_t index : {0, 1}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_F(RetentionTest, AWitnessAboveItsSizeLimitVouchesForEveryEpoch) {
  const Contents expected = get_contents(upload_epochs(kEpoch - 20, kEpoch - 1));
  start_replica(0, {.retention_bytes = 1});
  run_for(kSecondUs);
  stop_replica(2);
  stop_replica_in_order(1);
  get_disk(1) = {};
  start_replica(1);
  EXPECT_EQ(read_quorum(1), expected);
}

TEST_F(RetentionTest, CatchUpEndsAlthoughThePeersDeleteAnEpochThatTheyListed) {
  upload_epochs(kEpoch - 1, kEpoch);
  start_all_replicas({.retention_bytes = 1});
  get_disk(0) = {};
  start_replica(0);
  should_drop_message_ = [](NodeId, const Message& message) { return !message.payload.empty(); };
  run_for(kTiming.epoch_us);
  ASSERT_FALSE(get_process(0).replica->get_health().is_caught_up);
  run_for(5 * kTiming.epoch_us);
  EXPECT_TRUE(get_process(0).replica->get_health().is_caught_up);
}

// Billing saves an epoch's totals while it is the second last.
TEST_F(RetentionTest, TwoSizeLimitsExpireAllButTheLastTwoEpochs) {
  const std::vector<StoredObject> objects = upload_epochs(kEpoch - 9, kEpoch - 1);
  for (const uint16_t index : {0, 1}) start_replica(index, {.retention_bytes = 1});
  run_for(kSecondUs / 10);
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    EXPECT_EQ(read_quorum(index), get_contents({objects.end() - 6, objects.end()}));
    EXPECT_EQ(get_process(index).store->get_first_served_epoch(), kEpoch - 2);
  }
}

TEST_F(RetentionTest, AWriteToAnEpochThatBothPeersHaveDeletedFails) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  for (const uint16_t index : {0, 1}) start_replica(index, {.retention_bytes = 1});
  run_for(kSecondUs);
  std::string error;
  get_process(2).replica->write_quorum(
      now_us_, {{kEpoch - 8, ObjectKind::kVersion}, SharedBytes("version")},
      [&](int64_t, const QuorumResult& result) { error = result.error; });
  run_for(3 * kSecondUs);
  EXPECT_TRUE(error.starts_with("no quorum")) << error;
}

TEST_F(RetentionTest, AWriteFailsIfItsOnlyCopyIsDeletedMeanwhile) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  for (const uint16_t index : {0, 1}) start_replica(index, {.retention_bytes = 1});
  run_for(kSecondUs);
  const Epoch epoch = get_process(0).store->get_first_retained_epoch();
  run_for(kTiming.get_end_us(kTiming.get_epoch(now_us_)) - now_us_ - kSecondUs / 10);
  block_link(get_collector(0), get_collector(1));
  block_link(get_collector(2), get_collector(1));
  std::vector<Message> delayed_messages;
  should_drop_message_ = [&](NodeId source, const Message& message) {
    if (source == get_collector(2)) delayed_messages.push_back(message);
    return source == get_collector(2);
  };
  std::optional<std::string> error;
  Replica& replica = *get_process(0).replica;
  replica.write_quorum(now_us_, {{epoch, ObjectKind::kVersion}, SharedBytes("version")},
                       [&](int64_t, const QuorumResult& result) { error = result.error; });
  while (get_process(0).store->get_first_retained_epoch() == epoch) run_for(kSecondUs / 50);
  run_for(kSecondUs / 10);
  ASSERT_EQ(error, std::nullopt);
  should_drop_message_ = nullptr;
  for (const Message& message : delayed_messages) {
    replica.handle_message(now_us_, get_collector(2), message);
  }
  run_for(3 * kSecondUs);
  EXPECT_NE(error.value_or(""), "");
}

// Stops working at its first deletion of an epoch, just after that has taken effect.
class DiskThatFailsAtDeletion final : public ForwardingDisk {
 public:
  struct PowerLoss {};

  using ForwardingDisk::ForwardingDisk;

  void remove_path(const std::string& path) override {
    ForwardingDisk::remove_path(path);
    if (path.starts_with("epochs/")) throw PowerLoss();
  }
};

TEST_F(RetentionTest, ADeletionThatAPowerLossInterruptsIsCompleted) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  stop_replica(0);
  DiskThatFailsAtDeletion disk(get_disk(0));
  LocalStore store(disk);
  store.expire_epochs_before(kEpoch - 7);
  EXPECT_THROW(store.remove_expired_epochs(kEpoch), DiskThatFailsAtDeletion::PowerLoss);
  get_disk(0).lose_unsynced_data([](size_t) { return 0; });
  start_replica(0);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 7);
  run_for(kSecondUs);
  EXPECT_EQ(get_disk(0).get_used_bytes(get_epoch_directory(kEpoch - 8)), 0);
}

TEST_F(RetentionTest, DefaultSizeLimitLeavesRoomForTwoEpochs) {
  upload_epochs(kEpoch - 9, kEpoch - 1);
  const uint64_t epoch_bytes = get_disk(0).get_used_bytes(get_epoch_directory(kEpoch - 1));
  const uint64_t capacity_bytes = 10 * epoch_bytes + epoch_bytes / 2;
  start_all_replicas({.retention_bytes = compute_default_retention_bytes(capacity_bytes, 0),
                      .min_retention_bytes = 0});
  run_for(kSecondUs / 2);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kEpoch - 8);
}

TEST_F(RetentionTest, DefaultSizeLimitDoesNotTakeTheFilesOfAnHourForAnEpoch) {
  upload_epochs(kEpoch - 19, kEpoch - 1);
  const uint64_t hour_bytes = get_disk(0).get_used_bytes("epochs");
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    get_disk(index).write_at(get_epoch_directory(kEpoch - 1) + "/cache/hour", 0,
                             std::string(hour_bytes, 'x'));
  }
  start_all_replicas({.retention_bytes = compute_default_retention_bytes(3 * hour_bytes, 0),
                      .min_retention_bytes = 0});
  run_for(kSecondUs / 2);
  EXPECT_EQ(get_process(0).store->get_first_retained_epoch(), kFirstTimedEpoch);
}

TEST_F(RetentionTest, DefaultSizeLimitIsNeverBelowTheStoredSize) {
  EXPECT_EQ(compute_default_retention_bytes(1000, 10), 900);
  EXPECT_EQ(compute_default_retention_bytes(1000, 950), 950);
  EXPECT_EQ(compute_default_retention_bytes(0, 10), UINT64_MAX);
}

}  // namespace
}  // namespace flowstitch::collector

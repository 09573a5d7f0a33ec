#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

// Only replicas 1 and 2 have saved batch_, and replica 2 is dead.
class HandoverTest : public ShardTest {
 protected:
  HandoverTest() {
    isolate_node(get_collector(0));
    upload_objects({batch_});
    disks_[kRouter] = {};
    start_writer(kRouter);
    stop_replica(2);
    blocked_links_.clear();
    EXPECT_FALSE(has_valid_copy(0, batch_));
  }

  const StoredObject batch_ = make_batch(kEpoch - 5, 0);
};

TEST_F(HandoverTest, BothSurvivorsServeAndSaveAfterRestartsEvenWithAnEmptyDisk) {
  std::vector<StoredObject> objects{batch_};
  for (const uint16_t index : {1, 0, 1}) {
    stop_replica_in_order(index);
    get_disk(index) = {};
    start_replica(index);
    objects.push_back(make_batch(kEpoch, objects.size()));
    upload_objects({objects.back()});
    run_for(kSecondUs / 2);
    EXPECT_EQ(get_result(objects.back()), true);
    for (const uint16_t reader : {0, 1}) EXPECT_EQ(read_quorum(reader), get_contents(objects));
  }
}

TEST_F(HandoverTest, AfterACrashBothSurvivorsNameTheRemedyAndItWorks) {
  start_replica(1);
  for (const uint16_t index : {0, 1}) {
    EXPECT_NE(get_read_error(index).find("collector 2, with an empty data directory"),
              std::string::npos);
  }
  get_disk(2) = {};
  start_replica(2);
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
}

TEST_F(HandoverTest, AHandoverAdmitsOnlyOneProcess) {
  stop_replica_in_order(1);
  start_replica(1);
  EXPECT_EQ(get_read_error(0), "");
  start_replica(1);
  EXPECT_NE(get_read_error(0), "");
}

TEST_F(HandoverTest, ARestartOfTheWitnessEndsTheHandover) {
  stop_replica_in_order(1);
  get_disk(0) = get_disk(1) = {};
  start_replica(0);
  start_replica(1);
  EXPECT_NE(get_read_error(1), "");
}

TEST_F(HandoverTest, WhatAHiddenProcessMayHaveSavedIsNotServed) {
  stop_replica_in_order(1);
  isolate_node(get_collector(0));
  for (const uint16_t index : {1, 2}) start_replica(index);
  run_for(kTiming.epoch_us + kSecondUs);
  const StoredObject hidden_batch = make_batch(kEpoch + 1, 0);
  upload_objects({hidden_batch});
  ASSERT_EQ(get_result(hidden_batch), true);
  processes_.erase(kRouter);
  stop_replica(2);
  get_disk(1) = {};
  start_replica(1);
  blocked_links_.clear();
  EXPECT_EQ(read_quorum(0, 0, kEpoch), get_contents({batch_}));
  EXPECT_NE(get_read_error(0, kEpoch + 1, kEpoch + 1), "");

  stop_replica_in_order(1);  // A further handover does not prove more.
  start_replica(1);
  EXPECT_NE(get_read_error(0, kEpoch + 1, kEpoch + 1), "");
  start_replica(2);
  EXPECT_EQ(read_quorum(0), get_contents({batch_, hidden_batch}));
}

}  // namespace
}  // namespace flowstitch::collector

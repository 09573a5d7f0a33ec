#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

using ReadFailure = MemoryDisk::ReadFailure;

struct ReadFault {
  ReadFailure failure = ReadFailure::kNone;
  const char* path_suffix = "";  // After the epoch's directory.
};

class ReadErrorTest : public ShardTest, public testing::WithParamInterface<ReadFault> {
 protected:
  static constexpr Epoch kFaultyEpoch = kEpoch - 5;

  void start_fault(uint16_t index) {
    get_disk(index).set_read_failure(GetParam().failure,
                                     get_epoch_directory(kFaultyEpoch) + GetParam().path_suffix);
  }
  void end_fault(uint16_t index) { get_disk(index).set_read_failure(ReadFailure::kNone); }

  Contents save_epochs() {
    Contents contents = get_contents(upload_epochs(kFaultyEpoch - 1, kFaultyEpoch + 1));
    processes_.erase(kRouter);
    return contents;
  }

  void expect_on_all_replicas(const Contents& expected) {
    run_for(kTiming.epoch_us / 2);
    for (const uint16_t index : {0, 1, 2}) EXPECT_EQ(read_quorum(index), expected);
  }
};

TEST_P(ReadErrorTest, OnlyCopyMakesItsEpochUnavailableUntilItIsReadable) {
  stop_replica(2);
  const Contents expected = save_epochs();
  get_disk(1) = {};
  start_fault(0);
  start_all_replicas();
  run_for(kTiming.epoch_us);
  EXPECT_NE(get_read_error(0).find(get_epoch_directory(kFaultyEpoch)), std::string::npos);
  EXPECT_NE(get_read_error(1).find("collector 0 cannot read"), std::string::npos);
  for (const uint16_t index : {0, 1, 2}) {
    EXPECT_NE(get_read_error(index, kFaultyEpoch, kFaultyEpoch), "");
    EXPECT_EQ(read_quorum(index, 0, kFaultyEpoch - 1).size(), 2);
    EXPECT_EQ(read_quorum(index, kFaultyEpoch + 1).size(), 2);
  }
  end_fault(0);
  expect_on_all_replicas(expected);
}

TEST_P(ReadErrorTest, ErrorOnAllReplicasLosesNothingAcrossRestarts) {
  const Contents expected = save_epochs();
  for (const bool should_restart : {false, true}) {
    for (const uint16_t index : {0, 1, 2}) start_fault(index);
    start_all_replicas();
    run_for(kTiming.epoch_us);
    EXPECT_NE(get_read_error(0), "");
    for (const uint16_t index : {0, 1, 2}) end_fault(index);
    if (should_restart) start_all_replicas();
    expect_on_all_replicas(expected);
  }
}

TEST_P(ReadErrorTest, TwoIntactReplicasServeAfterAllRestart) {
  const Contents expected = save_epochs();
  start_fault(0);
  start_all_replicas();
  run_for(kSecondUs);
  for (const uint16_t index : {1, 2}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_P(ReadErrorTest, RemovingTheUnreadableFilesEndsTheRefusal) {
  save_epochs();
  for (const uint16_t index : {0, 1, 2}) start_fault(index);
  start_all_replicas();
  run_for(kSecondUs);
  for (const uint16_t index : {0, 1, 2}) {
    get_disk(index).remove_path(get_epoch_directory(kFaultyEpoch));
    end_fault(index);
  }
  run_for(kTiming.epoch_us / 2);
  EXPECT_EQ(read_quorum(0).size(), 4);
}

INSTANTIATE_TEST_SUITE_P(Faults, ReadErrorTest,
                         testing::Values(ReadFault{ReadFailure::kContent, "/0.objects"},
                                         ReadFault{ReadFailure::kMetadata, "/0.objects"},
                                         ReadFault{ReadFailure::kContent, ""},
                                         ReadFault{ReadFailure::kMetadata, ""}));

TEST_F(ShardTest, ScrubRestoresAnIntactObjectThatEveryIndexOmits) {
  const std::vector<StoredObject> objects = upload_epochs(kEpoch, kEpoch);
  processes_.erase(kRouter);
  for (const uint16_t replica : {0, 1, 2}) {
    EpochIndex index = read_index_file(get_disk(replica), kEpoch, IndexParts::kAll).value();
    index.object_count -= index.entries.erase(objects.front().id);
    index.digest -= hash_object_id(objects.front().id);
    write_index_file(get_disk(replica), kEpoch, index);
  }
  start_all_replicas();
  run_for(kSecondUs);
  EXPECT_EQ(read_quorum(0), get_contents(objects));
}

// No segment of replica 0 is readable, including those that it writes later.
class UnreadableReplicaTest : public ShardTest {
 protected:
  Contents save_epochs_and_start_fault(Epoch epoch_count) {
    Contents contents = get_contents(upload_epochs(kEpoch - epoch_count, kEpoch - 1));
    run_for(kTiming.epoch_us);
    processes_.erase(kRouter);
    get_disk(0).set_read_failure(ReadFailure::kContent, "epochs/", ".objects");
    start_replica(0);
    run_for(kTiming.epoch_us);
    return contents;
  }
};

TEST_F(UnreadableReplicaTest, StopsCopyingWhatItLosesAtOnce) {
  const Contents expected = save_epochs_and_start_fault(5);
  const uint64_t used_bytes = get_disk(0).get_used_bytes("epochs");
  const uint64_t loss_count = get_process(0).store->get_loss_count();
  for (int round = 0; round < 4; ++round) {
    EXPECT_NE(get_read_error(0), "");
    run_for(kSecondUs);
  }
  EXPECT_EQ(get_disk(0).get_used_bytes("epochs"), used_bytes);
  EXPECT_EQ(get_process(0).store->get_loss_count(), loss_count);
  get_disk(0).set_read_failure(ReadFailure::kNone);
  run_for(kTiming.epoch_us);
  EXPECT_EQ(read_quorum(0), expected);
}

TEST_F(UnreadableReplicaTest, WipedPeerServesOnceItHoldsTheUnreadableObjects) {
  const Contents expected = save_epochs_and_start_fault(5);
  get_disk(1) = {};
  for (const uint16_t index : {1, 2}) start_replica(index);
  run_for(kTiming.epoch_us);
  for (const uint16_t index : {1, 2}) EXPECT_EQ(read_quorum(index), expected);
}

TEST_F(ShardTest, CatchUpWithAPeerThatLacksEveryEpochTakesFewRoundTrips) {
  constexpr int kEpochCount = 100;
  upload_epochs(kEpoch - kEpochCount, kEpoch - 1);
  processes_.erase(kRouter);
  get_disk(0) = {};
  start_all_replicas();
  get_process(0).is_disk_stalled = true;
  int reply_count = 0;
  should_drop_message_ = [&](NodeId source, const Message& message) {
    reply_count += source == get_collector(0) &&
                   parse_proto<pb::Replication>(message.header.view()).has_sync_reply();
    return false;
  };
  while (!get_process(1).replica->get_health().is_caught_up) run_for(1);
  EXPECT_LT(reply_count, kEpochCount / 2);
}

using UnreadableSegmentTest = ReadErrorTest;

TEST_P(UnreadableSegmentTest, PeersReplaceItsObjects) {
  const Contents expected = save_epochs();
  const MemoryDisk backup = get_disk(0);
  for (const bool has_index : {true, false}) {
    get_disk(0) = backup;
    if (!has_index) get_disk(0).remove_path(get_epoch_directory(kFaultyEpoch) + "/index");
    start_fault(0);
    start_replica(0);
    expect_on_all_replicas(expected);
    EXPECT_TRUE(get_process(0).replica->get_health().is_caught_up);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, UnreadableSegmentTest,
                         testing::Values(ReadFault{ReadFailure::kContent, "/0.objects"},
                                         ReadFault{ReadFailure::kMetadata, "/0.objects"}));

}  // namespace
}  // namespace flowstitch::collector

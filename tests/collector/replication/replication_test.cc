#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class ReplicationTest : public ShardTest {
 protected:
  const StoredObject batch_ = make_batch(kEpoch, 0);
};

TEST_F(ReplicationTest, ReadCopiesAnObjectToTwoReplicasBeforeItAnswers) {
  stop_replica(2);
  block_link(kRouter, get_collector(1));
  upload_objects({batch_});
  ASSERT_FALSE(has_valid_copy(1, batch_));
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
  EXPECT_TRUE(has_valid_copy(1, batch_));
}

TEST_F(ReplicationTest, ReadIncludesAnObjectThatOnlyThePeersHaveSaved) {
  block_link(kRouter, get_collector(0));
  upload_objects({batch_});
  stop_replica(1);
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
}

TEST_F(ReplicationTest, ReplicaThatOnlyReceivesRefusesToAnswer) {
  upload_objects({batch_});
  for (const uint16_t peer : {1, 2}) block_link(get_collector(0), get_collector(peer));
  EXPECT_THROW(read_quorum(0), UnavailableError);
  EXPECT_EQ(read_quorum(1), get_contents({batch_}));
}

TEST_F(ReplicationTest, StalledDiskOfOnePeerDoesNotDelayARead) {
  get_process(1).is_disk_stalled = true;
  upload_objects({batch_});
  const int64_t start_us = now_us_;
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
  EXPECT_LE(now_us_ - start_us, 10 * kMillisecondUs);
}

TEST_F(ReplicationTest, FetchMovesToTheOtherPeerIfOneListsAnObjectButNeverSendsIt) {
  block_link(kRouter, get_collector(0));
  for (const uint16_t silent_peer : {1, 2}) {
    should_drop_message_ = [=](NodeId source, const Message& message) {
      return source == get_collector(silent_peer) && !message.payload.empty();
    };
    upload_objects({make_batch(kEpoch, silent_peer)});
    EXPECT_TRUE(read_quorum(0).contains(make_batch(kEpoch, silent_peer).id));
  }
}

TEST_F(ReplicationTest, AntiEntropyRestoresTheThirdCopy) {
  block_link(kRouter, get_collector(2));
  upload_objects({batch_});
  run_for(2 * kSecondUs);
  EXPECT_TRUE(has_valid_copy(2, batch_));
}

TEST_F(ReplicationTest, WipedReplicaNeitherAnswersNorVotesUntilBothPeersHaveAnswered) {
  isolate_node(get_collector(2));
  upload_objects({batch_});
  processes_.erase(kRouter);
  blocked_links_.clear();
  isolate_node(get_collector(1));
  get_disk(0) = {};
  start_replica(0);
  EXPECT_THROW(read_quorum(0), UnavailableError);
  EXPECT_THROW(read_quorum(2), UnavailableError);
  EXPECT_EQ(read_quorum(0, kEpoch + 1), Contents());

  blocked_links_.clear();
  EXPECT_EQ(read_quorum(0), get_contents({batch_}));
}

TEST_F(ReplicationTest, ReplacedProcessThatResumesAcknowledgesNothingWithoutBothPeers) {
  auto paused_process = processes_.extract(get_collector(0));
  start_replica(0);
  run_for(kSecondUs);
  upload_objects({make_batch(kEpoch - 1, 0)});  // The router learns the successor's incarnation.
  stop_replica(0);
  processes_.insert(std::move(paused_process));
  isolate_node(get_collector(2));
  run_for(2 * kTiming.epoch_us);
  const StoredObject batch = make_batch(kEpoch + 2, 0);
  upload_objects({batch});
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_result(batch), std::nullopt);
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_result(batch), true);
}

TEST_F(ReplicationTest, OldDiskCatchesUpOnMoreEpochsThanOneComparisonHolds) {
  const std::vector<StoredObject> objects = upload_epochs(kEpoch - 600, kEpoch - 1);
  const MemoryDisk backup = get_disk(0);
  const std::vector<StoredObject> later_objects{make_batch(kEpoch - 599, 1), batch_};
  upload_objects(later_objects);
  processes_.erase(kRouter);
  get_disk(0) = backup;
  start_replica(0);
  while (!get_process(0).replica->get_health().is_caught_up) run_for(1);
  for (const StoredObject& object : later_objects) EXPECT_TRUE(has_valid_copy(0, object));
  EXPECT_EQ(read_quorum(0).size(), objects.size() + later_objects.size());
}

TEST_F(ReplicationTest, EveryTruncationAndBitFlipIsRepaired) {
  const Contents expected = get_contents(upload_epochs(kEpoch, kEpoch));
  const MemoryDisk backup = get_disk(0);
  for (const std::string& name : get_disk(0).list_directory(get_epoch_directory(kEpoch))) {
    const std::string path = get_epoch_directory(kEpoch) + "/" + name;
    for (size_t offset = 0; offset < MemoryDisk(backup).get_used_bytes(path); offset += 7) {
      for (const bool should_truncate : {false, true}) {
        get_disk(0) = backup;
        edit_file(get_collector(0), path, [&](std::string& file) {
          file[offset] ^= 4;
          if (should_truncate) file.resize(offset);
        });
        start_replica(0);
        run_for(kSecondUs / 2);
        ASSERT_EQ(read_quorum(0), expected) << path << " at offset " << offset;
      }
    }
  }
}

TEST_F(ReplicationTest, TornContentAfterAValidHeaderDoesNotCountAsACopy) {
  upload_objects({batch_});
  edit_file(get_collector(0), get_segment_path(kEpoch, 0),
            [](std::string& file) { std::fill(file.begin() + 100, file.end(), 0); });
  EXPECT_FALSE(LocalStore(get_disk(0)).contains_object(batch_.id));
}

TEST_F(ReplicationTest, ProcessThatIsReplacedBeforeItReachesAPeerOmitsNoSavedRecord) {
  start_replica(0);
  auto paused_process = processes_.extract(get_collector(0));
  start_replica(0);
  run_for(kSecondUs);
  isolate_node(get_collector(2));
  run_for(2 * kTiming.epoch_us);
  const StoredObject batch = make_batch(kEpoch + 2, 0);
  const MemoryDisk former_disk = get_disk(0);
  upload_objects({batch});
  ASSERT_EQ(get_result(batch), true);
  processes_.erase(kRouter);
  stop_replica(0);
  get_disk(0) = former_disk;
  paused_process.mapped().outbox.clear();
  processes_.insert(std::move(paused_process));
  // Replica 2 must know the successor's incarnation, but not its records.
  blocked_links_.clear();
  isolate_node(get_collector(1));
  run_for(2 * kTiming.epoch_us);
  for (const uint16_t index : {0, 2}) EXPECT_NE(get_read_error(index, kEpoch + 2, kEpoch + 2), "");
  blocked_links_.clear();
  EXPECT_EQ(read_quorum(0), get_contents({batch}));
}

}  // namespace
}  // namespace flowstitch::collector

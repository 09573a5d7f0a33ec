#include <filesystem>
#include <fstream>

#include "collector/replication/pinned_snapshot.h"
#include "collector/replication/replicated_store.h"
#include "common/base/parallel.h"
#include "common/protocol/object_ids.h"
#include "tests/collector/replication/test_shard.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

ObjectRecord make_filled_record(Epoch epoch, ObjectKind kind, uint32_t sequence = 0) {
  const SharedBytes content(std::string(64, 'x'));
  return {
      {{.epoch = epoch, .kind = kind, .sequence = sequence}, compute_checksum(content.view()), 64},
      content};
}

class SnapshotTest : public ShardTest {
 protected:
  static constexpr Epoch kPeriodLength = 2000;
  static constexpr Epoch kPeriodStart = kEpoch - kPeriodLength;

  // Replica 2 is cut off, so that every read is one exchange between replicas 0 and 1.
  SnapshotTest() {
    start_all_replicas();
    run_for(kTiming.epoch_us / 4);
    for (uint16_t index = 0; index < 2; ++index) {
      for (Epoch epoch = kPeriodStart; epoch < kEpoch; ++epoch) add_object(index, epoch, 0);
    }
    isolate_node(get_collector(2));
    store_.emplace(*get_process(0).replica, *get_process(0).store, "", [this](const auto& task) {
      ++quorum_call_count_;
      task(now_us_);
      run_for(kTiming.epoch_us / 4);
    });
    store_->open();
    should_drop_message_ = [this](NodeId source, const Message& message) {
      if (source == get_collector(0) && message.channel == Channel::kReplication) {
        const auto header = parse_proto<pb::Replication>(message.header.view());
        // The background comparison has no last epoch.
        if (header.has_sync_request() && header.sync_request().last_epoch() < kEpoch) {
          compared_last_epochs_.insert(header.sync_request().last_epoch());
        }
      }
      return false;
    };
  }

  void add_object(uint16_t index, Epoch epoch, uint32_t sequence) {
    get_process(index).store->write_objects(
        {make_filled_record(epoch, ObjectKind::kVersion, sequence)});
  }
  size_t count_objects(Epoch epoch) {
    return store_->read_quorum(epoch, epoch).at(0)->objects.size();
  }

  std::optional<ReplicatedStore> store_;
  int quorum_call_count_ = 0;
  std::set<Epoch> compared_last_epochs_;
};

TEST_F(SnapshotTest, EqualPeriodTakesOneComparison) {
  EXPECT_EQ(store_->read_quorum_digests(kPeriodStart, kEpoch - 1).size(), kPeriodLength);
  EXPECT_EQ(compared_last_epochs_, std::set{kEpoch - 1});
}

TEST_F(SnapshotTest, ReadFindsDifferencesBetweenEqualRanges) {
  add_object(1, kEpoch - 1100, 1);
  add_object(0, kPeriodStart, 1);
  size_t object_count = 0;
  for (const auto& snapshot : store_->read_quorum(kPeriodStart, kEpoch - 1)) {
    object_count += snapshot->objects.size();
  }
  EXPECT_EQ(object_count, kPeriodLength + 2);
  EXPECT_EQ(get_process(1).store->read_inventory(kPeriodStart).second.size(), 2);
}

TEST_F(SnapshotTest, ScopeReadsThePinnedObjectsAndItsOwnWrites) {
  {
    const SnapshotScope scope(store_->pin_epochs(kPeriodStart + 1, kEpoch - 1));
    add_object(0, kEpoch - 1, 1);
    run_tasks(2, {2}, [&](size_t, size_t) { EXPECT_EQ(count_objects(kEpoch - 1), 1); });
    EXPECT_EQ(store_->read_quorum_objects(kEpoch - 1, {ObjectKind::kVersion}).size(), 1);
    EXPECT_EQ(store_->read_quorum_objects(kEpoch - 1, {ObjectKind::kFence}).size(), 0);
    EXPECT_EQ(quorum_call_count_, 1);
    EXPECT_EQ(count_objects(kPeriodStart), 1);
    EXPECT_EQ(quorum_call_count_, 2);

    const ObjectRecord record = make_filled_record(kEpoch - 2, ObjectKind::kVersion, 1);
    store_->write_quorum({record.info.id, record.content});
    EXPECT_EQ(count_objects(kEpoch - 2), 2);
  }
  EXPECT_EQ(count_objects(kEpoch - 1), 2);
}

TEST(VerifiedCopyTest, BitThatFlipsAfterAReadIsDetectedAndChangesNoSnapshot) {
  for (const ObjectKind kind : {ObjectKind::kManifest, ObjectKind::kRoutingHistory,
                                ObjectKind::kVersion, ObjectKind::kFence, ObjectKind::kCustomer,
                                ObjectKind::kBillingTotals, ObjectKind::kMisdatedList}) {
    const TemporaryDirectory directory;
    const std::unique_ptr<Disk> disk = open_disk(directory.get_path());
    int64_t time_us = 0;
    LocalStore store(*disk, {.read_monotonic_us = [&] { return time_us; }});
    const ObjectRecord record = make_filled_record(kEpoch, kind);
    store.write_objects({record});
    const auto read_snapshot = [&] {
      return store.make_snapshot(store.read_inventory(kEpoch).first);
    };
    const EpochSnapshotPointer earlier = read_snapshot();

    std::fstream file(std::filesystem::path(directory.get_path()) / get_segment_path(kEpoch, 0));
    ASSERT_TRUE(file.seekp(-1, std::ios::end).put('x' ^ 1).flush());
    EXPECT_EQ(earlier->objects.at(0).content.view(), record.content.view());
    time_us += kSecondUs;
    EXPECT_TRUE(read_snapshot()->objects.empty());
    EXPECT_EQ(store.take_epochs_with_loss(), std::set{kEpoch});

    store.write_objects({record});
    EXPECT_EQ(read_snapshot()->objects.at(0).content.view(), record.content.view());
  }
}

TEST(VerifiedCopyTest, CopyForAPeerOutlivesTheTruncationOfItsSegment) {
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_disk(directory.get_path());
  LocalStore store(*disk);
  const ObjectRecord record = make_filled_record(kEpoch, ObjectKind::kBatch);
  store.write_objects({record});
  TestProcess process;
  ObjectWriter writer(store, process.executor, kSecondUs, [](auto&&...) {});
  const UploadCredits credits(kSecondUs);
  PeerGroup peers(0, kTiming, process, store, writer, credits, process.executor);
  pb::Replication request;
  request.set_requested_ids(encode_object_id(record.info.id));
  peers.handle_fetch_request(1, request);
  process.executor.run_tasks(0);

  std::filesystem::resize_file(
      std::filesystem::path(directory.get_path()) / get_segment_path(kEpoch, 0), 0);
  EXPECT_EQ(process.outbox.at(0).second.payload.view(), record.content.view());
}

TEST(ScrubberTest, NextProcessContinuesThePass) {
  MemoryDisk disk;
  LocalStore store(disk);
  for (Epoch epoch = kEpoch; epoch < kEpoch + 5; ++epoch) {
    store.write_objects({make_filled_record(epoch, ObjectKind::kManifest)});
  }
  Scrubber interrupted(store);
  interrupted.start_pass();
  EXPECT_EQ(interrupted.verify_next_objects(), 64);

  Scrubber restarted(store);
  uint64_t byte_count = 0;
  while (restarted.has_unfinished_pass()) byte_count += restarted.verify_next_objects();
  EXPECT_EQ(byte_count, 4 * 64);
  EXPECT_FALSE(Scrubber(store).has_unfinished_pass());
}

}  // namespace
}  // namespace flowstitch::collector

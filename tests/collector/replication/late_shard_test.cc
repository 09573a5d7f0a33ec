// A router that learns of a shard after it has made the batches of that shard's epochs.
#include "common/batch/batch_reader.h"
#include "common/batch/shard.h"
#include "common/protocol/manifest.pb.h"
#include "common/upload/batch_splitter.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class LateShardTest : public ShardTest {
 protected:
  static constexpr uint32_t kRecordCount = 100;

  // The other replicas keep their list of shards.
  void add_shard(Epoch first_epoch, const std::vector<uint16_t>& informed_replicas = {0, 1, 2}) {
    shards_.first_epochs.push_back(first_epoch);
    for (const uint16_t index : informed_replicas) get_process(index).replica->set_shards(shards_);
    for (const uint16_t index : {3, 4, 5}) start_replica(index);
    run_for(kSecondUs);
  }

  void start_three_epochs_earlier() {
    now_us_ -= 3 * kTiming.epoch_us;
    for (auto& [node, record] : clock_records_) record = {};
    start_all_replicas();
    start_writer(kRouter);
  }

  void upload_epoch_for_one_shard() {
    pb::Manifest manifest;
    manifest.add_batches()->set_record_count(kRecordCount);
    manifest_.content = SharedBytes(manifest.SerializeAsString());
    get_uploader().add_objects(now_us_,
                               {{batch_, 0, kRecordCount, 1}, {manifest_, kAllShards, 0, 1}});
    run_for(kSecondUs);
  }

  // The router reaches the isolated replica 2, and receives its credits but no other reply.
  void upload_epoch_with_credits_of_replica_2() {
    blocked_links_.erase({kRouter, get_collector(2)});
    blocked_links_.erase({get_collector(2), kRouter});
    should_drop_message_ = [](NodeId source, const Message& message) {
      return source == get_collector(2) && message.channel == Channel::kUpload &&
             parse_proto<pb::UploadReply>(message.header.view()).status() !=
                 pb::UploadReply::MISSING;
    };
    upload_epoch_for_one_shard();
    should_drop_message_ = {};
    block_link(get_collector(2), kRouter);
  }

  // Returns the error.
  std::string announce_shard(uint16_t index, uint32_t revision_number = 0) {
    std::optional<std::string> error;
    get_process(index).replica->write_quorum(
        now_us_, encode_shard_announcement({2, kEpoch, revision_number}),
        [&](int64_t, const QuorumResult& result) { error = result.error; });
    while (!error) run_for(1);
    return *error;
  }

  Uploader& get_uploader() { return *processes_.at(kRouter).uploader; }

  void expect_each_record_once_on_its_shard() {
    std::vector<FlowRecord> records;
    for (const uint16_t shard : {0, 1}) {
      const Contents contents = read_quorum(shard * kReplicaCount, kEpoch, kEpoch);
      ASSERT_EQ(contents.size(), 2);
      const auto manifest = parse_proto<pb::Manifest>(contents.at(manifest_.id));
      ASSERT_EQ(manifest.batches_size(), 2);
      ObjectId id = batch_.id;
      id.sequence = manifest.batches(shard).sequence();
      const std::vector<FlowRecord> batch = decode_batch(contents.at(id));
      EXPECT_EQ(manifest.batches(shard).shard(), shard);
      EXPECT_EQ(manifest.batches(shard).record_count(), batch.size());
      for (const FlowRecord& record : batch) {
        EXPECT_EQ(get_flow_shard(record.key, 0, shards_, kEpoch), shard);
        records.push_back(record);
      }
    }
    EXPECT_TRUE(std::ranges::is_permutation(records, decode_batch(batch_.content.view())));
    EXPECT_EQ(disks_[kRouter].get_used_bytes("spool"), 0);
  }

  const StoredObject batch_ = make_batch(kEpoch, 0, kRecordCount);
  StoredObject manifest_ = make_manifest(kEpoch);
};

TEST_F(LateShardTest, BatchWaitsAndIsSplitOnceTheRouterKnowsTheShard) {
  add_shard(kEpoch);
  upload_epoch_for_one_shard();
  EXPECT_EQ(get_result(batch_), std::nullopt);
  EXPECT_EQ(read_quorum(0, kFirstTimedEpoch), Contents());
  get_uploader().set_shards(shards_);
  run_for(3 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

// The router has recovered an epoch from a process that knew more shards.
TEST_F(LateShardTest, EarlyBatchForAnUnknownShardWaitsForThatShard) {
  add_shard(kEpoch);
  pb::Manifest manifest;
  manifest.add_batches()->set_record_count(kRecordCount);
  manifest_.content = SharedBytes(manifest.SerializeAsString());
  const std::vector<UploadObject> objects =
      split_batches({batch_, manifest_}, 0, {kTiming, shards_});
  for (const size_t index : {0, 1}) get_uploader().add_early_batch(now_us_, objects[index]);
  get_uploader().add_objects(now_us_, objects);
  run_for(kSecondUs);
  EXPECT_TRUE(results_.empty());
  get_uploader().set_shards(shards_);
  run_for(3 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

TEST_F(LateShardTest, RestartWithTheOriginalAndTheSplitGroupUploadsOnlyOne) {
  add_shard(kEpoch);
  upload_epoch_for_one_shard();
  const std::string original(disks_[kRouter].map_file("spool/0.objects").view());
  for (const uint16_t index : {3, 4, 5}) block_link(kRouter, get_collector(index));
  start_writer(kRouter, {kTiming, shards_});
  run_for(2 * kSecondUs);
  ASSERT_EQ(disks_[kRouter].list_directory("spool"), std::vector<std::string>{"1.objects"});
  disks_[kRouter].append_to_file("spool/0.objects", std::array<std::string_view, 1>{original});
  blocked_links_.clear();
  start_writer(kRouter, {kTiming, shards_});
  run_for(3 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

TEST_F(LateShardTest, UninformedReplicaStoresNothingOnceAPeerKnowsTheShard) {
  add_shard(kEpoch, {0, 1});
  upload_epoch_for_one_shard();
  EXPECT_FALSE(has_valid_copy(2, batch_));
  get_uploader().set_shards(shards_);
  get_process(2).replica->set_shards(shards_);
  run_for(3 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

TEST_F(LateShardTest, BatchThatAnUninformedReplicaHoldsIsNotSplit) {
  isolate_node(get_collector(2));
  add_shard(kEpoch, {0, 1});
  upload_epoch_with_credits_of_replica_2();
  ASSERT_TRUE(has_valid_copy(2, batch_));
  get_uploader().set_shards(shards_);
  run_for(3 * kSecondUs);
  get_process(2).replica->set_shards(shards_);
  blocked_links_.clear();
  run_for(5 * kSecondUs);
  EXPECT_EQ(read_quorum(0, kEpoch, kEpoch), get_contents({batch_, manifest_}));
  EXPECT_EQ(read_quorum(3, kEpoch, kEpoch), get_contents({manifest_}));
}

TEST_F(LateShardTest, ReplicaThatWasCutOffBeforeTheEpochStoresNothing) {
  start_three_epochs_earlier();
  run_for(2 * kTiming.epoch_us + kSecondUs);
  isolate_node(get_collector(2));
  add_shard(kEpoch, {0, 1});
  run_for(kTiming.get_start_us(kEpoch) - now_us_);
  upload_epoch_with_credits_of_replica_2();
  EXPECT_FALSE(has_valid_copy(2, batch_));
  get_uploader().set_shards(shards_);
  get_process(2).replica->set_shards(shards_);
  blocked_links_.clear();
  run_for(5 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

TEST_F(LateShardTest, EpochBeforeTheShardGoesWholeToBothShards) {
  add_shard(kEpoch + 1);
  upload_epoch_for_one_shard();
  EXPECT_EQ(get_result(batch_), std::nullopt);
  get_uploader().set_shards(shards_);
  run_for(3 * kSecondUs);
  for (const uint16_t index : {0, 3}) {
    EXPECT_EQ(read_quorum(index, kEpoch, kEpoch), get_contents({batch_, manifest_}));
  }
}

TEST_F(LateShardTest, TwoReplicasThatMissTheRevisionStoreNothingAfterItsAnnouncement) {
  start_three_epochs_earlier();
  run_for(kSecondUs);
  isolate_node(get_collector(2));
  ASSERT_EQ(announce_shard(0), "");
  blocked_links_.clear();
  isolate_node(get_collector(0));
  add_shard(kEpoch, {0});
  const StoredObject earlier_batch = make_batch(kEpoch - 3, 0);
  upload_objects({earlier_batch});
  EXPECT_EQ(get_result(earlier_batch), true);

  run_for(kTiming.get_start_us(kEpoch) - now_us_);
  upload_epoch_for_one_shard();
  for (const uint16_t index : {1, 2}) EXPECT_FALSE(has_valid_copy(index, batch_));
  EXPECT_EQ(announce_shard(1), "");
  get_uploader().set_shards(shards_);
  for (const uint16_t index : {1, 2}) get_process(index).replica->set_shards(shards_);
  blocked_links_.clear();
  run_for(5 * kSecondUs);
  expect_each_record_once_on_its_shard();
}

TEST_F(LateShardTest, AnnouncementIsVoidOnceAnotherRevisionHasWonItsNumber) {
  start_three_epochs_earlier();
  run_for(kSecondUs);
  ASSERT_EQ(announce_shard(0, /*revision_number=*/5), "");
  const auto apply_revision = [&](uint64_t number) {
    for (const uint16_t index : {0, 1, 2}) get_process(index).replica->set_shards(shards_, number);
  };
  apply_revision(4);
  run_for(kTiming.get_start_us(kEpoch) - now_us_);
  upload_epoch_for_one_shard();
  EXPECT_EQ(get_result(batch_), std::nullopt);
  apply_revision(5);
  run_for(2 * kTiming.epoch_us);
  EXPECT_EQ(read_quorum(0, kEpoch, kEpoch), get_contents({batch_, manifest_}));
}

}  // namespace
}  // namespace flowstitch::collector

#include "collector/replication/upload_credits.h"

#include "collector/replication/new_senders.h"
#include "common/protocol/object_ids.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class UploadCreditsTest : public testing::Test {
 protected:
  static constexpr uint32_t kBatchBytes = 1 << 20;
  static constexpr uint16_t kWindowBatchCount = UploadCredits::kMinWindowBytes / kBatchBytes;

  static ObjectId make_id(Epoch epoch, uint16_t router, uint32_t sequence = 0) {
    return {epoch, ObjectKind::kBatch, router, 1, sequence};
  }

  void offer_batches(Epoch epoch, uint16_t router_count) {
    for (uint16_t router = 0; router < router_count; ++router) {
      credits_.add_offer(make_id(epoch, router), kBatchBytes);
    }
  }

  std::vector<ObjectId> grant_offers(int64_t now_us, uint64_t max_bytes = UINT64_MAX) {
    credits_.expire_credits(now_us);
    std::vector<ObjectId> ids;
    while (const auto id = credits_.grant_next_offer(now_us, max_bytes)) ids.push_back(*id);
    return ids;
  }

  UploadCredits credits_{kSecondUs};
};

TEST_F(UploadCreditsTest, GrantsTheNextOfferOnceContentFreesTheWindow) {
  offer_batches(kEpoch, 1000);
  EXPECT_EQ(grant_offers(0).size(), kWindowBatchCount);
  offer_batches(kEpoch, 1000);
  EXPECT_TRUE(grant_offers(0).empty());
  credits_.add_content(0, make_id(kEpoch, 3));
  EXPECT_EQ(grant_offers(0), std::vector{make_id(kEpoch, kWindowBatchCount)});
}

TEST_F(UploadCreditsTest, NewSendersGetALargerWindowButNoMoreMemory) {
  constexpr uint32_t kSize = UploadCredits::kNewSenderDivisor * kBatchBytes;
  for (uint16_t router = 0; router < 1000; ++router) {
    credits_.add_offer(make_id(kEpoch, router), kSize, /*is_new_sender=*/true);
  }
  EXPECT_EQ(grant_offers(0, 10 * kSize).size(), 10);
  EXPECT_EQ(grant_offers(0).size(), kWindowBatchCount - 10);
  credits_.add_content(0, make_id(kEpoch, 3));
  EXPECT_EQ(grant_offers(0).size(), 1);
}

TEST(NewSendersTest, ARouterIsNewAtItsFirstBatchesAndAfterTwoEpochsWithoutAny) {
  constexpr int64_t kEpochUs = 60 * kSecondUs;
  NewSenders senders(kEpochUs);
  EXPECT_TRUE(senders.contains(0, 7));
  for (const int64_t start_us : {int64_t{0}, 4 * kEpochUs}) {
    senders.add_batch(start_us, 7);
    EXPECT_TRUE(senders.contains(start_us + kSecondUs, 7));
    EXPECT_FALSE(senders.contains(start_us + kEpochUs, 7));
    senders.add_batch(start_us + kEpochUs, 7);
    EXPECT_FALSE(senders.contains(start_us + kEpochUs, 7));
    EXPECT_TRUE(senders.contains(start_us + kEpochUs, 8));
    EXPECT_TRUE(senders.contains(start_us + 4 * kEpochUs, 7));
  }
}

TEST_F(UploadCreditsTest, ALaterEpochOvertakesTheBacklog) {
  offer_batches(kEpoch, 1000);
  grant_offers(0);
  credits_.add_offer(make_id(kEpoch + 1, 999), kBatchBytes);
  EXPECT_FALSE(credits_.is_expected_soon(make_id(kEpoch, 500)));
  credits_.add_content(0, make_id(kEpoch, 0));
  EXPECT_EQ(grant_offers(0), std::vector{make_id(kEpoch + 1, 999)});
  EXPECT_TRUE(credits_.is_expected_soon(make_id(kEpoch, 500)));
}

TEST_F(UploadCreditsTest, EachCloseGrantsLittleOfTheBacklog) {
  constexpr size_t kBacklogBatchCount = UploadCredits::kMaxBacklogBytesPerClose / kBatchBytes;
  offer_batches(kEpoch - 1, 1000);
  for (const Epoch epoch : {kEpoch, kEpoch + 1}) {
    credits_.update_close(kTiming.get_end_us(epoch), kTiming);
    EXPECT_EQ(grant_offers(0).size(), kBacklogBatchCount);
    credits_.update_close(kTiming.get_end_us(epoch), kTiming);
    credits_.add_offer(make_id(epoch, 999), kBatchBytes);
    EXPECT_EQ(grant_offers(0), std::vector{make_id(epoch, 999)});
    // A quorum read must copy it from a peer that has it.
    EXPECT_FALSE(credits_.is_expected_soon(make_id(kEpoch - 1, 500)));
  }
  credits_.update_close(kTiming.get_end_us(kEpoch + 1) + kTiming.epoch_us / 4, kTiming);
  EXPECT_EQ(grant_offers(0).size(), kWindowBatchCount - 2 * (kBacklogBatchCount + 1));
}

TEST_F(UploadCreditsTest, UploadsProlongACloseToAtMostHalfAnEpoch) {
  offer_batches(kEpoch - 1, 1000);
  const int64_t end_us = kTiming.get_end_us(kEpoch);
  const int64_t step_us = kTiming.epoch_us / 10;
  int64_t now_us = end_us;
  credits_.update_close(now_us, kTiming);
  grant_offers(0);
  while (grant_offers(0).empty()) {
    credits_.add_content(now_us, make_id(kEpoch, 999));
    credits_.update_close(now_us += step_us, kTiming);
    ASSERT_LT(now_us, end_us + kTiming.epoch_us);
  }
  EXPECT_EQ(now_us, end_us + kTiming.epoch_us / 2);
}

TEST_F(UploadCreditsTest, OneRouterOrAFullWriteQueueLimitsTheGrants) {
  for (uint32_t sequence = 0; sequence < 32; ++sequence) {
    credits_.add_offer(make_id(kEpoch, 0, sequence), kBatchBytes);
  }
  EXPECT_TRUE(grant_offers(0, /*max_bytes=*/0).empty());
  EXPECT_EQ(grant_offers(0, /*max_bytes=*/1).size(), 1);
  EXPECT_EQ(grant_offers(0).size() + 1, UploadCredits::kMaxRouterBytes / kBatchBytes);
}

TEST_F(UploadCreditsTest, TheWindowGrowsWithTheArrivalRateAndShrinksWhenIdle) {
  offer_batches(kEpoch, 1000);
  for (const int64_t now_us : {0, 1000}) {
    for (const ObjectId& id : grant_offers(now_us)) credits_.add_content(now_us, id);
  }
  const std::vector<ObjectId> ids = grant_offers(2000);
  EXPECT_EQ(ids.size(), 2 * kWindowBatchCount);
  for (const ObjectId& id : ids) credits_.add_content(2000, id);
  EXPECT_EQ(grant_offers(kSecondUs).size(), kWindowBatchCount);
}

TEST_F(UploadCreditsTest, SilentRoutersLoseTheirCreditsAndGetNoMoreUntilTheyReturn) {
  offer_batches(kEpoch + 1, kWindowBatchCount);
  offer_batches(kEpoch, kWindowBatchCount + 1);
  grant_offers(0);
  EXPECT_TRUE(grant_offers(kSecondUs - 1).empty());
  EXPECT_EQ(grant_offers(kSecondUs), std::vector{make_id(kEpoch, kWindowBatchCount)});
  EXPECT_FALSE(credits_.is_expected_soon(make_id(kEpoch, 0)));
  credits_.add_offer(make_id(kEpoch + 1, 0), kBatchBytes);
  EXPECT_EQ(grant_offers(kSecondUs), (std::vector{make_id(kEpoch + 1, 0), make_id(kEpoch, 0)}));
  grant_offers(60 * kSecondUs);
  EXPECT_EQ(credits_.get_waiting_bytes(), 0);
}

TEST_F(UploadCreditsTest, TheTimeoutFollowsSlowTransfers) {
  offer_batches(kEpoch, 1000);
  for (const ObjectId& id : grant_offers(0)) credits_.add_content(2 * kSecondUs, id);
  grant_offers(2 * kSecondUs);
  EXPECT_TRUE(grant_offers(5 * kSecondUs).empty());
}

// Each replica has room for one batch.
class CreditedUploadTest : public ShardTest {
 protected:
  CreditedUploadTest() {
    max_pending_bytes_ = 2 * make_batch(kEpoch, 0).content.size();
    start_all_replicas();
    run_for(kSecondUs);
    should_drop_message_ = [this](NodeId source, const Message& message) {
      if (source != kRouter || message.channel != Channel::kUpload) return false;
      const auto upload = parse_proto<pb::Upload>(message.header.view());
      probe_count_ += upload.is_probe();
      if (!message.payload.empty()) sent_ids_.push_back(decode_object_id(upload.id()));
      return false;
    };
  }

  static std::vector<StoredObject> make_batches(Epoch epoch, uint32_t batch_count) {
    std::vector<StoredObject> batches;
    while (batches.size() < batch_count) batches.push_back(make_batch(epoch, batches.size()));
    return batches;
  }

  void set_disks_stalled(bool is_stalled) {
    for (const uint16_t index : {0, 1, 2}) get_process(index).is_disk_stalled = is_stalled;
  }

  Uploader& get_uploader() { return *processes_.at(kRouter).uploader; }

  size_t probe_count_ = 0;
  std::vector<ObjectId> sent_ids_;
};

TEST_F(CreditedUploadTest, StalledReplicasGetFewProbesAndEachBatchOnce) {
  const std::vector<StoredObject> batches = make_batches(kEpoch, 30);
  set_disks_stalled(true);
  upload_objects({make_batch(kEpoch - 1, 0)});  // Fills the write queues.
  upload_objects(batches);
  EXPECT_EQ(sent_ids_.size(), kReplicaCount);
  probe_count_ = 0;
  constexpr size_t kIntervalCount = 20;
  run_for(kTiming.epoch_us);
  EXPECT_LE(probe_count_, 3 * kIntervalCount * kReplicaCount);
  set_disks_stalled(false);
  run_for(kSecondUs);
  for (const StoredObject& batch : batches) {
    EXPECT_EQ(get_result(batch), true);
    EXPECT_EQ(std::ranges::count(sent_ids_, batch.id), kReplicaCount);
  }
}

TEST_F(CreditedUploadTest, TheCurrentEpochOvertakesABacklogThatIsInProgress) {
  const std::vector<StoredObject> backlog = make_batches(kEpoch - 1, 200);
  upload_objects(backlog);
  upload_objects({make_batch(kEpoch, 0), make_manifest(kEpoch)});
  EXPECT_EQ(get_result(make_manifest(kEpoch)), true);
  EXPECT_LT(results_.size(), backlog.size() / 2);
  run_for(kTiming.epoch_us);
  for (const StoredObject& batch : backlog) EXPECT_EQ(get_result(batch), true);
}

TEST_F(CreditedUploadTest, ALargeBacklogPausesAroundTheEndOfAnEpoch) {
  max_pending_bytes_ = StoreOptions().max_pending_bytes;
  start_all_replicas();
  const int64_t end_us = kTiming.get_end_us(kTiming.get_epoch(now_us_) + 1);
  run_for(end_us - kTiming.epoch_us / 5 - now_us_);
  std::vector<StoredObject> backlog;
  for (size_t byte_count = 0; byte_count < 2 * UploadCredits::kMaxBacklogBytesPerClose;) {
    byte_count += backlog.emplace_back(make_batch(kEpoch, backlog.size(), 20'000)).content.size();
  }
  upload_objects(backlog);
  run_for(end_us + kTiming.epoch_us / 5 - now_us_);
  const StoredObject batch = make_batch(kTiming.get_epoch(end_us) - 1, 0);
  upload_objects({batch});
  EXPECT_EQ(get_result(batch), true);
  EXPECT_LT(results_.size(), backlog.size() * 2 / 3);
  run_for(kTiming.epoch_us / 2);
  for (const StoredObject& object : backlog) EXPECT_EQ(get_result(object), true);
}

TEST_F(CreditedUploadTest, RestartedReplicasLearnTheWaitingOffersAgain) {
  const std::vector<StoredObject> batches = make_batches(kEpoch, 30);
  set_disks_stalled(true);
  upload_objects(batches);
  start_all_replicas();
  run_for(2 * kSecondUs);
  for (const StoredObject& batch : batches) EXPECT_EQ(get_result(batch), true);
}

TEST_F(CreditedUploadTest, OffersOfAFormerProcessDelayNoUpload) {
  set_disks_stalled(true);
  upload_objects(make_batches(kEpoch, 5));
  processes_.erase(kRouter);
  disks_[kRouter] = {};
  start_writer(kRouter);
  set_disks_stalled(false);
  upload_objects({make_batch(kEpoch - 1, 0)});
  run_for(100 * kMillisecondUs);  // Together less than a credit's timeout.
  EXPECT_EQ(get_result(make_batch(kEpoch - 1, 0)), true);
}

TEST_F(CreditedUploadTest, AVersionIsWrittenBeforeTheQueuedBatches) {
  max_pending_bytes_ = StoreOptions().max_pending_bytes;
  start_all_replicas();
  run_for(kSecondUs);
  set_disks_stalled(true);
  upload_objects(make_batches(kEpoch, 10));
  const StoredObject version{{kEpoch, ObjectKind::kVersion, 0, 1, 1}, SharedBytes("version")};
  upload_objects({version}, kController);
  // The first write began with the first batch.
  for (int count = 0; count < 2; ++count) get_process(0).executor.run_tasks(now_us_);
  EXPECT_TRUE(has_valid_copy(0, version));
  EXPECT_EQ(get_process(0).store->list_ids(kEpoch, ObjectKind::kBatch).size(), 1);
}

TEST_F(CreditedUploadTest, TheNewestEpochIsWrittenBeforeTheQueuedBacklog) {
  max_pending_bytes_ = StoreOptions().max_pending_bytes;
  start_all_replicas();
  run_for(kSecondUs);
  set_disks_stalled(true);
  for (const Epoch epoch : {kEpoch - 2, kEpoch - 1, kEpoch}) upload_objects({make_batch(epoch, 0)});
  for (int count = 0; count < 2; ++count) get_process(0).executor.run_tasks(now_us_);
  EXPECT_TRUE(has_valid_copy(0, make_batch(kEpoch, 0)));
  EXPECT_FALSE(has_valid_copy(0, make_batch(kEpoch - 1, 0)));
}

TEST_F(CreditedUploadTest, AVersionIsAcceptedWhileBatchesFillTheWriteQueue) {
  set_disks_stalled(true);
  upload_objects({make_batch(kEpoch, 0, /*record_count=*/5000)});
  const StoredObject version{{kEpoch, ObjectKind::kVersion, 0, 1, 1}, SharedBytes("version")};
  upload_objects({version}, kController);
  processes_.erase(kController);
  set_disks_stalled(false);
  run_for(50 * kMillisecondUs);
  EXPECT_TRUE(has_valid_copy(0, version));
}

TEST_F(CreditedUploadTest, ContentThatFailsItsChecksumIsSentAgain) {
  const StoredObject batch = make_batch(kEpoch, 0);
  pb::Upload upload;
  upload.set_id(encode_object_id(batch.id));
  upload.set_checksum(compute_checksum(batch.content.view()) + 1);
  get_process(0).replica->handle_message(now_us_, kRouter,
                                         make_message(Channel::kUpload, upload, batch.content));
  run_for(50 * kMillisecondUs);
  EXPECT_FALSE(get_process(0).store->contains_object(batch.id));
  upload_objects({batch});
  EXPECT_TRUE(has_valid_copy(0, batch));
}

TEST_F(CreditedUploadTest, AnEarlyBatchIsSentOnceAndItsManifestWaitsForTheOthers) {
  const std::vector<StoredObject> batches = make_batches(kEpoch, 2);
  get_uploader().add_early_batch(now_us_, {batches[0]});
  run_for(100 * kMillisecondUs);
  EXPECT_TRUE(has_valid_copy(0, batches[0]));
  EXPECT_EQ(get_uploader().get_first_pending_epoch(), kEpoch);

  set_disks_stalled(true);
  upload_objects({batches[0], batches[1], make_manifest(kEpoch)});
  EXPECT_EQ(results_, (std::map<ObjectId, bool>{{batches[0].id, true}}));
  EXPECT_EQ(std::ranges::count(sent_ids_, make_manifest(kEpoch).id), 0);
  set_disks_stalled(false);
  run_for(100 * kMillisecondUs);
  EXPECT_EQ(get_result(make_manifest(kEpoch)), true);
  EXPECT_EQ(std::ranges::count(sent_ids_, batches[0].id), kReplicaCount);
}

TEST_F(CreditedUploadTest, AcknowledgementsOfAnEarlyBatchDoNotCountForOtherContent) {
  get_uploader().add_early_batch(now_us_, {make_batch(kEpoch, 0)});
  run_for(100 * kMillisecondUs);
  upload_objects({make_batch(kEpoch, 0, /*record_count=*/11), make_manifest(kEpoch)});
  EXPECT_EQ(get_result(make_batch(kEpoch, 0)), false);
  EXPECT_EQ(get_result(make_manifest(kEpoch)), false);
}

// The router was killed after it had spooled the epoch, but before it removed the recovery files.
TEST_F(CreditedUploadTest, ARecoveredEpochThatIsAlsoSpooledDoesNotFail) {
  const std::vector<StoredObject> objects{make_batch(kEpoch, 0), make_manifest(kEpoch)};
  isolate_node(kRouter);
  upload_objects(objects);
  run_for(kSecondUs);
  start_writer(kRouter);
  ASSERT_EQ(get_uploader().get_pending_count(), objects.size());
  get_uploader().add_early_batch(now_us_, {objects[0]});
  upload_objects(objects);
  EXPECT_TRUE(results_.empty());
  blocked_links_.clear();
  run_for(2 * kSecondUs);
  for (const StoredObject& object : objects) EXPECT_EQ(get_result(object), true);
  EXPECT_EQ(disks_[kRouter].get_used_bytes("spool"), 0);
}

TEST_F(CreditedUploadTest, TheSpoolKeepsItsMinimumPeriodBeyondItsSize) {
  start_writer(
      kRouter,
      {.timing = kTiming, .max_spool_bytes = 1, .min_spool_period_us = 3 * kTiming.epoch_us});
  isolate_node(kRouter);
  for (Epoch epoch = kEpoch - 3; epoch <= kEpoch; ++epoch) upload_objects({make_batch(epoch, 0)});
  EXPECT_EQ(results_, (std::map<ObjectId, bool>{{make_batch(kEpoch - 3, 0).id, false}}));
}

}  // namespace
}  // namespace flowstitch::collector

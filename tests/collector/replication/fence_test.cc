// A fence refuses on every replica what other routers have taken over, and nothing else.
#include "common/protocol/fence.h"

#include <gtest/gtest-spi.h>

#include "common/base/hash_ranges.h"
#include "common/batch/batch_reader.h"
#include "common/batch/flow_fingerprint.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

class FenceTest : public ShardTest {
 protected:
  const StoredObject batch_ = make_batch(kEpoch, 0);
};

TEST_F(FenceTest, IncompleteFenceRefusesNothing) {
  run_for(kTiming.epoch_us / 2);
  save_fence(make_fence(kEpoch, /*is_complete=*/false));
  upload_objects({batch_, make_manifest(kEpoch)});
  EXPECT_EQ(get_result(make_manifest(kEpoch)), true);
}

// A known issue: merge then has to remove the duplicates.
TEST_F(FenceTest, IncompleteFenceRefusesTheRecordsThatOtherRoutersHave) {
  run_for(kTiming.epoch_us / 2);
  save_fence(make_fence(kEpoch, /*is_complete=*/false));
  upload_objects({batch_});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_result(batch_), false), "get_result");
}

TEST_F(FenceTest, FenceFromAClockThatIsAheadRefusesNothing) {
  save_fence(make_fence(kEpoch + 1, /*is_complete=*/true));
  run_for(2 * kTiming.epoch_us);
  upload_objects({make_batch(kEpoch + 1, 0)});
  EXPECT_EQ(get_result(make_batch(kEpoch + 1, 0)), true);
}

TEST_F(FenceTest, ExemptBatchesAndAllCountersAreSaved) {
  run_for(kTiming.epoch_us / 2);
  save_fence(make_fence(kEpoch, /*is_complete=*/true));
  pb::Manifest manifest;
  manifest.set_format_version(1);
  manifest.set_record_budget(100);
  manifest.add_batches();
  manifest.add_periods();
  manifest.mutable_link_readings()->add_links()->set_sent_byte_count(1500);
  manifest.mutable_measurement()->add_contexts()->set_byte_count(1400);
  manifest.mutable_measurement()->mutable_audit_list()->add_record_fingerprints(1);
  const StoredObject exempt_batch =
      make_batch(kEpoch, BatchSequence{1, /*is_exempt=*/true}.encode());
  upload_objects({batch_,
                  exempt_batch,
                  {make_manifest(kEpoch).id, SharedBytes(manifest.SerializeAsString())}});
  run_for(kTiming.epoch_us);
  EXPECT_EQ(get_result(batch_), false);
  EXPECT_EQ(get_result(exempt_batch), true);
  Contents contents = read_quorum(0);
  std::erase_if(contents,
                [](const auto& entry) { return entry.first.kind != ObjectKind::kManifest; });
  ASSERT_EQ(contents.size(), 1);
  const auto saved = parse_proto<pb::Manifest>(contents.begin()->second);
  EXPECT_EQ(saved.link_readings().links().at(0).sent_byte_count(), 1500);
  EXPECT_EQ(saved.measurement().contexts().at(0).byte_count(), 1400);
  EXPECT_EQ(saved.measurement().audit_list().record_fingerprints_size(), 0);
  EXPECT_EQ(saved.batches_size() + saved.periods_size(), 0);
}

TEST_F(FenceTest, ReplicaThatMissedTheFenceReceivesNoBatch) {
  run_for(kTiming.epoch_us / 2);
  isolate_node(get_collector(2));
  save_fence(make_fence(kEpoch, /*is_complete=*/true));
  isolate_node(kRouter);
  upload_objects({make_manifest(kEpoch - 1)});
  upload_objects({batch_});
  blocked_links_.erase({kRouter, get_collector(2)});
  blocked_links_.erase({get_collector(2), kRouter});
  run_for(kSecondUs);
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  EXPECT_FALSE(read_quorum(2).contains(batch_.id));
}

// The lower half of the hashes of one of two contexts has moved.
class PartialFenceTest : public ShardTest {
 protected:
  static constexpr HashKey kHashKey{1, 2};
  static constexpr Context kMovedContext{1, kRouter.index, 2};
  static constexpr Context kKeptContext{2, kRouter.index, 1};
  static constexpr HashRange kMovedRange{0, kHashSpaceSize / 2};

  PartialFenceTest() {
    start_router(/*key_id=*/1);
    std::vector<Claim> claims;
    for (const Context& context : {kMovedContext, kKeptContext}) {
      claims.push_back({pack_hops(context.previous, context.next),
                        {0, kHashSpaceSize},
                        kTiming.get_start_us(kEpoch),
                        kTiming.get_end_us(kEpoch),
                        1});
    }
    manifest_.set_format_version(2);
    manifest_.set_record_budget(200);
    manifest_.set_retained_share(1);
    manifest_.set_hash_key_id(1);
    manifest_.add_batches()->set_record_count(200);
    *manifest_.mutable_claims() = encode_claim_table(claims);
    pb::VersionPeriod& version = *manifest_.add_versions();
    version.set_version(1);
    version.set_begin_us(claims[0].begin_us);
    version.set_end_us(claims[0].end_us);
    version.set_has_ranges(true);
    std::vector<FlowRecord> records(200);
    for (uint16_t port = 0; FlowRecord & record : records) {
      record.key.src_port = ++port;
      record.context = port % 2 == 0 ? kMovedContext : kKeptContext;
      record.parts[0] = {{1, 40, claims[0].begin_us, claims[0].begin_us}};
      const uint64_t fingerprint = compute_flow_fingerprint(record.key);
      manifest_.mutable_measurement()->mutable_audit_list()->add_record_fingerprints(fingerprint);
      if (port % 2 != 0 || FlowHasher(kHashKey).hash_key(record.key).position >= kMovedRange.end)
        kept_flows_.insert(fingerprint);
    }
    batch_.content = SharedBytes(
        encode_batch({.epoch = kEpoch, .incarnation = 1, .router = kRouter.index}, records));
    run_for(kTiming.epoch_us / 2);
    const std::array moved{ContextRanges{kMovedContext, {kMovedRange}}};
    save_fence(make_partial_fence(kEpoch, kRouter.index, encode_range_table(moved)));
  }

  void start_router(uint32_t key_id) {
    start_writer(kRouter, {.timing = kTiming, .load_hash_keys = [key_id] {
                             return std::map<uint32_t, HashKey>{{key_id, kHashKey}};
                           }});
  }

  void upload_epoch() {
    processes_.at(kRouter).uploader->add_objects(
        now_us_, {{batch_, /*shard=*/0},
                  {{make_manifest(kEpoch).id, SharedBytes(manifest_.SerializeAsString())}}});
    run_for(kTiming.epoch_us);
  }

  std::multiset<uint64_t> read_saved_flows() {
    std::multiset<uint64_t> flows;
    for (const auto& [id, content] : read_quorum(0)) {
      if (id.kind != ObjectKind::kBatch) continue;
      for (const FlowRecord& record : decode_batch(content))
        flows.insert(compute_flow_fingerprint(record.key));
    }
    return flows;
  }

  void expect_saved_remainder() {
    ASSERT_LT(kept_flows_.size(), 170);
    EXPECT_EQ(read_saved_flows(), kept_flows_);
    const pb::Manifest saved = decode_manifest(read_quorum(0).at(make_manifest(kEpoch).id));
    ASSERT_EQ(saved.batches_size(), 1);
    EXPECT_EQ(saved.batches(0).sequence(), 0x8000'0000);
    EXPECT_EQ(saved.batches(0).record_count(), kept_flows_.size());
    const auto& audited = saved.measurement().audit_list().record_fingerprints();
    EXPECT_EQ(std::multiset(audited.begin(), audited.end()), kept_flows_);
    std::map<uint32_t, HashRanges> claimed;
    for (const Claim& claim : decode_claims(saved)) {
      if (claim.retained_share == 1)
        claimed[claim.hops] = unite_ranges(claimed[claim.hops], {claim.range});
    }
    EXPECT_EQ(claimed[pack_hops(1, 2)], subtract_ranges(get_all_hashes(), {kMovedRange}));
    EXPECT_EQ(claimed[pack_hops(2, 1)], get_all_hashes());
  }

  StoredObject batch_ = make_batch(kEpoch, 0);
  pb::Manifest manifest_;
  std::multiset<uint64_t> kept_flows_;
};

TEST_F(PartialFenceTest, SavesAndClaimsOnlyTheRecordsOutsideTheMovedRanges) {
  upload_epoch();
  expect_saved_remainder();
}

TEST_F(PartialFenceTest, CutsTheManifestOfTheFormerRelease) {
  downgrade_manifest(manifest_);
  upload_epoch();
  expect_saved_remainder();
}

TEST_F(PartialFenceTest, CutWaitsForAllThreeReplicasAndOutlastsARestart) {
  isolate_node(get_collector(2));
  upload_epoch();
  EXPECT_TRUE(read_saved_flows().empty());
  start_router(/*key_id=*/1);
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  expect_saved_remainder();
}

// The file of the remainder ends after `free_bytes`, as it also does after a crash during its
// write.
class InterruptedCutTest : public PartialFenceTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(InterruptedCutTest, RestartedRouterSavesTheRemainder) {
  isolate_node(kRouter);
  upload_epoch();
  disks_[kRouter].set_free_bytes(GetParam());
  should_drop_message_ = [](NodeId source, const Message& message) {
    return source == kRouter && !message.payload.empty();
  };
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  ASSERT_TRUE(read_saved_flows().empty());

  disks_[kRouter].set_free_bytes(UINT64_MAX);
  should_drop_message_ = nullptr;
  start_router(/*key_id=*/1);
  run_for(2 * kTiming.epoch_us);
  expect_saved_remainder();
  for (const auto& [id, is_saved] : results_) EXPECT_TRUE(is_saved) << id.sequence;
  EXPECT_TRUE(disks_[kRouter].list_directory("spool").empty());
}

INSTANTIATE_TEST_SUITE_P(FreeBytes, InterruptedCutTest, testing::Range<uint64_t>(0, 6000, 600));

TEST_F(PartialFenceTest, FullDiskIsFreedOnceTheRemainderIsSaved) {
  isolate_node(kRouter);
  upload_epoch();
  disks_[kRouter].set_free_bytes(0);
  blocked_links_.clear();
  run_for(2 * kTiming.epoch_us);
  expect_saved_remainder();
  EXPECT_TRUE(disks_[kRouter].list_directory("spool").empty());
}

TEST_F(PartialFenceTest, CountersOfRefusedBatchesOutlastAFullDiskAndARestart) {
  save_fence(make_fence(kEpoch, /*is_complete=*/true));
  isolate_node(kRouter);
  upload_epoch();
  disks_[kRouter].set_free_bytes(0);
  should_drop_message_ = [](NodeId source, const Message& message) {
    return source == kRouter && !message.payload.empty();
  };
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  ASSERT_EQ(get_result(batch_), false);

  disks_[kRouter].set_free_bytes(UINT64_MAX);
  should_drop_message_ = nullptr;
  start_router(/*key_id=*/1);
  run_for(2 * kTiming.epoch_us);
  EXPECT_TRUE(read_quorum(0).contains({kEpoch, ObjectKind::kManifest, kRouter.index, 1, 1}));
  EXPECT_TRUE(disks_[kRouter].list_directory("spool").empty());
}

TEST_F(PartialFenceTest, RouterWithoutTheHashKeySavesOnlyItsCounters) {
  start_router(/*key_id=*/2);
  upload_epoch();
  EXPECT_EQ(get_result(batch_), false);
  EXPECT_TRUE(read_saved_flows().empty());
  EXPECT_TRUE(read_quorum(0).contains({kEpoch, ObjectKind::kManifest, kRouter.index, 1, 1}));
}

}  // namespace
}  // namespace flowstitch::collector

// A fence refuses on every replica what other routers have taken over, and nothing else.
#include "common/protocol/fence.h"

#include <gtest/gtest-spi.h>

#include "common/protocol/manifest.pb.h"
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
  const StoredObject exempt_batch = make_batch(kEpoch, kExemptBatchFlag | 1);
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

}  // namespace
}  // namespace flowstitch::collector

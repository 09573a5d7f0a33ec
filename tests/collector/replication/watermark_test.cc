// What closing and bills learn from the uploader and from the replicas.
#include <cstdint>

#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

using WatermarkTest = ShardTest;

TEST_F(WatermarkTest, TheFirstPendingEpochIncludesTheSpoolOfAnEarlierProcess) {
  isolate_node(kRouter);
  upload_objects({make_batch(kEpoch - 5, 0), make_manifest(kEpoch - 5)});
  start_writer(kRouter);
  upload_objects({make_manifest(kEpoch - 1)});
  const Uploader& uploader = *processes_.at(kRouter).uploader;
  EXPECT_EQ(uploader.get_first_pending_epoch(), kEpoch - 5);
  blocked_links_.clear();
  run_for(kTiming.epoch_us);
  EXPECT_EQ(uploader.get_first_pending_epoch(), UINT64_MAX);
}

TEST_F(WatermarkTest, TheFirstSharedEpochIsThatOfTheReachablePeers) {
  upload_epochs(kEpoch - 9, kEpoch);
  start_replica(0, {.retention_bytes = 1});
  run_for(kTiming.epoch_us);
  const Replica& replica = *get_process(2).replica;
  EXPECT_EQ(replica.get_health().first_shared_epoch, kFirstTimedEpoch);
  stop_replica(1);
  run_for(kTiming.epoch_us);
  EXPECT_GT(replica.get_health().first_shared_epoch, kEpoch - 9);
  EXPECT_LE(replica.get_health().first_shared_epoch,
            get_process(0).store->get_first_retained_epoch());
}

}  // namespace
}  // namespace flowstitch::collector

// What closing and bills learn from the uploader.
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

}  // namespace
}  // namespace flowstitch::collector

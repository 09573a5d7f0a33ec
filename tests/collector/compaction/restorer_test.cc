#include <gtest/gtest.h>

#include "collector/replication/batch_restorer.h"
#include "tests/collector/compaction/compacting_shard.h"

namespace flowstitch::collector {
namespace {

class RestorerTest : public CompactingShard, public testing::Test {};

TEST_F(RestorerTest, OnlyConsecutiveScansShareARestore) {
  save_period(kPeriodStart);
  ASSERT_TRUE(compact_period());
  LocalStore& store = get_store(0);
  BatchRestorer restorer(store, {});
  EXPECT_FALSE(restorer.should_restore_epoch(kPeriodStart));
  EXPECT_FALSE(restorer.should_restore_epoch(kPeriodStart));
  // No run has these two.
  for (const Epoch epoch : {kPeriodStart - 2, kPeriodStart - 1})
    EXPECT_FALSE(restorer.should_restore_epoch(epoch));
  EXPECT_TRUE(restorer.should_restore_epoch(kPeriodStart));
  // Too few epochs remain, unless a scan has restored them already.
  EXPECT_FALSE(restorer.should_restore_epoch(kPeriodStart + 1));
  restorer.load_batches(store.make_snapshot(store.read_inventory(kPeriodStart).first));
  EXPECT_TRUE(restorer.should_restore_epoch(kPeriodStart + 1));

  BatchRestorer small_restorer(store, {.max_cached_bytes = 1});
  for (const Epoch epoch : {kPeriodStart - 2, kPeriodStart - 1, kPeriodStart})
    EXPECT_FALSE(small_restorer.should_restore_epoch(epoch));
}

}  // namespace
}  // namespace flowstitch::collector

#include "collector/versions/fence_tracker.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

TEST(FenceTrackerTest, SlowClockCompletesNoFenceBeforeTheCutover) {
  constexpr Epoch kFirstFencedEpoch = kFirstTimedEpoch + 10;
  const Timing timing;
  pb::StoredVersion stored;
  stored.mutable_info()->set_cutover_us(timing.get_start_us(kFirstFencedEpoch));
  stored.mutable_info()->add_fenced_routers(0);
  stored.mutable_info()->set_min_coverage(1);
  const std::vector<VersionPointer> active = {encode_version(stored, {})};
  FenceTracker tracker(timing);
  tracker.set_oldest_version(stored.info(), timing.get_start_us(kFirstFencedEpoch - 2));
  EXPECT_FALSE(is_complete_fence(tracker.list_fences(active, kFirstFencedEpoch - 1).at(0).id));
  EXPECT_TRUE(is_complete_fence(tracker.list_fences(active, kFirstFencedEpoch).at(0).id));
}

}  // namespace
}  // namespace flowstitch::collector

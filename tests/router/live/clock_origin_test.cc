#include "router/live/clock_origin.h"

#include <gtest/gtest.h>

namespace flowstitch::router {
namespace {

TEST(ClockOrigin, FollowsStepsButNotReadingErrors) {
  constexpr int64_t kOriginUs = 1'000'000;
  for (const int64_t error_us : {-102, -1, 1, 102})
    EXPECT_EQ(select_clock_origin_us(kOriginUs, kOriginUs + error_us), kOriginUs);
  for (const int64_t step_us : {-1000, 1000})
    EXPECT_EQ(select_clock_origin_us(kOriginUs, kOriginUs + step_us), kOriginUs + step_us);
}

}  // namespace
}  // namespace flowstitch::router

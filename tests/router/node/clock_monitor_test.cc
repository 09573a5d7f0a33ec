#include "router/node/clock_monitor.h"

#include <gtest/gtest.h>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

TEST(ClockMonitor, TrustsOnlyAnErrorThatTheDaemonHasEstimated) {
  EXPECT_EQ(estimate_clock_error_us({.offset = -300, .maxerror = 500'000, .esterror = 200}), 500);
  const timex timesyncd_state{.maxerror = 0, .esterror = 0, .status = STA_PLL | STA_NANO};
  EXPECT_GT(estimate_clock_error_us(timesyncd_state), Timing{}.clock_error_us);
  EXPECT_GT(estimate_clock_error_us({.maxerror = kSecondUs, .status = STA_PLL}), kSecondUs);
  EXPECT_GT(estimate_clock_error_us({.esterror = 1, .status = STA_UNSYNC}), kSecondUs);
}

}  // namespace
}  // namespace flowstitch::router

#include "router/node/ntp_error.h"

#include <gtest/gtest.h>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

int64_t estimate_clock_error_us(const timex& state) {
  return NtpErrorEstimator().estimate_error_us(state);
}

TEST(NtpError, TrustsOnlyAnErrorThatTheDaemonHasEstimated) {
  EXPECT_EQ(estimate_clock_error_us({.offset = -300, .maxerror = 500'000, .esterror = 200}), 500);
  const timex timesyncd_state{.maxerror = 0, .esterror = 0, .status = STA_PLL | STA_NANO};
  EXPECT_GT(estimate_clock_error_us(timesyncd_state), Timing{}.clock_error_us);
  EXPECT_GT(estimate_clock_error_us({.maxerror = kSecondUs, .status = STA_PLL}), kSecondUs);
  EXPECT_GT(estimate_clock_error_us({.esterror = 1, .status = STA_UNSYNC | STA_PLL}), kSecondUs);
  EXPECT_GT(
      estimate_clock_error_us({.maxerror = 16 * kSecondUs, .esterror = 1, .status = STA_UNSYNC}),
      kSecondUs);
}

TEST(NtpError, UsesTheRootDistanceOfChronyWithOrWithoutRtcsync) {
  for (const int status : {0, STA_UNSYNC}) {
    NtpErrorEstimator estimator;
    const auto estimate_error_us = [&](int64_t max_error_us) {
      return estimator.estimate_error_us(
          {.maxerror = max_error_us, .esterror = 20, .status = status});
    };
    EXPECT_EQ(estimate_error_us(400'000), 20);
    EXPECT_EQ(estimate_error_us(60'000), 60'000);
    EXPECT_EQ(estimate_error_us(60'000 + 100 * 500), 60'000 + 100 * 15);
    EXPECT_EQ(estimate_error_us(200'001), 200'001);
    EXPECT_EQ(estimate_error_us(900), 900);
  }
}

}  // namespace
}  // namespace flowstitch::router

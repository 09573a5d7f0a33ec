#include "router/node/clock_monitor.h"

#include <gtest/gtest.h>

namespace flowstitch::router {
namespace {

TEST(ClockMonitorTest, BoundsTheOffsetOfEveryTimestampSinceThePreviousCall) {
  constexpr int64_t kBoundUs = 1000;
  int64_t boot_us = 0;
  int64_t system_origin_us = 0;
  AdmittedClock clock({}, {"", [&] { return boot_us; }, [&] { return system_origin_us; }}, {});
  ClockMonitor monitor(clock, kBoundUs, /*checks_synchronization=*/false);
  EXPECT_EQ(monitor.read_error_us(), kBoundUs);

  system_origin_us = 50 * kMillisecondUs;
  clock.check_system_clock();
  EXPECT_EQ(monitor.read_error_us(), kBoundUs + system_origin_us);

  system_origin_us = 0;  // The correction, which the clock follows by slewing.
  clock.check_system_clock();
  monitor.read_error_us();
  while (boot_us < kSecondUs) {
    const int64_t offset_us = clock.get_time_us() - boot_us;
    boot_us += 100 * kMillisecondUs;
    EXPECT_EQ(monitor.read_error_us(), kBoundUs + offset_us);
  }
}

}  // namespace
}  // namespace flowstitch::router

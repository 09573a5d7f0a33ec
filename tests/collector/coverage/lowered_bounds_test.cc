#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/protocol/timing_bounds.h"
#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

class LoweredBoundsTest : public testing::Test, protected LineNetwork {};

// Expected failure: bug 1560 of docs/known-issues.md. Each router was within the bound that it
// states, and the collector has since been given half of it.
TEST_F(LoweredBoundsTest, AnEarlierEpochKeepsItsCoverage) {
  Timing former_timing = kTiming;
  former_timing.clock_error_us *= 2;
  for (auto& [router, manifest] : inputs.manifests) {
    manifest.set_timing_bounds(pack_timing_bounds(former_timing));
    manifest.set_clock_error_us(former_timing.clock_error_us);
  }
  inputs.save_objects(store);
  now_us += 2 * kSecondUs;
  const double coverage = get_min_coverage(reports.get_report(kEpoch)->get_summary());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(coverage, 1), "Which is: 0");
}

}  // namespace
}  // namespace flowstitch::collector

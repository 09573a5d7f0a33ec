#include "collector/query/query_limits.h"

#include <gtest/gtest.h>

#include <chrono>
#include <future>
#include <thread>

#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

// Holds an aggregation slot, and blocks in a write until the thread is stopped.
std::jthread start_stalled_aggregation(const QueryLimits& limits) {
  return std::jthread(
      [&limits](const std::stop_token& stop, std::unique_lock<ConcurrencyLimiter> /*admission*/) {
        const auto block = [&](std::string_view) {
          sleep_unless_stopped(stop, std::chrono::seconds(60));
        };
        limits.monitor_sink(block, /*has_groups=*/true)("row");
      },
      wait_for_admission(*limits.aggregation_limiter, {}));
}

TEST(QueryLimitsTest, QueryWaitsUnlessStalledReadersHoldAllSlots) {
  const QueryLimits limits;
  const std::jthread first = start_stalled_aggregation(limits);
  auto running = wait_for_admission(*limits.aggregation_limiter, {});
  auto waiting = std::async(std::launch::async, start_stalled_aggregation, std::cref(limits));
  EXPECT_EQ(waiting.wait_for(std::chrono::seconds(3)), std::future_status::timeout);
  running.unlock();
  const std::jthread second = waiting.get();
  EXPECT_THROW(wait_for_admission(*limits.aggregation_limiter, {}), UnavailableError);
  EXPECT_TRUE(wait_for_admission(*limits.query_limiter, {}).owns_lock());
}

}  // namespace
}  // namespace flowstitch::collector

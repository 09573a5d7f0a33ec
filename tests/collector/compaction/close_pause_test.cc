#include "collector/compaction/close_pause.h"

#include <gtest/gtest.h>

#include <future>

#include "common/base/cancellation.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

// No pause ends by itself within a test, unless it begins just before its limit.
constexpr Timing kDayTiming{86'400 * kSecondUs};
constexpr Epoch kClosingEpoch = 20'000;
constexpr int64_t kCloseUs = (kClosingEpoch + 1) * kDayTiming.epoch_us;

class ClosePauseTest : public testing::Test {
 protected:
  std::future<void> start_background_work(const std::stop_token& stop = {}) {
    return std::async(std::launch::async, [this, stop] {
      const PauseScope scope(&close_.get_pause());
      run_tasks(2, {2}, [&](size_t, size_t) { check_not_cancelled(stop); });
    });
  }
  static bool is_waiting(const std::future<void>& work) {
    return work.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout;
  }

  ClosePause close_{kDayTiming};
};

TEST_F(ClosePauseTest, LastsFromTheFirstArrivalUntilThatEpochsReport) {
  close_.handle_arrival(kCloseUs, kClosingEpoch);
  std::future<void> work = start_background_work();
  check_not_cancelled({});  // Outside a scope.
  close_.handle_complete_report(kClosingEpoch - 1);
  EXPECT_TRUE(is_waiting(work));
  close_.handle_complete_report(kClosingEpoch);
  work.get();
  close_.handle_arrival(kCloseUs, kClosingEpoch);
  start_background_work().get();
}

TEST_F(ClosePauseTest, IgnoresOtherEpochsAndEndsWithoutAReport) {
  close_.handle_arrival(kCloseUs, kClosingEpoch - 1);
  close_.handle_arrival(kCloseUs, kClosingEpoch + 1);
  start_background_work().get();
  close_.handle_arrival(kCloseUs + kDayTiming.epoch_us / 4 - kMillisecondUs, kClosingEpoch);
  start_background_work().get();
}

TEST_F(ClosePauseTest, DoesNotDelayACancellation) {
  close_.handle_arrival(kCloseUs, kClosingEpoch);
  const std::stop_source source;
  std::future<void> work = start_background_work(source.get_token());
  EXPECT_TRUE(is_waiting(work));
  source.request_stop();
  EXPECT_THROW(work.get(), UnavailableError);
}

}  // namespace
}  // namespace flowstitch::collector

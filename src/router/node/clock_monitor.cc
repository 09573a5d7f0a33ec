#include "router/node/clock_monitor.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/base/log.h"
#include "common/base/time.h"
#include "router/live/clock_origin.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kMinStepUs = kMillisecondUs;

// The capture filter may stamp a packet with an earlier reading from the same tick.
int64_t get_timer_tick_us() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  return resolution.tv_nsec / 1000;
}

}  // namespace

ClockMonitor::ClockMonitor(int64_t error_bound_us, bool checks_synchronization)
    : error_bound_us_(error_bound_us),
      checks_synchronization_(checks_synchronization),
      monotonic_origin_us_(read_clock_origin_us(CLOCK_MONOTONIC)) {
  if (checks_synchronization && lacks_error_estimate(read_ntp_state())) {
    log_warning(
        "the time daemon, probably systemd-timesyncd, does not estimate the clock's error; install "
        "chrony, or reports will show a clock gap for this router");
  }
}

int64_t ClockMonitor::read_error_us() {
  const int64_t kernel_error_us =
      checks_synchronization_ ? ntp_error_.estimate_error_us(read_ntp_state()) + get_timer_tick_us()
                              : 0;
  return std::max(error_bound_us_, kernel_error_us) + measure_step_us();
}

int64_t ClockMonitor::measure_step_us() {
  const int64_t origin_us = read_clock_origin_us(CLOCK_MONOTONIC);
  const int64_t step_us = std::abs(origin_us - std::exchange(monotonic_origin_us_, origin_us));
  return step_us >= kMinStepUs ? step_us : 0;
}

}  // namespace flowstitch::router

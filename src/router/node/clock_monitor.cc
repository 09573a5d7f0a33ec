#include "router/node/clock_monitor.h"

#include <algorithm>
#include <utility>

#include "common/base/log.h"
#include "common/base/time.h"

namespace flowstitch::router {
namespace {

// The capture filter may stamp a packet with an earlier reading from the same tick.
int64_t get_timer_tick_us() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  return resolution.tv_nsec / 1000;
}

}  // namespace

ClockMonitor::ClockMonitor(AdmittedClock& clock, int64_t error_bound_us,
                           bool checks_synchronization)
    : clock_(clock),
      error_bound_us_(error_bound_us),
      checks_synchronization_(checks_synchronization) {
  if (checks_synchronization && lacks_error_estimate(read_ntp_state())) {
    log_warning(
        "the time daemon, probably systemd-timesyncd, does not estimate the clock's error; install "
        "chrony, or reports will show a clock gap for this router");
  }
}

int64_t ClockMonitor::read_error_us() {
  int64_t error_us = error_bound_us_;
  if (checks_synchronization_ && !clock_.is_in_holdover()) {
    error_us =
        std::max(error_us, ntp_error_.estimate_error_us(read_ntp_state()) + get_timer_tick_us());
    clock_.set_system_error_us(error_us - error_bound_us_);
  }
  const int64_t origin_us = clock_.get_origin_us();
  const int64_t step_us = std::max<int64_t>(origin_us - std::exchange(origin_us_, origin_us), 0);
  // A slewing clock had a greater error at the previous call, and on the packets since then.
  const int64_t added_us = clock_.get_error_us();
  return error_us + step_us + std::max(added_us, std::exchange(added_error_us_, added_us));
}

}  // namespace flowstitch::router

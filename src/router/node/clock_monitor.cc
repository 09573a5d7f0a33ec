#include "router/node/clock_monitor.h"

#include <sys/timex.h>

#include <algorithm>
#include <cstdlib>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kMaxReadDurationUs = 200;
constexpr int64_t kMinStepUs = kMillisecondUs;
constexpr int64_t kUnsynchronizedErrorUs = 16 * kSecondUs;  // The kernel's limit on maxerror.

// A synchronized clock is judged by esterror. The kernel raises maxerror by 0.5 ms each second
// between the time daemon's updates, so a healthy clock would exceed any useful bound.
int64_t read_kernel_error_us() {
  timex state{};
  const int result = ntp_adjtime(&state);
  if (result < 0 || result == TIME_ERROR) return kUnsynchronizedErrorUs;
  const int64_t offset_us = (state.status & STA_NANO) != 0 ? state.offset / 1000 : state.offset;
  return state.esterror + std::abs(offset_us);
}

}  // namespace

ClockMonitor::ClockMonitor(int64_t error_bound_us, bool checks_synchronization)
    : error_bound_us_(error_bound_us), checks_synchronization_(checks_synchronization) {
  measure_step_us();
}

int64_t ClockMonitor::read_error_us() {
  const int64_t kernel_error_us = checks_synchronization_ ? read_kernel_error_us() : 0;
  return std::max(error_bound_us_, kernel_error_us) + measure_step_us();
}

int64_t ClockMonitor::measure_step_us() {
  int64_t monotonic_us = 0;
  int64_t boot_time_us = 0;
  do {  // A preemption between the two reads would look like a step.
    monotonic_us = read_clock_us(CLOCK_MONOTONIC);
    boot_time_us = read_clock_us() - monotonic_us;
  } while (read_clock_us(CLOCK_MONOTONIC) - monotonic_us > kMaxReadDurationUs);
  const int64_t step_us = std::abs(boot_time_us - boot_time_us_.value_or(boot_time_us));
  boot_time_us_ = boot_time_us;
  return step_us >= kMinStepUs ? step_us : 0;
}

}  // namespace flowstitch::router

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
constexpr int64_t kUnsynchronizedErrorUs = 16 * kSecondUs;  // The kernel's limit on maxerror.
// Assumed for a single exchange with a distant time server.
constexpr int64_t kSntpErrorUs = 100 * kMillisecondUs;

timex read_ntp_state() {
  timex state{};
  const int result = ntp_adjtime(&state);
  if (result < 0 || result == TIME_ERROR) state.status |= STA_UNSYNC;
  return state;
}

// SNTP clients such as systemd-timesyncd set both errors to 0 at each update, whatever they
// measured.
bool lacks_error_estimate(const timex& state) {
  return state.esterror == 0 && (state.status & STA_PLL) != 0;
}

// The capture filter may stamp a packet with an earlier reading from the same tick.
int64_t get_timer_tick_us() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  return resolution.tv_nsec / 1000;
}

}  // namespace

// The kernel raises maxerror by 0.5 ms each second between the time daemon's updates, so a healthy
// clock would exceed any useful bound. It is therefore used only if there is no estimate.
int64_t estimate_clock_error_us(const timex& state) {
  if ((state.status & STA_UNSYNC) != 0) return kUnsynchronizedErrorUs;
  const int64_t offset_us = (state.status & STA_NANO) != 0 ? state.offset / 1000 : state.offset;
  return std::abs(offset_us) +
         (lacks_error_estimate(state) ? kSntpErrorUs + state.maxerror : state.esterror);
}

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
      checks_synchronization_ ? estimate_clock_error_us(read_ntp_state()) + get_timer_tick_us() : 0;
  return std::max(error_bound_us_, kernel_error_us) + measure_step_us() +
         std::exchange(timestamp_error_us_, 0);
}

int64_t ClockMonitor::measure_step_us() {
  const int64_t origin_us = read_clock_origin_us(CLOCK_MONOTONIC);
  const int64_t step_us = std::abs(origin_us - std::exchange(monotonic_origin_us_, origin_us));
  return step_us >= kMinStepUs ? step_us : 0;
}

}  // namespace flowstitch::router

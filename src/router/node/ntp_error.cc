#include "router/node/ntp_error.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kUnsynchronizedErrorUs = 16 * kSecondUs;  // The kernel's limit on maxerror.
// Assumed for a single exchange with a distant time server.
constexpr int64_t kSntpErrorUs = 100 * kMillisecondUs;
// The kernel raises maxerror by the first rate, with which a healthy clock would exceed any useful
// bound between two updates. NTP assumes the second.
constexpr int64_t kKernelDriftUsPerSecond = 500;
constexpr int64_t kNtpDriftUsPerSecond = 15;

// Without `rtcsync`, chrony never clears STA_UNSYNC, and signals the loss of its sources through
// maxerror. Unlike other daemons, it does not use the kernel's PLL.
bool is_synchronized(const timex& state) {
  constexpr int kUnsynchronizedPll = STA_UNSYNC | STA_PLL;
  return state.maxerror < kUnsynchronizedErrorUs &&
         (state.status & kUnsynchronizedPll) != kUnsynchronizedPll;
}

}  // namespace

timex read_ntp_state() {
  timex state{};
  if (ntp_adjtime(&state) < 0) state.maxerror = kUnsynchronizedErrorUs;
  return state;
}

bool lacks_error_estimate(const timex& state) {
  return state.esterror == 0 && (state.status & STA_PLL) != 0;
}

int64_t NtpErrorEstimator::estimate_error_us(const timex& state) {
  if (const auto previous_us = std::exchange(previous_max_error_us_, state.maxerror)) {
    const int64_t growth_us = state.maxerror - *previous_us;
    if (growth_us < 0 || growth_us % kKernelDriftUsPerSecond != 0)
      root_distance_us_ = state.maxerror;
  }
  if (!is_synchronized(state)) return kUnsynchronizedErrorUs;
  const int64_t offset_us =
      std::abs((state.status & STA_NANO) != 0 ? state.offset / 1000 : state.offset);
  if (lacks_error_estimate(state)) return offset_us + kSntpErrorUs + state.maxerror;
  // esterror omits the delay to the reference clock, half of which can be an offset.
  int64_t distance_us = 0;
  if (root_distance_us_) {
    const int64_t age_seconds = (state.maxerror - *root_distance_us_) / kKernelDriftUsPerSecond;
    distance_us = *root_distance_us_ + age_seconds * kNtpDriftUsPerSecond;
  }
  return offset_us + std::max<int64_t>(state.esterror, distance_us);
}

}  // namespace flowstitch::router

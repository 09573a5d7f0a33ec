#pragma once

#include <cstdint>
#include <cstdlib>

#include "common/base/time.h"

namespace flowstitch::router {

inline constexpr int64_t kMaxOriginReadDurationUs = 100;

// The wall time at which `clock` was 0. It changes only when the wall clock steps.
inline int64_t read_clock_origin_us(clockid_t clock) {
  while (true) {  // A preemption between the two readings would look like a step.
    const int64_t before_us = read_clock_us(clock);
    const int64_t origin_us = read_clock_us() - before_us;
    if (read_clock_us(clock) - before_us <= kMaxOriginReadDurationUs) return origin_us;
  }
}

// Takes two results of read_clock_origin_us, and keeps `previous_us` unless the wall clock has
// stepped. The error of a reading would otherwise reverse the timestamps of consecutive packets.
inline int64_t select_clock_origin_us(int64_t previous_us, int64_t measured_us) {
  const bool has_stepped = std::abs(measured_us - previous_us) > 2 * kMaxOriginReadDurationUs;
  return has_stepped ? measured_us : previous_us;
}

}  // namespace flowstitch::router

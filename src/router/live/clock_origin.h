#pragma once

#include "common/base/time.h"

namespace flowstitch::router {

// The wall time at which `clock` was 0. It changes only when the wall clock steps.
inline int64_t read_clock_origin_us(clockid_t clock) {
  constexpr int64_t kMaxReadDurationUs = 100;
  while (true) {  // A preemption between the two readings would look like a step.
    const int64_t before_us = read_clock_us(clock);
    const int64_t origin_us = read_clock_us() - before_us;
    if (read_clock_us(clock) - before_us <= kMaxReadDurationUs) return origin_us;
  }
}

}  // namespace flowstitch::router

#pragma once

#include <cstdint>
#include <functional>

#include "common/clock/admitted_clock.h"

namespace flowstitch::router {

// Dates what the kernel has stamped with CLOCK_BOOTTIME.
struct CaptureClock {
  // The time at which CLOCK_BOOTTIME was 0. A router passes AdmittedClock::get_origin_us.
  std::function<int64_t()> get_origin_us =
      [origin_us = measure_origin_us([] { return read_clock_us(); })] { return origin_us; };

  int64_t read_time_us() const { return read_clock_us(CLOCK_BOOTTIME) + get_origin_us(); }
};

}  // namespace flowstitch::router

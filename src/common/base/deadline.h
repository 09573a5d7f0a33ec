#pragma once

#include <functional>

#include "common/base/time.h"

namespace flowstitch {

// The result returns true once `clock` has advanced by `duration_us` since this call.
inline std::function<bool()> make_deadline_check(clockid_t clock, int64_t duration_us) {
  return [clock, end_us = read_clock_us(clock) + duration_us] {
    return read_clock_us(clock) >= end_us;
  };
}

}  // namespace flowstitch

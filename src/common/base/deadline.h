#pragma once

#include <cmath>
#include <functional>

#include "common/base/time.h"

namespace flowstitch {

// The result returns true once `clock` has advanced by `duration_us` since this call.
inline std::function<bool()> make_deadline_check(clockid_t clock, int64_t duration_us) {
  return [clock, end_us = read_clock_us(clock) + duration_us] {
    return read_clock_us(clock) >= end_us;
  };
}

// The result makes a check for a share of `duration_us`, counted from its own call.
inline auto make_share_timer(clockid_t clock, int64_t duration_us) {
  return [=](double share) {
    return make_deadline_check(clock, std::llround(share * static_cast<double>(duration_us)));
  };
}

}  // namespace flowstitch

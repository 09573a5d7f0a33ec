// The two settings on which merge depends, as one stored value.
#pragma once

#include "common/base/time.h"

namespace flowstitch {

inline uint64_t pack_timing_bounds(const Timing& timing) {
  return static_cast<uint64_t>(timing.clock_error_us) << 32 |
         static_cast<uint64_t>(timing.path_delay_us);
}

inline Timing unpack_timing_bounds(int64_t epoch_us, uint64_t bounds) {
  return {epoch_us, static_cast<int64_t>(bounds >> 32), static_cast<int64_t>(bounds & UINT32_MAX)};
}

}  // namespace flowstitch

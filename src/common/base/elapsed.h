#pragma once

#include <cstdint>
#include <cstdlib>

namespace flowstitch {

// A time that goes back, as it can once at its admission, ends the interval early instead of
// extending it.
inline bool has_elapsed(int64_t now_us, int64_t start_us, int64_t interval_us) {
  return std::abs(now_us - start_us) >= interval_us;
}

}  // namespace flowstitch

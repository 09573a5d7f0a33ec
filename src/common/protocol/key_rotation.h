#pragma once

#include <cstdint>

namespace flowstitch {

// Added to the version of a record that its router owns only under the next epoch's hash key.
// Ranges are disjoint under one key only, so such a record needs a version number of its own.
inline constexpr uint32_t kNextKeyVersionOffset = 1'000'000'000;

inline uint32_t get_published_version(uint32_t record_version) {
  return record_version % kNextKeyVersionOffset;
}

}  // namespace flowstitch

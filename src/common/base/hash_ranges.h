// Set arithmetic on HashRanges. Results are always sorted, disjoint and not adjacent.
#pragma once

#include <cstdint>

#include "common/base/context.h"

namespace flowstitch {

inline HashRanges get_all_hashes() { return {{0, kHashSpaceSize}}; }

// Sorts `ranges`, removes empty ones and joins those that overlap or are adjacent.
HashRanges normalize_ranges(HashRanges ranges);

HashRanges unite_ranges(const HashRanges& left, const HashRanges& right);
HashRanges intersect_ranges(const HashRanges& left, const HashRanges& right);
// The hashes of `left` that are not in `right`.
HashRanges subtract_ranges(const HashRanges& left, const HashRanges& right);

bool contains_hash(const HashRanges& ranges, uint32_t hash);
uint64_t count_hashes(const HashRanges& ranges);

// In [0, 1], without rounding error.
inline double compute_hash_share(const HashRanges& ranges) {
  return static_cast<double>(count_hashes(ranges)) / static_cast<double>(kHashSpaceSize);
}

}  // namespace flowstitch

#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "router/sampling/assignment.h"
#include "router/sampling/context_table.h"

namespace flowstitch::router {

// Finds the one of several disjoint sets of ranges that has a packet's position. The hash space is
// divided into equal slices, and two bits per context and slice decide for all but the slices with
// a range bound whether any set has it.
class Selection {
 public:
  static constexpr uint32_t kNoSet = UINT32_MAX;

  // Both add the contexts that have ranges to `contexts`.
  Selection(std::span<const RangesByHops* const> sets, ContextTable& contexts);
  Selection(const RangesByHops& ranges, ContextTable& contexts)
      : Selection(std::array{&ranges}, contexts) {}

  // False only if no set has `position` for `context`. Has no branch.
  bool may_own(ContextIndex context, uint32_t position) const {
    return test_bit(partly_owned_, get_slice(context, position));
  }

  bool owns_position(ContextIndex context, uint32_t position) const {
    return test_bit(wholly_owned_, get_slice(context, position)) ||
           find_set(context, position) != kNoSet;
  }
  // The same, and faster if few positions are owned.
  bool contains_position(ContextIndex context, uint32_t position) const {
    return may_own(context, position) && owns_position(context, position);
  }

  // Returns the index of the set that has `position` for `context`, or kNoSet.
  uint32_t find_set(ContextIndex context, uint32_t position) const;
  // The same for a position that `context` is known to own.
  uint32_t find_owning_set(ContextIndex context, uint32_t position) const {
    if (sole_set_ != kNoSet) return sole_set_;
    const uint8_t set = slice_sets_[get_slice(context, position) >> kCoarseShift];
    return set != kMixedSlice ? set : find_set(context, position);
  }

 private:
  struct Grant {
    uint32_t first;
    uint32_t last;  // Inclusive.
    uint32_t set_index;
  };

  static constexpr int kCoarseShift = 6;  // A coarse slice is one word of a bitmap.
  static constexpr uint8_t kMixedSlice = UINT8_MAX;

  using Bitmap = std::vector<uint64_t>;

  static bool test_bit(const Bitmap& bitmap, size_t index) {
    return (bitmap[index / 64] & uint64_t{1} << index % 64) != 0;
  }
  // The contexts after those of `grants_` share one row of zeros.
  size_t get_slice(size_t context, uint64_t position) const {
    return (std::min(context, row_count_) << 32 | position) >> slice_shift_;
  }
  void build_bitmaps();

  std::vector<std::vector<Grant>> grants_;  // By ContextIndex; sorted and disjoint.
  Bitmap partly_owned_;                     // By slice. Includes the wholly owned ones.
  Bitmap wholly_owned_;
  std::vector<uint8_t> slice_sets_;  // By coarse slice: the set that has all of it, or kMixedSlice.
  size_t row_count_ = 0;
  uint32_t sole_set_ = 0;  // The set of all grants, or kNoSet if they differ.
  int slice_shift_ = 0;    // A slice has 2^slice_shift_ positions.
};

}  // namespace flowstitch::router

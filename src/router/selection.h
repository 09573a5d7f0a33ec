#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "router/assignment.h"
#include "router/context_table.h"

namespace flowstitch {

// The union of a router's versions, arranged for the per-packet test. The hash space is divided
// into equal slices, and two bits per context and slice decide all but the slices with a range
// bound.
class Selection {
 public:
  // `versions` is ascending. Adds the contexts that own ranges to `contexts`.
  Selection(std::span<const RouterVersionPointer> versions, ContextTable& contexts);

  // False only if no version grants `position` to `context`. Has no branch.
  bool may_own(ContextIndex context, uint32_t position) const {
    return (get_slice_flags(context, position) & kOwnsSome) != 0;
  }

  bool owns_position(ContextIndex context, uint32_t position) const {
    return (get_slice_flags(context, position) & kOwnsAll) != 0 ||
           find_version(context, position) != 0;
  }

  // Returns the newest version that grants `position` to `context`, or 0 if none does.
  uint32_t find_version(ContextIndex context, uint32_t position) const;

 private:
  struct Grant {
    uint32_t first;
    uint32_t last;  // Inclusive.
    uint32_t version;
  };

  static constexpr uint64_t kOwnsSome = 1;
  static constexpr uint64_t kOwnsAll = 2;

  // The contexts after those of `grants_` share one row of zeros.
  size_t get_flag_offset(size_t context, uint64_t position) const {
    return 2 * ((std::min(context, row_count_) << 32 | position) >> slice_shift_);
  }
  uint64_t get_slice_flags(ContextIndex context, uint32_t position) const {
    const size_t offset = get_flag_offset(context, position);
    return slice_flags_[offset / 64] >> offset % 64;
  }
  void build_slice_flags();

  std::vector<std::vector<Grant>> grants_;  // By ContextIndex; sorted and disjoint.
  std::vector<uint64_t> slice_flags_;
  size_t row_count_ = 0;
  int slice_shift_ = 0;  // A slice has 2^slice_shift_ positions.
};

}  // namespace flowstitch

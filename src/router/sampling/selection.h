#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "router/sampling/assignment.h"
#include "router/sampling/context_table.h"

namespace flowstitch::router {

// The union of a router's versions, arranged for the per-packet test. The hash space is divided
// into equal slices, and two bits per context and slice decide all but the slices with a range
// bound.
class Selection {
 public:
  // `versions` is ascending. Adds the contexts that own ranges to `contexts`.
  Selection(std::span<const RouterVersionPointer> versions, ContextTable& contexts);

  // False only if no version grants `position` to `context`. Has no branch.
  bool may_own(ContextIndex context, uint32_t position) const {
    return test_bit(partly_owned_, get_slice(context, position));
  }

  bool owns_position(ContextIndex context, uint32_t position) const {
    return test_bit(wholly_owned_, get_slice(context, position)) ||
           find_version(context, position) != 0;
  }
  // The same, and faster if few positions are owned.
  bool contains_position(ContextIndex context, uint32_t position) const {
    return may_own(context, position) && owns_position(context, position);
  }

  // Returns the newest version that grants `position` to `context`, or 0 if none does.
  uint32_t find_version(ContextIndex context, uint32_t position) const;
  // 0 without versions.
  uint32_t get_newest_version() const { return newest_version_; }
  // As find_version, for a position that `context` is known to own.
  uint32_t find_owning_version(ContextIndex context, uint32_t position) const {
    return sole_version_ != 0 ? sole_version_ : find_version(context, position);
  }

 private:
  struct Grant {
    uint32_t first;
    uint32_t last;  // Inclusive.
    uint32_t version;
  };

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
  size_t row_count_ = 0;
  uint32_t newest_version_ = 0;
  uint32_t sole_version_ = 0;  // The version of all grants, or 0 if they differ.
  int slice_shift_ = 0;        // A slice has 2^slice_shift_ positions.
};

}  // namespace flowstitch::router

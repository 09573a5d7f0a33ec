#include "controller/planner/slice_masks.h"

#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

constexpr uint64_t kHashesPerSlice = kHashSpaceSize / kSliceCount;

SliceGroup make_equal_slices(uint64_t offset) {
  std::vector<uint64_t> bounds;
  for (int slice = 0; slice <= kSliceCount; ++slice)
    bounds.push_back(slice * kHashesPerSlice + offset);
  return SliceGroup(bounds);
}

}  // namespace

SliceMasks round_to_slices(std::span<const HashRanges> ranges, int part, int part_count) {
  const uint64_t part_size = kHashesPerSlice / part_count;
  return make_equal_slices(part * part_size + part_size / 2).compute_masks(ranges);
}

}  // namespace flowstitch::controller

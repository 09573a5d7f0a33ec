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

SliceMasks round_to_slices(std::span<const HashRanges> ranges) {
  return make_equal_slices(kHashesPerSlice / 2).compute_masks(ranges);
}

RangesByContext convert_to_ranges(const ContextGraph& graph, const SliceMasks& masks) {
  const SliceGroup slices = make_equal_slices(0);
  RangesByContext ranges(graph.get_context_count());
  for (ContextId id = 0; id < masks.size(); ++id) slices.append_ranges(masks[id], ranges[id]);
  return ranges;
}

}  // namespace flowstitch::controller

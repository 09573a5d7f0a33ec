#include "controller/planner/large_flow_ranges.h"

#include <algorithm>

#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// By routed context, the equal slices of which `assignment` gives it any part.
SliceMasks enclose_in_slices(const ContextGraph& graph, const RangeAssignment& assignment) {
  SliceMasks masks(graph.get_routed_count());
  visit_indexes(graph.get_threads(), assignment.size(), [&](size_t index) {
    const ContextId id = graph.find_context(assignment[index].context);
    if (id >= masks.size()) return;
    for (const HashRange& range : assignment[index].ranges) {
      masks[id] |=
          SliceMask::make_interval(static_cast<int>(range.begin / kHashesPerSlice),
                                   static_cast<int>((range.end - 1) / kHashesPerSlice) + 1);
    }
  });
  return masks;
}

}  // namespace

// A slice is free at a context if no path through it has an owner. The first such context of each
// path gets it.
RangeAssignment assign_large_flow_ranges(const ContextGraph& graph,
                                         const RangeAssignment& assignment,
                                         std::span<const RouterMode> modes) {
  SliceMasks masks = enclose_in_slices(graph, assignment);
  const SliceMasks upstream = unite_path_masks(graph, masks, Direction::kUpstream);
  const SliceMasks downstream = unite_path_masks(graph, masks, Direction::kDownstream);
  for (ContextId id = 0; id < masks.size(); ++id) {
    const bool is_active = modes[graph.get_router(id)] == RouterMode::kActive;
    masks[id] = is_active ? ~(masks[id] | upstream[id] | downstream[id]) : SliceMask();
  }
  if (std::ranges::all_of(masks, &SliceMask::is_empty)) return {};
  const SliceMasks free_upstream = unite_path_masks(graph, masks, Direction::kUpstream);
  const SliceGroup slices = SliceGroup::make_equal_slices();
  RangesByContext ranges(graph.get_context_count());
  visit_indexes(graph.get_threads(), masks.size(), [&](size_t id) {
    slices.append_ranges(masks[id] & ~free_upstream[id], ranges[id]);
  });
  return list_ranges(graph, std::move(ranges));
}

}  // namespace flowstitch::controller

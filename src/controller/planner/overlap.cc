#include "controller/planner/overlap.h"

#include <algorithm>
#include <atomic>

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// True if the ranges ascend along every path, which rules out overlap in a single pass.
bool are_ranges_ascending(const ContextGraph& graph, std::span<const HashRanges> ranges) {
  std::vector<HashRange> hulls(ranges.size(), {kHashSpaceSize, 0});
  for (ContextId id = 0; id < ranges.size(); ++id) {
    if (!ranges[id].empty()) hulls[id] = {ranges[id].front().begin, ranges[id].back().end};
  }
  const auto count_descents = [&](std::span<const RouterId> targets) {
    std::vector<uint64_t> downstream_begins(graph.get_vertex_count());
    for (const RouterId target : targets) {
      std::ranges::fill(downstream_begins, kHashSpaceSize);
      for (const ContextId id : graph.get_contexts_toward(target)) {
        const ContextArc arc = graph.get_arc(id);
        if (hulls[id].end > downstream_begins[arc.head]) return 1;
        downstream_begins[arc.tail] = std::min(
            downstream_begins[arc.tail], std::min(downstream_begins[arc.head], hulls[id].begin));
      }
    }
    return 0;
  };
  return std::ranges::max(map_target_groups(graph, count_descents)) == 0;
}

bool has_overlapping_slices(const ContextGraph& graph, std::span<const SliceMask> masks) {
  std::atomic<bool> has_found = false;
  map_target_groups(graph, [&](std::span<const RouterId> targets) {
    SliceMasks downstream_masks(graph.get_vertex_count());
    for (const RouterId target : targets) {
      if (has_found) break;
      std::ranges::fill(downstream_masks, SliceMask());
      SliceMask overlap;
      for (const ContextId id : graph.get_contexts_toward(target)) {
        const ContextArc arc = graph.get_arc(id);
        overlap |= masks[id] & downstream_masks[arc.head];
        downstream_masks[arc.tail] |= masks[id] | downstream_masks[arc.head];
      }
      if (!overlap.is_empty()) has_found = true;
    }
    return 0;
  });
  return has_found;
}

}  // namespace

SliceMasks unite_path_masks(const ContextGraph& graph, std::span<const SliceMask> masks,
                            Direction direction) {
  const auto unite_group = [&](std::span<const RouterId> targets) {
    SliceMasks unions(graph.get_routed_count());
    SliceMasks vertex_masks(graph.get_vertex_count());
    const auto propagate_mask = [&](ContextId id, VertexId from, VertexId to) {
      const SliceMask mask = vertex_masks[from];
      unions[id] |= mask;
      vertex_masks[to] |= mask | masks[id];
    };
    for (const RouterId target : targets) {
      std::ranges::fill(vertex_masks, SliceMask());
      const std::span<const ContextId> ids = graph.get_contexts_toward(target);
      if (direction == Direction::kDownstream) {
        for (const ContextId id : ids) {
          propagate_mask(id, graph.get_arc(id).head, graph.get_arc(id).tail);
        }
      } else {
        for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
          propagate_mask(*id, graph.get_arc(*id).tail, graph.get_arc(*id).head);
        }
      }
    }
    return unions;
  };
  return combine_parts(graph.get_threads(), map_target_groups(graph, unite_group), std::bit_or());
}

bool has_overlap(const ContextGraph& graph, const RangesByContext& ranges) {
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  if (are_ranges_ascending(graph, routed_ranges)) return false;
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges, graph.get_threads())) {
    const SliceMasks masks = group.compute_masks(routed_ranges, graph.get_threads());
    if (has_overlapping_slices(graph, masks)) return true;
  }
  return false;
}

void restore_frozen_ranges(const PlanningProblem& problem, RangesByContext& ranges) {
  if (std::ranges::count(problem.input.routers, RouterMode::kFrozen, &RouterCapacity::mode) == 0) {
    return;
  }
  const ContextGraph& graph = problem.graph;
  RangesByContext frozen_ranges(graph.get_routed_count());
  for (ContextId id = 0; id < ranges.size(); ++id) {
    if (problem.get_mode(id) != RouterMode::kFrozen) continue;
    ranges[id] = problem.current_ranges[id];
    if (id < frozen_ranges.size()) frozen_ranges[id] = ranges[id];
  }
  if (problem.options.allow_overlap) return;
  for (const SliceGroup& group : SliceGroup::list_groups(frozen_ranges, graph.get_threads())) {
    const SliceMasks masks = group.compute_masks(frozen_ranges, graph.get_threads());
    const SliceMasks upstream = unite_path_masks(graph, masks, Direction::kUpstream);
    const SliceMasks downstream = unite_path_masks(graph, masks, Direction::kDownstream);
    for (ContextId id = 0; id < masks.size(); ++id) {
      const bool is_frozen = problem.get_mode(id) == RouterMode::kFrozen;
      const SliceMask conflict_mask = is_frozen ? upstream[id] : upstream[id] | downstream[id];
      if (conflict_mask.is_empty() || ranges[id].empty()) continue;
      HashRanges conflicts;
      group.append_ranges(conflict_mask, conflicts);
      ranges[id] = subtract_ranges(ranges[id], conflicts);
    }
  }
}

}  // namespace flowstitch::controller

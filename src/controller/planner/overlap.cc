#include "controller/planner/overlap.h"

#include <algorithm>

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// True if the ranges ascend along every path, which rules out overlap in a single pass.
bool are_ranges_ascending(const ContextGraph& graph, std::span<const HashRanges> ranges) {
  std::vector<HashRange> hulls(ranges.size(), {kHashSpaceSize, 0});
  visit_indexes(graph.get_threads(), ranges.size(), [&](size_t id) {
    if (!ranges[id].empty()) hulls[id] = {ranges[id].front().begin, ranges[id].back().end};
  });
  const auto count_descents = [&](const PathGroup& group) {
    std::vector<uint64_t> upstream_ends(group.get_node_count());
    for (const auto [id, tail, head] : group.steps) {
      if (hulls[id].begin < upstream_ends[tail]) return 1;
      upstream_ends[head] = std::max({upstream_ends[head], upstream_ends[tail], hulls[id].end});
    }
    return 0;
  };
  return std::ranges::max(map_path_groups(graph, count_descents)) == 0;
}

// Returns, for each node, the union of `masks` in `direction`. Calls `visit(id, union)` for each
// step with that of its node in `direction`.
template <typename Visitor>
SliceMasks propagate_masks(const PathGroup& group, std::span<const SliceMask> masks,
                           Direction direction, const Visitor& visit) {
  SliceMasks node_masks(group.get_node_count());
  const auto propagate_mask = [&](ContextId id, PathNode from, PathNode to) {
    const SliceMask mask = node_masks[from];
    visit(id, mask);
    node_masks[to] |= mask | masks[id];
  };
  if (direction == Direction::kUpstream) {
    for (const auto [id, tail, head] : group.steps) propagate_mask(id, tail, head);
  } else {
    for (auto step = group.steps.rbegin(); step != group.steps.rend(); ++step)
      propagate_mask(step->id, step->head, step->tail);
  }
  return node_masks;
}

bool has_overlapping_slices(const ContextGraph& graph, std::span<const SliceMask> masks) {
  const auto count_overlaps = [&](const PathGroup& group) {
    SliceMask overlap;
    propagate_masks(group, masks, Direction::kUpstream,
                    [&](ContextId id, const SliceMask& mask) { overlap |= masks[id] & mask; });
    return overlap.count_slices();
  };
  return std::ranges::max(map_path_groups(graph, count_overlaps)) > 0;
}

}  // namespace

SliceMasks unite_path_masks(const ContextGraph& graph, std::span<const SliceMask> masks,
                            Direction direction) {
  const bool is_upstream = direction == Direction::kUpstream;
  // Where the groups share little, one result per group is cheaper than reading their steps again.
  if (graph.get_path_groups().front().steps.size() > graph.get_routed_count()) {
    const auto unite_group = [&](const PathGroup& group) {
      SliceMasks unions(graph.get_routed_count());
      propagate_masks(group, masks, direction,
                      [&](ContextId id, const SliceMask& mask) { unions[id] |= mask; });
      return unions;
    };
    return combine_parts(graph.get_threads(), map_path_groups(graph, unite_group), std::bit_or());
  }
  const std::vector<SliceMasks> group_masks = map_path_groups(graph, [&](const PathGroup& group) {
    return propagate_masks(group, masks, direction, [](ContextId, const SliceMask&) {});
  });
  SliceMasks unions(graph.get_routed_count());
  visit_routers(graph, [&](RouterId router) {
    for (size_t index = 0; index < group_masks.size(); ++index) {
      const PathGroup& group = graph.get_path_groups()[index];
      for (const PathNode node : group.nodes_by_router[router]) {
        for (const auto [id, tail, head] : group.get_steps_to(node))
          unions[id] |= group_masks[index][is_upstream ? tail : head];
      }
    }
  });
  return unions;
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

bool has_overlap(const ContextGraph& graph, const IndexedRanges& ranges) {
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    if (!ranges.has_whole_slices(id)) return has_overlap(graph, ranges.get_ranges());
  }
  return has_overlapping_slices(graph, ranges.get_masks());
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

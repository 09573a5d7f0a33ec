#include "controller/planner/overlap.h"

#include <algorithm>
#include <bit>

#include "common/base/hash_ranges.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kGroupSliceCount = 64;

uint64_t get_low_bits(size_t bit_count) {
  return bit_count >= kGroupSliceCount ? ~uint64_t{0} : (uint64_t{1} << bit_count) - 1;
}

// True if the ranges ascend along every path, which rules out overlap in a single pass.
bool are_ranges_ascending(const ContextGraph& graph, std::span<const HashRanges> ranges) {
  std::vector<HashRange> hulls(ranges.size(), {kHashSpaceSize, 0});
  for (ContextId id = 0; id < ranges.size(); ++id) {
    if (!ranges[id].empty()) hulls[id] = {ranges[id].front().begin, ranges[id].back().end};
  }
  std::vector<uint64_t> downstream_begins(graph.get_vertex_count());
  for (const RouterId target : graph.get_endpoints().edge_routers) {
    std::ranges::fill(downstream_begins, kHashSpaceSize);
    for (const ContextId id : graph.get_contexts_toward(target)) {
      const ContextArc arc = graph.get_arc(id);
      if (hulls[id].end > downstream_begins[arc.head]) return false;
      downstream_begins[arc.tail] = std::min(
          downstream_begins[arc.tail], std::min(downstream_begins[arc.head], hulls[id].begin));
    }
  }
  return true;
}

}  // namespace

std::vector<uint64_t> list_slice_bounds(std::span<const HashRanges> ranges) {
  std::vector<uint64_t> bounds = {0, kHashSpaceSize};
  for (const HashRanges& context_ranges : ranges) {
    for (const HashRange& range : context_ranges) {
      bounds.insert(bounds.end(), {range.begin, range.end});
    }
  }
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  return bounds;
}

std::vector<SliceGroup> SliceGroup::list_groups(std::span<const HashRanges> ranges) {
  const std::vector<uint64_t> bounds = list_slice_bounds(ranges);
  std::vector<SliceGroup> groups;
  for (size_t first = 0; first + 1 < bounds.size(); first += kGroupSliceCount) {
    const size_t bound_count = std::min(kGroupSliceCount + 1, bounds.size() - first);
    groups.emplace_back(std::span(bounds).subspan(first, bound_count));
  }
  return groups;
}

std::vector<uint64_t> SliceGroup::compute_masks(std::span<const HashRanges> ranges) const {
  const auto get_mask_below = [&](uint64_t hash) {
    return get_low_bits(std::lower_bound(bounds_.begin(), bounds_.end() - 1, hash) -
                        bounds_.begin());
  };
  std::vector<uint64_t> masks(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    for (const HashRange& range : ranges[index]) {
      if (range.end <= bounds_.front() || range.begin >= bounds_.back()) continue;
      masks[index] |= get_mask_below(range.end) & ~get_mask_below(range.begin);
    }
  }
  return masks;
}

void SliceGroup::append_ranges(uint64_t mask, HashRanges& ranges) const {
  for (mask &= get_low_bits(bounds_.size() - 1); mask != 0;) {
    const int first = std::countr_zero(mask);
    const int end = first + std::countr_one(mask >> first);
    append_range({bounds_[first], bounds_[end]}, ranges);
    mask &= ~get_low_bits(end);
  }
}

std::vector<uint64_t> unite_path_masks(const ContextGraph& graph, std::span<const uint64_t> masks,
                                       Direction direction) {
  std::vector<uint64_t> unions(graph.get_routed_count());
  std::vector<uint64_t> vertex_masks(graph.get_vertex_count());
  const auto propagate_mask = [&](ContextId id, VertexId from, VertexId to) {
    unions[id] |= vertex_masks[from];
    vertex_masks[to] |= vertex_masks[from] | masks[id];
  };
  for (const RouterId target : graph.get_endpoints().edge_routers) {
    std::ranges::fill(vertex_masks, 0);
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
}

bool has_overlap(const ContextGraph& graph, const RangesByContext& ranges) {
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  if (are_ranges_ascending(graph, routed_ranges)) return false;
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges)) {
    const std::vector<uint64_t> masks = group.compute_masks(routed_ranges);
    const std::vector<uint64_t> downstream = unite_path_masks(graph, masks, Direction::kDownstream);
    for (ContextId id = 0; id < masks.size(); ++id) {
      if ((masks[id] & downstream[id]) != 0) return true;
    }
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
  for (const SliceGroup& group : SliceGroup::list_groups(frozen_ranges)) {
    const std::vector<uint64_t> masks = group.compute_masks(frozen_ranges);
    const std::vector<uint64_t> upstream = unite_path_masks(graph, masks, Direction::kUpstream);
    const std::vector<uint64_t> downstream = unite_path_masks(graph, masks, Direction::kDownstream);
    for (ContextId id = 0; id < masks.size(); ++id) {
      const bool is_frozen = problem.get_mode(id) == RouterMode::kFrozen;
      const uint64_t conflict_mask = upstream[id] | (is_frozen ? 0 : downstream[id]);
      if (conflict_mask == 0 || ranges[id].empty()) continue;
      HashRanges conflicts;
      group.append_ranges(conflict_mask, conflicts);
      ranges[id] = subtract_ranges(ranges[id], conflicts);
    }
  }
}

}  // namespace flowstitch::controller

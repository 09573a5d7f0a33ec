#include "controller/planner/cuts.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/closure.h"
#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

// True if every walk covers the hash space in ascending order, as under a level plan. Unlike a test
// of each slice, its time does not depend on the number of distinct levels.
bool are_walks_covered_in_order(const ContextGraph& graph, std::span<const HashRanges> ranges) {
  // By vertex, the least hash that some walk to it may lack.
  std::vector<uint64_t> prefix_ends(graph.get_vertex_count(), kHashSpaceSize);
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    prefix_ends[graph.get_ingress_vertex(router)] = 0;
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (ContextId id = 0; id < ranges.size(); ++id) {
      const ContextArc arc = graph.get_arc(id);
      uint64_t end = prefix_ends[arc.tail];
      if (end >= prefix_ends[arc.head]) continue;
      const auto range = std::ranges::upper_bound(ranges[id], end, {}, &HashRange::end);
      if (range != ranges[id].end() && range->begin <= end) end = range->end;
      if (end >= prefix_ends[arc.head]) continue;
      prefix_ends[arc.head] = end;
      has_changed = true;
    }
  }
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    if (prefix_ends[graph.get_egress_vertex(router)] < kHashSpaceSize) return false;
  }
  return true;
}

}  // namespace

CutSlices find_cut_slices(const ContextGraph& graph, std::span<const SliceMask> masks) {
  CutSlices cuts{~SliceMask(), SliceMasks(graph.get_vertex_count())};
  SliceMasks& reached = cuts.upstream_masks;
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    reached[graph.get_ingress_vertex(router)] = ~SliceMask();
  }
  for (SliceMask changes = ~SliceMask(); !changes.is_empty();) {
    changes = SliceMask();
    for (ContextId id = 0; id < masks.size(); ++id) {
      const ContextArc arc = graph.get_arc(id);
      const SliceMask added = reached[arc.tail] & ~masks[id] & ~reached[arc.head];
      reached[arc.head] |= added;
      changes |= added;
    }
  }
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    cuts.mask &= ~reached[graph.get_egress_vertex(router)];
  }
  return cuts;
}

bool has_uncovered_walk(const ContextGraph& graph, const RangesByContext& ranges) {
  if (are_walks_covered_in_order(graph, ranges)) return false;
  const ThreadOptions& threads = graph.get_threads();
  return std::ranges::any_of(SliceGroup::list_groups(ranges, threads), [&](const auto& group) {
    return group.compute_share(~find_cut_slices(graph, group.compute_masks(ranges, threads)).mask) >
           0;
  });
}

Pattern find_cheapest_cut(const PlanningProblem& problem, std::span<const double> costs) {
  const ContextGraph& graph = problem.graph;
  const double prohibitive_cost = 2 * std::reduce(costs.begin(), costs.end());
  std::vector<double> weights(graph.get_vertex_count());
  for (const RouterId router : graph.get_endpoints().edge_routers) {
    weights[graph.get_ingress_vertex(router)] = 2 * prohibitive_cost;
    weights[graph.get_egress_vertex(router)] = -2 * prohibitive_cost;
  }
  std::vector<ClosureArc> arcs;
  for (ContextId id = 0; id < costs.size(); ++id) {
    const bool is_active = problem.get_mode(id) == RouterMode::kActive;
    arcs.push_back(
        {graph.get_arc(id).tail, graph.get_arc(id).head, is_active ? costs[id] : prohibitive_cost});
  }
  std::vector<uint8_t> is_upstream(weights.size());
  for (const uint32_t vertex : ClosureSolver().find_closure(weights, arcs)) is_upstream[vertex] = 1;
  for (const RouterId router : graph.get_endpoints().edge_routers) {
    is_upstream[graph.get_ingress_vertex(router)] = 1;
    is_upstream[graph.get_egress_vertex(router)] = 0;
  }
  Pattern cut;
  for (ContextId id = 0; id < costs.size(); ++id) {
    if (!is_upstream[arcs[id].tail] || is_upstream[arcs[id].head]) continue;
    if (problem.get_mode(id) != RouterMode::kActive) return {};
    cut.push_back(id);
  }
  return cut;
}

// A cut's slice counts at the ingress. Any other slice counts where no owner can precede.
AdditiveWidths compute_additive_widths(const ContextGraph& graph, const RangesByContext& ranges) {
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  std::vector<double> widths(routed_ranges.size());
  bool is_exact = true;
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges, graph.get_threads())) {
    const SliceMasks masks = group.compute_masks(routed_ranges, graph.get_threads());
    const SliceMask cut_mask = find_cut_slices(graph, masks).mask;
    const double cut_share = group.compute_share(cut_mask);
    for (ContextId id = 0; id < widths.size(); ++id) {
      if (graph.get_context(id).previous == kNoRouter) widths[id] += cut_share;
    }
    if (group.compute_share(~cut_mask) == 0) continue;
    const SliceMasks upstream = unite_path_masks(graph, masks, Direction::kUpstream);
    for (ContextId id = 0; id < widths.size(); ++id) {
      widths[id] += group.compute_share(masks[id] & ~upstream[id] & ~cut_mask);
      is_exact &= (masks[id] & upstream[id] & ~cut_mask).is_empty();
    }
  }
  return {std::move(widths), is_exact};
}

}  // namespace flowstitch::controller

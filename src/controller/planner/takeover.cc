#include "controller/planner/takeover.h"

#include <algorithm>

#include "common/base/hash_ranges.h"
#include "common/protocol/fence.h"
#include "controller/planner/adjacency.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// A neighbor's table keeps room for the errors of the load estimates.
constexpr double kMaxNeighborUtilization = 0.9;

// For each routed context, the slices that have no owner on some path through it.
SliceMasks find_ownerless_slices(const ContextGraph& graph, std::span<const SliceMask> masks) {
  const auto search_group = [&](const PathGroup& group) {
    SliceMasks downstream_masks(group.get_node_count());
    for (const PathNode node : group.egress_nodes) downstream_masks[node] = ~SliceMask();
    for (auto step = group.steps.rbegin(); step != group.steps.rend(); ++step)
      downstream_masks[step->tail] |= downstream_masks[step->head] & ~masks[step->id];
    SliceMasks upstream_masks(graph.get_router_count(), ~SliceMask());
    upstream_masks.resize(group.get_node_count());
    SliceMasks ownerless_masks(graph.get_routed_count());
    for (const auto [id, tail, head] : group.steps) {
      const SliceMask uncovered_mask = upstream_masks[tail] & ~masks[id];
      upstream_masks[head] |= uncovered_mask;
      ownerless_masks[id] |= uncovered_mask & downstream_masks[head];
    }
    return ownerless_masks;
  };
  return combine_parts(graph.get_threads(), map_path_groups(graph, search_group), std::bit_or());
}

bool needs_replacement(const ContextGraph& graph, const Context& context) {
  return graph.find_context(context) < graph.get_routed_count() && !is_exempt_from_fences(context);
}

// The result is parallel to `moved`.
RangeAssignment list_unreplaced_ranges(const ContextGraph& graph, const RangesByContext& ranges,
                                       const RangeAssignment& moved) {
  RangeAssignment unreplaced;
  for (const ContextRanges& entry : moved) unreplaced.push_back({entry.context});
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges, graph.get_threads())) {
    const SliceMasks ownerless_masks =
        find_ownerless_slices(graph, group.compute_masks(routed_ranges, graph.get_threads()));
    for (auto& [context, hashes] : unreplaced) {
      if (needs_replacement(graph, context))
        group.append_ranges(ownerless_masks[graph.find_context(context)], hashes);
    }
  }
  for (size_t index = 0; index < moved.size(); ++index)
    unreplaced[index].ranges = intersect_ranges(unreplaced[index].ranges, moved[index].ranges);
  return unreplaced;
}

void remove_empty_entries(RangeAssignment& assignment) {
  std::erase_if(assignment, [](const ContextRanges& entry) { return entry.ranges.empty(); });
}

// The lowest or the highest `hash_count` hashes of `ranges`.
HashRanges select_hashes(HashRanges ranges, uint64_t hash_count, bool are_lowest) {
  if (!are_lowest) std::ranges::reverse(ranges);
  for (HashRange& range : ranges) {
    const uint64_t width = std::min(range.end - range.begin, hash_count);
    range = are_lowest ? HashRange{range.begin, range.begin + width}
                       : HashRange{range.end - width, range.end};
    hash_count -= width;
  }
  return normalize_ranges(std::move(ranges));
}

class NeighborMoves {
 public:
  NeighborMoves(const PlanningProblem& problem, std::vector<double> router_loads)
      : problem_(problem),
        graph_(problem.graph),
        entering_ids_(list_contexts(graph_, &ContextArc::head)),
        leaving_ids_(list_contexts(graph_, &ContextArc::tail)),
        ranges_(problem.current_ranges),
        levels_(infer_levels(problem)),
        router_loads_(std::move(router_loads)) {}

  void move_across_link(VertexId link, bool is_upstream) {
    const auto givers = list_routed((is_upstream ? leaving_ids_ : entering_ids_)[link]);
    const auto takers = list_routed((is_upstream ? entering_ids_ : leaving_ids_)[link]);
    if (givers.empty() || takers.empty() || !problem_.can_gain_ranges(takers[0])) return;
    HashRanges hashes = get_all_hashes();
    for (const ContextId id : givers) hashes = intersect_ranges(hashes, ranges_[id]);
    double flow_count = 1;
    for (const ContextId id : takers) flow_count += problem_.flow_counts[id];
    const RouterId taker = graph_.get_router(takers[0]);
    const double room =
        kMaxNeighborUtilization * problem_.get_usable_budget(taker) - router_loads_[taker];
    const auto level_count =
        static_cast<uint64_t>(std::clamp(room / flow_count, 0.0, 1.0) * kMaxLevel);
    hashes = select_hashes(std::move(hashes), level_count * kHashesPerLevel, is_upstream);
    if (hashes.empty()) return;
    router_loads_[taker] += flow_count * compute_hash_share(hashes);
    for (const ContextId id : givers) ranges_[id] = subtract_ranges(ranges_[id], hashes);
    for (const ContextId id : takers) ranges_[id] = unite_ranges(ranges_[id], hashes);
    if (levels_) set_level(link, is_upstream ? hashes.back().end : hashes.front().begin, taker);
  }

  RangeAssignment build_assignment() { return list_ranges(graph_, std::move(ranges_)); }

 private:
  static AdjacencyLists<ContextId> list_contexts(const ContextGraph& graph,
                                                 VertexId ContextArc::*end) {
    return {graph.get_vertex_count(), [&](const auto& add) {
              for (ContextId id = 0; id < graph.get_context_count(); ++id)
                add(graph.get_arc(id).*end, id);
            }};
  }

  std::span<const ContextId> list_routed(std::span<const ContextId> ids) const {
    return {ids.begin(), std::ranges::lower_bound(ids, graph_.get_routed_count())};
  }

  // The contexts that no path uses follow the level too.
  void set_level(VertexId link, uint64_t hash, RouterId taker) {
    (*levels_)[link] = static_cast<Level>(hash / kHashesPerLevel);
    for (const std::span<const ContextId> ids : {entering_ids_[link], leaving_ids_[link]}) {
      for (const ContextId id : ids.subspan(list_routed(ids).size())) {
        const ContextArc arc = graph_.get_arc(id);
        const uint64_t begin = (*levels_)[arc.tail] * kHashesPerLevel;
        const HashRanges hashes =
            normalize_ranges({{begin, std::max(begin, (*levels_)[arc.head] * kHashesPerLevel)}});
        ranges_[id] =
            graph_.get_router(id) == taker ? hashes : intersect_ranges(ranges_[id], hashes);
      }
    }
  }

  const PlanningProblem& problem_;
  const ContextGraph& graph_;
  AdjacencyLists<ContextId> entering_ids_;  // Both are indexed by vertex, and ascending.
  AdjacencyLists<ContextId> leaving_ids_;
  RangesByContext ranges_;
  std::optional<VertexLevels> levels_;
  std::vector<double> router_loads_;
};

}  // namespace

RangeAssignment move_ranges_to_neighbors(const PlanningProblem& problem,
                                         const std::set<RouterId>& routers,
                                         std::vector<double> router_loads) {
  NeighborMoves moves(problem, std::move(router_loads));
  const std::vector<Link>& links = problem.graph.get_links();
  for (const bool is_upstream : {true, false}) {
    for (VertexId link = 0; link < links.size(); ++link) {
      if (routers.contains(is_upstream ? links[link].target : links[link].source))
        moves.move_across_link(link, is_upstream);
    }
  }
  return moves.build_assignment();
}

RangeAssignment find_unreplaced_ranges(const ContextGraph& graph, const RangeAssignment& assignment,
                                       const RangeAssignment& moved) {
  RangeAssignment unreplaced =
      list_unreplaced_ranges(graph, index_ranges(graph, assignment), moved);
  remove_empty_entries(unreplaced);
  return unreplaced;
}

bool return_unreplaced_ranges(const ContextGraph& graph, const PlannerOptions& options,
                              const std::set<RouterId>& indivisible_routers, PlanInput& network,
                              RangeAssignment& assignment, RangeAssignment& moved) {
  const auto shared_ranges = std::make_shared<RangesByContext>(index_ranges(graph, assignment));
  const PlanningProblem problem(graph, network, shared_ranges, options);
  RangesByContext& ranges = *shared_ranges;
  bool has_changed = false;
  // A context that loses a hash may have replaced another moved range. `moved` shrinks each time.
  while (!moved.empty()) {
    const RangeAssignment unreplaced = list_unreplaced_ranges(graph, ranges, moved);
    std::set<RouterId> routers;
    for (const auto& [context, hashes] : unreplaced) {
      if (!hashes.empty()) routers.insert(context.router);
    }
    if (routers.empty()) break;
    for (size_t index = 0; index < moved.size(); ++index) {
      auto& [context, hashes] = moved[index];
      if (!routers.contains(context.router)) continue;
      network.routers[context.router].mode = RouterMode::kFrozen;
      const bool is_divisible =
          needs_replacement(graph, context) && !indivisible_routers.contains(context.router);
      const HashRanges returned = is_divisible ? unreplaced[index].ranges : hashes;
      hashes = subtract_ranges(hashes, returned);
      const ContextId id = graph.find_context(context);
      if (id != kNoContext) ranges[id] = unite_ranges(ranges[id], returned);
    }
    remove_empty_entries(moved);
    RangesByContext restored = ranges;
    restore_frozen_ranges(problem, restored);
    ranges = std::move(restored);
    has_changed = true;
  }
  if (has_changed) assignment = list_ranges(graph, std::move(ranges));
  return has_changed;
}

}  // namespace flowstitch::controller

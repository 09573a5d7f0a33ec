#include "controller/planner/slice_repair.h"

#include <algorithm>
#include <queue>
#include <tuple>

#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/pricing.h"

namespace flowstitch::controller {
namespace {

constexpr double kBudgetTolerance = 1e-9;  // For the rounding errors of the sums in SliceLoads.

SliceSet make_single_slice(int slice, bool is_cut = false) {
  return SliceSet(SliceMask::make_interval(slice, slice + 1), is_cut);
}

bool is_gaining(FillRule rule, ContextId id, const SliceSet& slices, const SliceLoads& loads) {
  if (rule == FillRule::kBudget) {
    const PlanningProblem& problem = loads.get_objective().get_problem();
    const RouterId router = problem.graph.get_router(id);
    return loads.get_state().tables[router].load.record_counts.next +
               problem.flow_counts[id] * slices.count / kSliceCount <=
           problem.get_usable_budget(router);
  }
  return loads.is_free_of_cost(id, slices) ||
         loads.compute_gain(loads.get_state(), id, slices, 1) > 0;
}

// Returns the slices of `free_mask` that `id` takes, starting with those that it already holds.
SliceMask take_gaining_slices(FillRule rule, ContextId id, const SliceMask& free_mask,
                              SliceLoads& loads) {
  SliceMask taken;
  const SliceMask& held = loads.get_held_mask(id);
  for (const SliceMask& mask : {free_mask & held, free_mask & ~held}) {
    for (int slice = mask.find_slice(0); slice < kSliceCount; slice = mask.find_slice(slice + 1)) {
      const SliceSet slices = make_single_slice(slice);
      if (!is_gaining(rule, id, slices, loads)) return taken;
      loads.apply_change(id, slices, 1);
      taken |= slices.mask;
    }
  }
  return taken;
}

// Takes up to `max_slice_count` slices from each context. Returns true if the load then fits.
bool trim_router(size_t router, int max_slice_count, const SliceMask& cut_mask, SliceMasks& masks,
                 SliceLoads& loads) {
  const PlanningProblem& problem = loads.get_objective().get_problem();
  const auto get_excess = [&] {
    return loads.get_state().tables[router].load.record_counts.next -
           problem.get_usable_budget(router) * (1 + kBudgetTolerance);
  };
  if (get_excess() <= 0) return true;
  const auto select_slice = [&](ContextId id) {
    const SliceMask patterns = masks[id] & ~cut_mask;
    return make_single_slice((patterns.is_empty() ? masks[id] : patterns).find_slice(0),
                             patterns.is_empty());
  };
  // The loss per removed record. Records beyond the excess do not count.
  const auto compute_loss = [&](ContextId id) {
    return loads.compute_lost_value(id, select_slice(id)) /
           std::min(problem.flow_counts[id] / kSliceCount, get_excess());
  };
  using Entry = std::tuple<double, ContextId, int>;  // The loss, and the slices removed so far.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  const auto [first_id, end_id] = problem.graph.get_routed_interval(router);
  for (ContextId id = first_id; id < end_id; ++id) {
    if (!masks[id].is_empty() && problem.flow_counts[id] > 0)
      queue.emplace(compute_loss(id), id, 0);
  }
  while (!queue.empty()) {
    auto [former_loss, id, removed_count] = queue.top();
    queue.pop();
    // Losses only grow, so an entry is the best one if it still precedes the next entry.
    if (queue.empty() || compute_loss(id) <= std::get<double>(queue.top())) {
      const SliceSet slices = select_slice(id);
      masks[id] ^= slices.mask;
      loads.apply_change(id, slices, -1);
      if (get_excess() <= 0) return true;
      if (masks[id].is_empty() || ++removed_count == max_slice_count) continue;
    }
    queue.emplace(compute_loss(id), id, removed_count);
  }
  return false;
}

}  // namespace

void remove_overlapping_slices(RouteCache& routes, const SliceMask& cut_mask, SliceMasks& masks,
                               SliceLoads& loads) {
  SliceMasks overlaps = unite_path_masks(routes.get_latest_graph(), masks, Direction::kDownstream);
  Pattern ids;
  for (ContextId id = 0; id < masks.size(); ++id) {
    overlaps[id] &= masks[id] & ~cut_mask;
    if (!overlaps[id].is_empty()) ids.push_back(id);
  }
  const auto remove_slices = [&](ContextId id, const SliceMask& mask) {
    masks[id] ^= mask;
    loads.apply_change(id, SliceSet(mask), -1);
  };
  const ConflictGraph* conflicts = routes.get_some_conflicts(ids);
  if (conflicts == nullptr) {
    for (const ContextId id : ids) remove_slices(id, overlaps[id]);
    return;
  }
  std::vector<std::tuple<double, ContextId, ContextId>> pairs;  // The winner precedes the loser.
  for (const ContextId id : ids) {
    for (const ContextId other : (*conflicts)[id]) {
      if ((overlaps[id] & masks[other]).is_empty()) continue;
      const std::pair left(-loads.get_context_value(id), id);
      const std::pair right(-loads.get_context_value(other), other);
      const auto [winner, loser] = std::minmax(left, right);
      pairs.emplace_back(winner.first, winner.second, loser.second);
    }
  }
  std::ranges::sort(pairs);
  for (const auto& [value, winner, loser] : pairs) {
    const SliceMask common = masks[winner] & masks[loser] & ~cut_mask;
    if (!common.is_empty()) remove_slices(loser, common);
  }
}

SliceMasks find_released_slices(RouteCache& routes, const SliceMasks& former_masks,
                                const SliceMasks& masks) {
  Pattern ids;
  for (ContextId id = 0; id < masks.size(); ++id) {
    if (former_masks[id] != masks[id]) ids.push_back(id);
  }
  SliceMasks released(masks.size());
  const ConflictGraph* conflicts = routes.get_some_conflicts(ids);
  if (conflicts == nullptr) return released;
  for (const ContextId id : ids) {
    const SliceMask lost = former_masks[id] & ~masks[id];
    for (const ContextId other : (*conflicts)[id]) released[other] |= lost;
  }
  return released;
}

void fill_gaps(RouteCache& routes, SliceMasks offered_masks, SliceMasks& masks, SliceLoads& loads,
               FillRule rule) {
  const PlanningProblem& problem = loads.get_objective().get_problem();
  if (std::ranges::all_of(offered_masks, &SliceMask::is_empty)) return;
  const SliceMasks upstream = unite_path_masks(problem.graph, masks, Direction::kUpstream);
  const SliceMasks downstream = unite_path_masks(problem.graph, masks, Direction::kDownstream);
  std::vector<double> values(masks.size(), -1);  // Negative for a context that takes nothing.
  visit_indexes(problem.graph.get_threads(), masks.size(), [&](size_t id) {
    const SliceMask& mask = offered_masks[id] &= ~(upstream[id] | downstream[id] | masks[id]);
    if (mask.is_empty() || !problem.can_gain_ranges(id)) return;
    const SliceMask held = mask & loads.get_held_mask(id);
    const SliceSet slices = make_single_slice((held.is_empty() ? mask : held).find_slice(0));
    if (is_gaining(rule, id, slices, loads))
      values[id] = std::max(loads.get_context_value(id), 0.0);
  });
  Pattern ids;
  for (ContextId id = 0; id < masks.size(); ++id) {
    if (values[id] >= 0) ids.push_back(id);
  }
  std::ranges::stable_sort(ids, std::greater{}, [&](ContextId id) { return values[id]; });
  const ConflictGraph* conflicts = routes.get_some_conflicts(ids);
  if (conflicts == nullptr) return;
  for (const ContextId id : ids) {
    const SliceMask taken = take_gaining_slices(rule, id, offered_masks[id], loads);
    if (taken.is_empty()) continue;
    masks[id] |= taken;
    for (const ContextId other : (*conflicts)[id]) offered_masks[other] &= ~taken;
  }
}

// The path weights predict only small changes, so each pass limits what one context can lose.
void trim_to_budgets(const SliceMask& cut_mask, double path_scale, SliceMasks& masks,
                     SliceLoads& loads) {
  bool has_excess = true;
  for (int max_slice_count = 1; has_excess && max_slice_count <= kSliceCount;
       max_slice_count *= 2) {
    loads.update_path_weights(path_scale);
    has_excess = false;
    for (size_t router = 0; router < loads.get_state().tables.size(); ++router) {
      has_excess |= !trim_router(router, max_slice_count, cut_mask, masks, loads);
    }
  }
}

}  // namespace flowstitch::controller

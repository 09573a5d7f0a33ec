#include "controller/planner/slice_repair.h"

#include <algorithm>
#include <queue>

#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/pricing.h"

namespace flowstitch::controller {
namespace {

constexpr double kBudgetTolerance = 1e-9;  // For the rounding errors of the sums in SliceLoads.

SliceSet make_single_slice(int slice, bool is_cut = false) {
  return SliceSet(SliceMask::make_interval(slice, slice + 1), is_cut);
}

// The contexts of active routers with a slice in `masks`, by descending value.
Pattern rank_contexts(const SliceMasks& masks, const SliceLoads& loads) {
  const PlanningProblem& problem = loads.get_objective().get_problem();
  std::vector<std::pair<double, ContextId>> ranked;
  for (ContextId id = 0; id < masks.size(); ++id) {
    if (masks[id].is_empty() || !problem.can_gain_ranges(id)) continue;
    ranked.emplace_back(-loads.get_context_value(id), id);
  }
  std::ranges::sort(ranked);
  Pattern ids;
  for (const auto& entry : ranked) ids.push_back(entry.second);
  return ids;
}

SliceMasks unite_conflict_masks(const ContextGraph& graph, const SliceMasks& masks) {
  return combine_parts(graph.get_threads(),
                       std::vector{unite_path_masks(graph, masks, Direction::kUpstream),
                                   unite_path_masks(graph, masks, Direction::kDownstream)},
                       std::bit_or());
}

// Returns true if there was an overlap.
bool remove_overlapping_slices(const ConflictGraph& conflicts, SliceMasks overlaps,
                               SliceMasks& masks, SliceLoads& loads) {
  const Pattern ids = rank_contexts(overlaps, loads);
  for (const ContextId id : ids) {
    const SliceMask kept = overlaps[id] & masks[id];
    if (kept.is_empty()) continue;
    for (const ContextId other : conflicts[id]) {
      const SliceMask lost = masks[other] & kept;
      if (lost.is_empty()) continue;
      masks[other] ^= lost;
      loads.apply_change(other, SliceSet(lost), -1);
    }
  }
  return !ids.empty();
}

// Returns the slices of `free_mask` that `id` takes, starting with those that it already holds.
SliceMask take_gaining_slices(ContextId id, const SliceMask& free_mask, SliceLoads& loads) {
  SliceMask taken;
  const SliceMask& held = loads.get_held_mask(id);
  for (const SliceMask& mask : {free_mask & held, free_mask & ~held}) {
    for (int slice = mask.find_slice(0); slice < kSliceCount; slice = mask.find_slice(slice + 1)) {
      const SliceSet slices = make_single_slice(slice);
      if (!loads.is_free_of_cost(id, slices) &&
          loads.compute_gain(loads.get_state(), id, slices, 1) <= 0) {
        return taken;
      }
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

void repair_patterns(const ConflictGraph& conflicts, const SliceMask& cut_mask, SliceMasks& masks,
                     SliceLoads& loads) {
  const ContextGraph& graph = loads.get_objective().get_problem().graph;
  SliceMasks blocked = unite_conflict_masks(graph, masks);
  SliceMasks overlaps(masks.size());
  for (ContextId id = 0; id < masks.size(); ++id)
    overlaps[id] = masks[id] & blocked[id] & ~cut_mask;
  if (remove_overlapping_slices(conflicts, std::move(overlaps), masks, loads)) {
    blocked = unite_conflict_masks(graph, masks);
  }
  SliceMasks free_masks(masks.size());
  for (ContextId id = 0; id < masks.size(); ++id) {
    free_masks[id] = ~(blocked[id] | masks[id] | cut_mask);
  }
  for (const ContextId id : rank_contexts(free_masks, loads)) {
    const SliceMask taken = take_gaining_slices(id, free_masks[id], loads);
    if (taken.is_empty()) continue;
    masks[id] |= taken;
    for (const ContextId other : conflicts[id]) free_masks[other] &= ~taken;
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

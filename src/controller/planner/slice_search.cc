#include "controller/planner/slice_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <iterator>
#include <numeric>
#include <random>
#include <set>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/evaluation.h"
#include "controller/planner/path_coverage.h"
#include "controller/planner/slice_layout.h"

namespace flowstitch::controller {
namespace {

constexpr double kSliceWidth = 1.0 / kSliceCount;
constexpr size_t kWorkPerVisit = 1'000'000;
constexpr double kMinSweepGain = 1e-3;  // As a share of all flows.
constexpr int kMaxSweepCount = 16;
constexpr int kVisitsPerPathSearch = 32;
constexpr size_t kPathsPerSearch = 256;
// The worst path's weight is shared among the paths that are within about this much of it.
constexpr double kPathCoverageScale = 2 * kSliceWidth;
// Keeps a hash owned where that costs nothing: a table sheds only if it really fills.
constexpr float kMinOwnerWeight = 1e-9F;

class SliceSearch {
 public:
  SliceSearch(const ControlObjective& objective, const ConflictGraph& conflicts,
              const RangesByContext& start, uint32_t seed)
      : objective_(objective),
        problem_(objective.get_problem()),
        graph_(problem_.graph),
        conflicts_(conflicts),
        order_(compute_link_order(graph_, OrderScope::kRouted)),
        masks_(round_to_slices(std::span(start).first(conflicts.size()))),
        held_masks_(
            round_to_slices(std::span(objective.get_held_ranges()).first(conflicts.size()))),
        path_weights_(conflicts.size()),
        spare_loads_(graph_.get_router_count()),
        retained_counts_(graph_.get_router_count()),
        random_(seed) {
    for (ContextId id = masks_.size(); id < start.size(); ++id) {
      spare_loads_[graph_.get_router(id)].add_load(
          objective.compute_context_load(id, compute_hash_share(start[id]), 0), 1);
    }
  }

  const SliceMasks& run_sweeps(const DeadlineCheck& is_expired) {
    std::array<int, kSliceCount> slices{};
    std::iota(slices.begin(), slices.end(), 0);
    for (int sweep = 0; sweep < kMaxSweepCount; ++sweep) {
      std::ranges::shuffle(slices, random_);
      sweep_gain_ = 0;
      for (int index = 0; index < kSliceCount; ++index) {
        const bool has_time = !is_expired || !is_expired();
        if (!has_time && sweep > 0) return masks_;
        if (index % kVisitsPerPathSearch == 0) add_worst_paths();
        visit_slice(slices[index], has_time ? kWorkPerVisit : 0);
      }
      if (sweep_gain_ <= kMinSweepGain * objective_.get_flow_count()) break;
    }
    return masks_;
  }

 private:
  bool is_member(ContextId id) const { return (masks_[id] & slice_bit_) != 0; }
  double get_moved_width(ContextId id) const {
    return (held_masks_[id] & slice_bit_) != 0 ? 0 : kSliceWidth;
  }

  TableLoad compute_slice_load(ContextId id) const {
    TableLoad load = objective_.compute_context_load(id, kSliceWidth, get_moved_width(id));
    load.flow_counts.next += kSliceWidth * path_weights_[id];
    return load;
  }

  std::vector<double> compute_recorded_widths() const {
    std::vector<double> widths(masks_.size());
    for (ContextId id = 0; id < masks_.size(); ++id)
      widths[id] = std::popcount(masks_[id]) * kSliceWidth;
    const std::vector<double> loads = compute_router_loads(problem_, widths);
    return deduct_shedding(problem_, std::move(widths), loads);
  }

  void add_worst_paths() {
    for (CoveredPath& path : find_worst_paths(graph_, compute_recorded_widths(),
                                              problem_.options.min_coverage_cap, kPathsPerSearch)) {
      worst_paths_.insert(std::move(path.contexts));
    }
  }

  // The gradient of a soft minimum over worst_paths_. It acts as flows that need no table space.
  void update_path_weights() {
    const std::vector<double> widths = compute_recorded_widths();
    std::ranges::fill(path_weights_, 0);
    double weight_sum = std::exp(-problem_.options.min_coverage_cap / kPathCoverageScale);
    for (const ContextPath& path : worst_paths_) {
      double coverage = 0;
      for (const ContextId id : path) coverage += widths[id];
      const double weight = std::exp(-coverage / kPathCoverageScale);
      for (const ContextId id : path) path_weights_[id] += weight;
      weight_sum += weight;
    }
    const double scale =
        kWorstPathWeight / kNextEpochWeight * objective_.get_flow_count() / weight_sum;
    for (double& weight : path_weights_) weight *= scale;
  }

  void update_loads() {
    loads_ = spare_loads_;
    for (ContextId id = 0; id < masks_.size(); ++id) {
      if (masks_[id] == 0) continue;
      const double width = std::popcount(masks_[id]) * kSliceWidth;
      const double moved_width = std::popcount(masks_[id] & ~held_masks_[id]) * kSliceWidth;
      TableLoad& load = loads_[graph_.get_router(id)];
      load.add_load(objective_.compute_context_load(id, width, moved_width), 1);
      load.flow_counts.next += width * path_weights_[id];
    }
    for (RouterId router = 0; router < loads_.size(); ++router) {
      retained_counts_[router] = objective_.compute_retained_count(router, loads_[router]);
    }
  }

  // What each context gains by owning the slice, if nothing else changes. Negative if it may not.
  std::vector<float> compute_weights() const {
    std::vector<float> weights(masks_.size(), -1);
    for (ContextId id = 0; id < masks_.size(); ++id) {
      if (problem_.get_mode(id) != RouterMode::kActive) continue;
      const RouterId router = graph_.get_router(id);
      const double sign = is_member(id) ? -1 : 1;
      TableLoad load = loads_[router];
      load.add_load(compute_slice_load(id), sign);
      const double move_cost = objective_.compute_move_cost(id, get_moved_width(id));
      const double gain =
          objective_.compute_retained_count(router, load) - retained_counts_[router];
      weights[id] = static_cast<float>(sign * gain - move_cost);
      if (move_cost == 0) weights[id] = std::max(weights[id], kMinOwnerWeight);
    }
    for (ContextId id = 0; id < masks_.size(); ++id) {
      if (!is_member(id) || problem_.get_mode(id) != RouterMode::kFrozen) continue;
      for (const ContextId other : conflicts_[id]) weights[other] = -1;
    }
    return weights;
  }

  // Gives the slice to each of `ids` or takes it away, and returns the gain in the objective.
  double toggle_contexts(std::span<const ContextId> ids) {
    double gain = 0;
    for (const ContextId id : ids) {
      const double sign = is_member(id) ? -1 : 1;
      masks_[id] ^= slice_bit_;
      loads_[graph_.get_router(id)].add_load(compute_slice_load(id), sign);
      gain -= sign * objective_.compute_move_cost(id, get_moved_width(id));
    }
    for (const ContextId id : ids) {
      const RouterId router = graph_.get_router(id);
      const double retained_count = objective_.compute_retained_count(router, loads_[router]);
      gain += retained_count - std::exchange(retained_counts_[router], retained_count);
    }
    return gain;
  }

  bool try_toggles(std::span<const ContextId> ids) {
    const double gain = toggle_contexts(ids);
    if (gain <= 0) toggle_contexts(ids);
    sweep_gain_ += std::max(gain, 0.0);
    return gain > 0;
  }

  // Omits frozen routers, whose masks never change.
  Pattern list_owners(uint64_t slice_bit) const {
    Pattern owners;
    for (ContextId id = 0; id < masks_.size(); ++id) {
      if ((masks_[id] & slice_bit) != 0 && problem_.get_mode(id) != RouterMode::kFrozen)
        owners.push_back(id);
    }
    return owners;
  }

  Pattern list_toggles(const Pattern& pattern) const {
    Pattern toggles;
    std::ranges::set_symmetric_difference(list_owners(slice_bit_), pattern,
                                          std::back_inserter(toggles));
    return toggles;
  }

  Pattern find_heaviest_slice(std::span<const float> weights) const {
    std::array<float, kSliceCount> sums{};
    for (ContextId id = 0; id < masks_.size(); ++id) {
      if (weights[id] <= 0) continue;
      for (uint64_t mask = masks_[id] & repaired_slices_; mask != 0; mask &= mask - 1)
        sums[std::countr_zero(mask)] += weights[id];
    }
    const ptrdiff_t slice = std::ranges::max_element(sums) - sums.begin();
    return list_owners(uint64_t{1} << slice & repaired_slices_);
  }

  // Local moves cannot change a pattern across the whole network, as a replacement can.
  void try_replacement(Pattern pattern, std::span<const float> weights) {
    std::erase_if(pattern, [&](ContextId id) { return weights[id] <= 0; });
    if (sum_weights(pattern, weights) > sum_weights(list_owners(slice_bit_), weights)) {
      try_toggles(list_toggles(pattern));
    }
  }

  void visit_slice(int slice, size_t work_limit) {
    slice_bit_ = uint64_t{1} << slice;
    update_path_weights();
    update_loads();
    const std::vector<float> weights = compute_weights();
    Pattern owners = list_owners(slice_bit_);
    // Of two owners that a route change has put on one path, the one that gains less yields.
    std::ranges::sort(owners, std::greater{}, [&](ContextId id) { return weights[id]; });
    improve_pattern(conflicts_, weights, owners, work_limit, random_(),
                    {[&](const Pattern& start) { toggle_contexts(list_toggles(start)); },
                     [&](const Pattern& toggles) { return try_toggles(toggles); }});
    repaired_slices_ |= slice_bit_;
    if (work_limit == 0) return;
    try_replacement(find_heaviest_slice(weights), weights);
    try_replacement(find_cut_pattern(graph_, order_, weights), weights);
  }

  const ControlObjective& objective_;
  const PlanningProblem& problem_;
  const ContextGraph& graph_;
  const ConflictGraph& conflicts_;
  LinkOrder order_;
  // These three are indexed by routed ContextId.
  SliceMasks masks_;
  SliceMasks held_masks_;
  std::vector<double> path_weights_;
  // These three are indexed by RouterId.
  std::vector<TableLoad> spare_loads_;
  std::vector<TableLoad> loads_;
  std::vector<double> retained_counts_;
  std::set<ContextPath> worst_paths_;
  uint64_t slice_bit_ = 0;        // Of the slice under search.
  uint64_t repaired_slices_ = 0;  // The others may still have overlaps.
  double sweep_gain_ = 0;
  std::mt19937 random_;
};

}  // namespace

RangesByContext search_slices(const ControlObjective& objective, const ConflictGraph& conflicts,
                              const RangesByContext& start, uint32_t seed,
                              const DeadlineCheck& is_expired) {
  const PlanningProblem& problem = objective.get_problem();
  const ContextGraph& graph = problem.graph;
  SliceSearch search(objective, conflicts, start, seed);
  RangesByContext ranges = convert_to_ranges(graph, search.run_sweeps(is_expired));
  assign_spare_ranges(problem, ranges);
  const auto is_down = [&](VertexId vertex) {
    return vertex < graph.get_link_count() && !graph.get_links()[vertex].is_up;
  };
  // A link that is down keeps the ranges that were planned for it, ready for its return.
  for (ContextId id = graph.get_routed_count(); id < ranges.size(); ++id) {
    if (problem.get_mode(id) == RouterMode::kExcluded) continue;
    if (is_down(graph.get_arc(id).tail) || is_down(graph.get_arc(id).head)) ranges[id] = start[id];
  }
  return ranges;
}

}  // namespace flowstitch::controller

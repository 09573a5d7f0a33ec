#include "controller/planner/slice_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <iterator>
#include <numeric>
#include <random>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/cuts.h"
#include "controller/planner/overlap.h"
#include "controller/planner/path_coverage.h"
#include "controller/planner/slice_layout.h"

namespace flowstitch::controller {
namespace {

// Whole slices would be too coarse for the widths of the linear program. Adjacent parts of a slice
// that have the same owners are searched together.
constexpr int kPartCount = 4;
constexpr double kPartWidth = 1.0 / kSliceCount / kPartCount;
constexpr size_t kWorkPerPart = 250'000;
constexpr double kMinSweepGain = 1e-3;  // As a share of all flows.
constexpr int kMaxSweepCount = 16;
constexpr int kSlicesPerGradient = 2;
// The worst path's weight is shared among the paths that are within about this much of it.
constexpr double kPathCoverageScale = 0.025;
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
        path_weights_(conflicts.size()),
        widths_(conflicts.size()),
        pattern_widths_(conflicts.size()),
        loads_(graph_.get_router_count()),
        retained_counts_(graph_.get_router_count()),
        random_(seed) {
    const std::span routed_ranges = std::span(start).first(conflicts.size());
    const std::span held_ranges = std::span(objective.get_held_ranges()).first(conflicts.size());
    for (int index = 0; index < kPartCount; ++index) {
      Part& part = parts_[index] = {round_to_slices(routed_ranges, index, kPartCount),
                                    round_to_slices(held_ranges, index, kPartCount)};
      if (problem_.options.allow_overlap) part.cut_mask = find_cut_slices(graph_, part.masks).mask;
      add_part_loads(part);
    }
    for (ContextId id = conflicts.size(); id < start.size(); ++id) {
      loads_[graph_.get_router(id)].add_load(
          objective.compute_context_load(id, compute_hash_share(start[id]), 0), 1);
    }
  }

  void run_sweeps(const DeadlineCheck& is_expired, bool has_new_gaps) {
    needs_repair_ |= has_new_gaps;
    std::array<int, kSliceCount> slices{};
    std::iota(slices.begin(), slices.end(), 0);
    for (int sweep = 0; sweep < kMaxSweepCount; ++sweep) {
      std::ranges::shuffle(slices, random_);
      sweep_gain_ = 0;
      for (int index = 0; index < kSliceCount; index += kSlicesPerGradient) {
        const bool has_time = !is_expired || !is_expired();
        if (!has_time && (sweep > 0 || !needs_repair_)) return;
        const std::span group = std::span(slices).subspan(index, kSlicesPerGradient);
        update_path_weights(group);
        for (const int slice : group) visit_slice(slice, has_time);
      }
      if (sweep_gain_ <= kMinSweepGain * objective_.get_flow_count()) break;
    }
  }

  // The spare contexts get no range.
  RangesByContext build_ranges() const {
    constexpr uint64_t kPartSize = kHashSpaceSize / kSliceCount / kPartCount;
    RangesByContext ranges(graph_.get_context_count());
    for (ContextId id = 0; id < widths_.size(); ++id) {
      for (uint64_t index = 0; index < kHashSpaceSize / kPartSize; ++index) {
        if ((parts_[index % kPartCount].masks[id] >> index / kPartCount & 1) == 0) continue;
        append_range({index * kPartSize, (index + 1) * kPartSize}, ranges[id]);
      }
    }
    return ranges;
  }

 private:
  // The same part of all slices.
  struct Part {
    SliceMasks masks;
    SliceMasks held_masks;
    uint64_t cut_mask = 0;
  };

  bool is_member(ContextId id) const { return (visited_[0].masks[id] & slice_bit_) != 0; }
  bool is_cut() const { return (visited_[0].cut_mask & slice_bit_) != 0; }
  double get_visited_width() const { return static_cast<double>(visited_.size()) * kPartWidth; }
  double get_moved_width(ContextId id) const {
    return (visited_[0].held_masks[id] & slice_bit_) != 0 ? 0 : get_visited_width();
  }

  TableLoad compute_slice_load(ContextId id) const {
    TableLoad load = objective_.compute_context_load(id, get_visited_width(), get_moved_width(id));
    load.flow_counts.open += get_visited_width() * path_weights_[id];
    return load;
  }

  // Every cut covers all flows, so the flows of one of its contexts are no gain.
  double compute_fixed_cost(ContextId id) const {
    return objective_.compute_move_cost(id, get_moved_width(id)) +
           (is_cut() ? weigh_epochs(compute_slice_load(id).flow_counts) : 0);
  }

  void add_part_loads(const Part& part) {
    cut_width_ += std::popcount(part.cut_mask) * kPartWidth;
    const std::vector<uint64_t> downstream =
        unite_path_masks(graph_, part.masks, Direction::kDownstream);
    for (ContextId id = 0; id < widths_.size(); ++id) {
      const uint64_t mask = part.masks[id];
      const double width = std::popcount(mask) * kPartWidth;
      const double moved_width = std::popcount(mask & ~part.held_masks[id]) * kPartWidth;
      widths_[id] += width;
      pattern_widths_[id] += std::popcount(mask & ~part.cut_mask) * kPartWidth;
      loads_[graph_.get_router(id)].add_load(
          objective_.compute_context_load(id, width, moved_width), 1);
      needs_repair_ |= (mask & downstream[id] & ~part.cut_mask) != 0;
    }
  }

  // The gradient of the soft minimum without `slices`. It acts as flows that need no table space. A
  // pattern has at most one context per path, so its effect is linear in these weights.
  void update_path_weights(std::span<const int> slices) {
    if (problem_.options.min_coverage_cap == 0) return;
    uint64_t omitted_mask = 0;
    for (const int slice : slices) omitted_mask |= uint64_t{1} << slice;
    std::vector<double> widths = pattern_widths_;
    for (ContextId id = 0; id < widths.size(); ++id) {
      const RouterId router = graph_.get_router(id);
      const double retained_share = objective_.compute_retained_share(router, loads_[router]);
      widths[id] -= widths_[id] * (1 - retained_share);
      for (const Part& part : parts_) {
        widths[id] -= retained_share * kPartWidth *
                      std::popcount(part.masks[id] & omitted_mask & ~part.cut_mask);
      }
      if (objective_.is_exempt(id)) widths[id] = 1;
    }
    const std::vector<double> gradient = compute_soft_minimum_gradient(
        graph_, widths, problem_.options.min_coverage_cap - cut_width_, kPathCoverageScale);
    const double scale =
        objective_.get_forecast().worst_path_weight * std::max(objective_.get_flow_count(), 1.0);
    for (ContextId id = 0; id < widths.size(); ++id) {
      const double weight = scale * gradient[id];
      loads_[graph_.get_router(id)].flow_counts.open +=
          widths_[id] * (weight - std::exchange(path_weights_[id], weight));
    }
  }

  // What each context gains by owning the slice, if nothing else changes. Negative if it may not.
  std::vector<float> compute_weights() const {
    std::vector<float> weights(widths_.size(), -1);
    for (ContextId id = 0; id < widths_.size(); ++id) {
      if (problem_.get_mode(id) != RouterMode::kActive) continue;
      const RouterId router = graph_.get_router(id);
      const double sign = is_member(id) ? -1 : 1;
      TableLoad load = loads_[router];
      load.add_load(compute_slice_load(id), sign);
      const double move_cost = objective_.compute_move_cost(id, get_moved_width(id));
      const double gain =
          objective_.compute_retained_count(router, load) - retained_counts_[router];
      weights[id] = static_cast<float>(sign * gain - compute_fixed_cost(id));
      if (move_cost == 0 && !is_cut()) weights[id] = std::max(weights[id], kMinOwnerWeight);
    }
    for (ContextId id = 0; id < widths_.size(); ++id) {
      if (!is_member(id) || is_cut() || problem_.get_mode(id) != RouterMode::kFrozen) continue;
      for (const ContextId other : conflicts_[id]) {
        if (!is_member(other)) weights[other] = -1;
      }
    }
    return weights;
  }

  // Gives the slice to each of `ids` or takes it away, and returns the gain in the objective.
  double toggle_contexts(std::span<const ContextId> ids) {
    double gain = 0;
    for (const ContextId id : ids) {
      const double sign = is_member(id) ? -1 : 1;
      for (Part& part : visited_) part.masks[id] ^= slice_bit_;
      widths_[id] += sign * get_visited_width();
      if (!is_cut()) pattern_widths_[id] += sign * get_visited_width();
      loads_[graph_.get_router(id)].add_load(compute_slice_load(id), sign);
      gain -= sign * compute_fixed_cost(id);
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
  Pattern list_owners() const {
    Pattern owners;
    for (ContextId id = 0; id < widths_.size(); ++id) {
      if (is_member(id) && problem_.get_mode(id) != RouterMode::kFrozen) owners.push_back(id);
    }
    return owners;
  }

  Pattern list_toggles(const Pattern& pattern) const {
    Pattern toggles;
    std::ranges::set_symmetric_difference(list_owners(), pattern, std::back_inserter(toggles));
    return toggles;
  }

  // Local moves cannot change a pattern across the whole network, as a replacement can.
  void try_replacement(Pattern pattern, std::span<const float> weights) {
    std::erase_if(pattern, [&](ContextId id) { return weights[id] <= 0; });
    if (sum_weights(pattern, weights) > sum_weights(list_owners(), weights)) {
      try_toggles(list_toggles(pattern));
    }
  }

  void visit_slice(int slice, bool has_time) {
    slice_bit_ = uint64_t{1} << slice;
    for (RouterId router = 0; router < loads_.size(); ++router) {
      retained_counts_[router] = objective_.compute_retained_count(router, loads_[router]);
    }
    const auto has_same_bit = [&](uint64_t left, uint64_t right) {
      return ((left ^ right) & slice_bit_) == 0;
    };
    for (size_t begin = 0, end = 1; begin < kPartCount; begin = end++) {
      while (end < kPartCount &&
             std::ranges::equal(parts_[begin].masks, parts_[end].masks, has_same_bit)) {
        ++end;
      }
      visited_ = std::span(parts_).subspan(begin, end - begin);
      if (!is_cut()) {
        visit_pattern(has_time ? visited_.size() * kWorkPerPart : 0);
        if (has_time && problem_.options.allow_overlap) try_conversion_to_cut();
      } else if (has_time) {
        visit_cut();
      }
    }
  }

  Pattern find_best_cut() const {
    std::vector<double> costs;
    for (const float weight : compute_weights())
      costs.push_back(std::max(-weight, kMinOwnerWeight));
    return find_cheapest_cut(problem_, costs);
  }

  void visit_cut() {
    if (const Pattern cut = find_best_cut(); !cut.empty()) try_toggles(list_toggles(cut));
  }

  // Switches a slice without owners between pattern and cut, and returns the gain in the objective.
  double toggle_cut_bit() {
    const double width = is_cut() ? -get_visited_width() : get_visited_width();
    for (Part& part : visited_) part.cut_mask ^= slice_bit_;
    cut_width_ += width;
    double flow_count = objective_.get_remaining_flow_count();
    for (ContextId id = 0; id < path_weights_.size(); ++id) {
      if (graph_.get_context(id).previous == kNoRouter) flow_count += path_weights_[id];
    }
    return width * flow_count;
  }

  // A pattern keeps its gaps however much room the tables have. A cut closes them with duplicates.
  void try_conversion_to_cut() {
    for (ContextId id = 0; id < widths_.size(); ++id) {
      if (is_member(id) && problem_.get_mode(id) == RouterMode::kFrozen) return;
    }
    const Pattern pattern = list_owners();
    double gain = toggle_contexts(pattern);
    gain += toggle_cut_bit();
    const Pattern cut = find_best_cut();
    gain += toggle_contexts(cut);
    if (gain > 0 && !cut.empty()) {
      sweep_gain_ += gain;
      return;
    }
    toggle_contexts(cut);
    toggle_cut_bit();
    toggle_contexts(pattern);
  }

  void visit_pattern(size_t work_limit) {
    const std::vector<float> weights = compute_weights();
    Pattern owners = list_owners();
    // Of two owners that a route change has put on one path, the one that gains less yields.
    std::ranges::sort(owners, std::greater{}, [&](ContextId id) { return weights[id]; });
    improve_pattern(conflicts_, weights, owners, work_limit, random_(),
                    {[&](const Pattern& start) { toggle_contexts(list_toggles(start)); },
                     [&](const Pattern& toggles) { return try_toggles(toggles); }});
    if (work_limit == 0) return;
    try_replacement(find_cut_pattern(graph_, order_, weights), weights);
  }

  const ControlObjective& objective_;
  const PlanningProblem& problem_;
  const ContextGraph& graph_;
  const ConflictGraph& conflicts_;
  LinkOrder order_;
  std::array<Part, kPartCount> parts_;
  // These three are indexed by routed ContextId.
  std::vector<double> path_weights_;
  std::vector<double> widths_;
  std::vector<double> pattern_widths_;  // Without the cuts.
  // These two are indexed by RouterId.
  std::vector<TableLoad> loads_;
  std::vector<double> retained_counts_;
  double cut_width_ = 0;
  bool needs_repair_ = false;  // Some pattern of the start has an overlap.
  uint64_t slice_bit_ = 0;     // Of the slice under search.
  std::span<Part> visited_;    // Its parts under search.
  double sweep_gain_ = 0;
  std::mt19937 random_;
};

}  // namespace

RangesByContext search_slices(const ControlObjective& objective, const ConflictGraph& conflicts,
                              const RangesByContext& start, uint32_t seed,
                              const DeadlineCheck& is_expired) {
  const PlanningProblem& problem = objective.get_problem();
  const ContextGraph& graph = problem.graph;
  RangesByContext ranges = start;
  clear_excluded_ranges(problem, ranges);
  restore_frozen_ranges(problem, ranges);
  SliceSearch search(objective, conflicts, ranges, seed);
  search.run_sweeps(is_expired, /*has_new_gaps=*/ranges != start);
  ranges = search.build_ranges();
  assign_spare_ranges(problem, ranges);
  if (problem.options.allow_overlap) return ranges;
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

#include "controller/planner/slice_loads.h"

#include <algorithm>
#include <cmath>

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {
namespace {

constexpr double kSliceWidth = 1.0 / kSliceCount;
// Limits how far a path weight grows between two updates, as a power of e.
constexpr double kMaxPathWeightExponent = 10;
// A soft minimum neglects a few paths that are costly to cover in favor of many cheap ones, by
// about three times its scale. With a smaller scale the search oscillates, unless the weights are
// averaged over time. With prices, the path weights therefore mix both kinds.
constexpr double kSharpWeightShare = 0.5;
constexpr double kSharpScaleFactor = 0.25;
constexpr double kMinPathScale = 1.0 / 600;  // With less, exp(-1 / scale) would underflow.
constexpr double kSharpStepFactor = 1.3;
constexpr double kMinSharpStep = 0.15;  // Smaller steps are combined, which saves passes.

}  // namespace

SliceLoads::SliceLoads(const ControlObjective& objective, const RangesByContext& ranges,
                       std::span<const SliceMask> masks, const SliceMask& cut_mask,
                       BudgetPrices* prices)
    : objective_(objective),
      graph_(objective.get_problem().graph),
      prices_(prices),
      state_{std::vector<State::Table>(graph_.get_router_count()),
             std::vector<int16_t>(masks.size())},
      cut_count_(cut_mask.count_slices()),
      owned_counts_(masks.size()),
      pattern_counts_(masks.size()),
      uncounted_widths_(masks.size()),
      path_values_(graph_.get_router_count()),
      path_weights_(masks.size()),
      decay_integrals_(2 * kSliceCount + 1) {
  visit_routers(graph_, [&](RouterId router) {
    TableLoad load;
    const auto [first_id, end_id] = graph_.get_routed_interval(router);
    for (ContextId id = first_id; id < end_id; ++id) {
      const SliceSet owned(masks[id]);
      owned_counts_[id] = static_cast<int16_t>(owned.count);
      pattern_counts_[id] = static_cast<int16_t>((masks[id] & ~cut_mask).count_slices());
      uncounted_widths_[id] = objective.compute_uncounted_width(id, masks[id] & ~cut_mask);
      load.add_load(objective.compute_context_load(id, owned.count * kSliceWidth,
                                                   compute_moved_width(id, owned),
                                                   objective.count_unheld_flows(id, masks[id])),
                    1);
    }
    const auto [first_spare_id, end_spare_id] = graph_.get_spare_interval(router);
    for (ContextId id = first_spare_id; id < end_spare_id; ++id) {
      if (objective.get_cost_model().contexts[id].remaining_counts.next == 0) continue;
      load.add_load(objective.compute_context_load(id, compute_hash_share(ranges[id]), 0), 1);
    }
    state_.tables[router].load = load;
  });
  update_multipliers(0);
}

double SliceLoads::compute_moved_width(ContextId id, const SliceSet& slices) const {
  const SliceMask moved = slices.mask & ~get_held_mask(id);
  if (moved.is_empty()) return 0;
  return kSliceWidth * (moved == slices.mask ? slices.count : moved.count_slices());
}

double SliceLoads::compute_table_value(RouterId router, const TableLoad& load) const {
  if (prices_ == nullptr) return objective_.compute_retained_count(router, load);
  return weigh_epochs(load.flow_counts) - prices_->compute_cost(router, load.record_counts.next);
}

void SliceLoads::update_multipliers(double step) {
  pending_step_ += step;
  for (size_t router = 0; router < state_.tables.size(); ++router) {
    State::Table& table = state_.tables[router];
    if (prices_ != nullptr) prices_->update_price(router, table.load.record_counts.next, step);
    table.value = compute_table_value(router, table.load);
  }
}

// A path weight acts as flows that need no table space. That of a context falls exponentially with
// the slices that it gains, which is exact as long as the other contexts of its paths do not
// change.
void SliceLoads::update_path_weights(double path_scale) {
  const double cap = objective_.get_problem().options.min_coverage_cap;
  if (cap == 0) return;
  std::vector<double> widths(path_weights_.size());
  visit_routers(graph_, [&](RouterId router) {
    const auto [first_id, end_id] = graph_.get_routed_interval(router);
    const double shed_share = prices_ != nullptr ? 0
                                                 : 1 - objective_.compute_retained_share(
                                                           router, state_.tables[router].load);
    for (ContextId id = first_id; id < end_id; ++id) {
      widths[id] = objective_.is_exempt(id)
                       ? 1
                       : kSliceWidth * (pattern_counts_[id] - shed_share * owned_counts_[id]) -
                             uncounted_widths_[id];
    }
  });
  const double remaining_cap = cap - cut_count_ * kSliceWidth;
  path_weights_ = compute_soft_minimum_gradient(graph_, widths, remaining_cap, path_scale);
  if (const double step = std::min(kSharpStepFactor * pending_step_, 1.0); step >= kMinSharpStep) {
    const std::vector<double> weights = compute_soft_minimum_gradient(
        graph_, widths, remaining_cap, std::max(kSharpScaleFactor * path_scale, kMinPathScale));
    if (sharp_weights_.empty()) sharp_weights_ = path_weights_;
    visit_indexes(graph_.get_threads(), weights.size(), [&](size_t id) {
      sharp_weights_[id] += step * (weights[id] - sharp_weights_[id]);
    });
    pending_step_ = 0;
  }
  std::ranges::fill(state_.count_changes, 0);
  const double scale =
      objective_.get_forecast().worst_path_weight * std::max(objective_.get_flow_count(), 1.0);
  visit_routers(graph_, [&](RouterId router) {
    const auto [first_id, end_id] = graph_.get_routed_interval(router);
    double path_value = 0;
    for (ContextId id = first_id; id < end_id; ++id) {
      if (!sharp_weights_.empty()) {
        path_weights_[id] += kSharpWeightShare * (sharp_weights_[id] - path_weights_[id]);
      }
      path_weights_[id] *= scale;
      path_value += path_weights_[id] * kSliceWidth * owned_counts_[id];
    }
    State::Table& table = state_.tables[router];
    table.load.flow_counts.open += path_value - std::exchange(path_values_[router], path_value);
    table.value = compute_table_value(router, table.load);
  });
  for (int count = -kSliceCount; count <= kSliceCount; ++count) {
    const double exponent = -count * kSliceWidth / path_scale;
    const double limited = std::min(exponent, kMaxPathWeightExponent);
    decay_integrals_[count + kSliceCount] =
        -path_scale * std::exp(limited) * (1 + exponent - limited);
  }
}

SliceLoads::Change SliceLoads::compute_change(const State& state, ContextId id,
                                              const SliceSet& slices, int sign) const {
  const double width = sign * slices.count * kSliceWidth;
  const double moved_width = sign * compute_moved_width(id, slices);
  const double unheld_count = sign * objective_.count_unheld_flows(id, slices.mask);
  Change change{objective_.compute_context_load(id, width, moved_width, unheld_count),
                objective_.compute_move_cost(id, moved_width)};
  if (slices.is_cut) {
    // Every cut covers all flows, so the flows of one of its contexts are no gain.
    change.load.flow_counts.open += width * path_weights_[id];
    change.cost += weigh_epochs(change.load.flow_counts) + kUnheldFlowCost * unheld_count;
    return change;
  }
  const int index = state.count_changes[id] + kSliceCount;
  const double counted_share = 1 - objective_.compute_uncounted_width(id, slices.mask) *
                                       kSliceCount / std::max(slices.count, 1);
  change.load.flow_counts.open +=
      counted_share * path_weights_[id] *
      (decay_integrals_[index + sign * slices.count] - decay_integrals_[index]);
  return change;
}

double SliceLoads::compute_gain(const State& state, ContextId id, const SliceSet& slices,
                                int sign) const {
  const RouterId router = graph_.get_router(id);
  Change change = compute_change(state, id, slices, sign);
  change.load.add_load(state.tables[router].load, 1);
  return compute_table_value(router, change.load) - state.tables[router].value - change.cost;
}

double SliceLoads::compute_lost_value(ContextId id, const SliceSet& slices) const {
  return -weigh_epochs(compute_change(state_, id, slices, -1).load.flow_counts);
}

double SliceLoads::apply_change(ContextId id, const SliceSet& slices, int sign) {
  const RouterId router = graph_.get_router(id);
  State::Table& table = state_.tables[router];
  const Change change = compute_change(state_, id, slices, sign);
  const int count = sign * slices.count;
  path_values_[router] +=
      change.load.flow_counts.open -
      objective_
          .compute_context_load(id, count * kSliceWidth, 0,
                                sign * objective_.count_unheld_flows(id, slices.mask))
          .flow_counts.open;
  owned_counts_[id] = static_cast<int16_t>(owned_counts_[id] + count);
  if (!slices.is_cut) {
    uncounted_widths_[id] += sign * objective_.compute_uncounted_width(id, slices.mask);
    pattern_counts_[id] = static_cast<int16_t>(pattern_counts_[id] + count);
    state_.count_changes[id] = static_cast<int16_t>(state_.count_changes[id] + count);
  }
  table.load.add_load(change.load, 1);
  const double former_value = std::exchange(table.value, compute_table_value(router, table.load));
  return table.value - former_value - change.cost;
}

double SliceLoads::relabel_slices(std::span<const ContextId> owners, const SliceSet& slices) {
  const int count = slices.is_cut ? slices.count : -slices.count;
  cut_count_ += count;
  double value = objective_.get_remaining_flow_count();
  for (ContextId id = 0; id < path_weights_.size(); ++id) {
    if (graph_.get_context(id).previous == kNoRouter) value += path_weights_[id];
  }
  for (const ContextId id : owners) {
    value -= get_context_value(id);
    pattern_counts_[id] = static_cast<int16_t>(pattern_counts_[id] - count);
  }
  return count * kSliceWidth * value;
}

bool SliceLoads::is_free_of_cost(ContextId id, const SliceSet& slices) const {
  if (slices.is_cut) return false;
  if (prices_ != nullptr) return objective_.get_problem().flow_counts[id] == 0;
  return objective_.compute_move_cost(id, compute_moved_width(id, slices)) == 0;
}

double SliceLoads::get_context_value(ContextId id) const {
  return weigh_epochs(objective_.compute_context_load(id, 1, 0).flow_counts) + path_weights_[id];
}

}  // namespace flowstitch::controller

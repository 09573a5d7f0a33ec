// The figure that the controller minimizes: the objective of `plan`, which is the shortfall of the
// worst path and the missing flows, under a forecast and with the cost of moves.
#pragma once

#include <vector>

#include "controller/planner/indexed_ranges.h"
#include "controller/planner/path_sample.h"
#include "controller/planner/router_cost.h"

namespace flowstitch::controller {

struct PlanAssessment {
  double cost = 0;             // The objective, as a share of one epoch's flows.
  double worst_path_cost = 0;  // The part of `cost` that is not missing flows or moves.
  // For a whole epoch at the present rates. Here, both coverage figures deduct shedding.
  PlanEvaluation evaluation;
  bool has_overflow = false;  // Some table is forecast to exceed its budget in either epoch.
  bool has_gap = false;       // Some route or walk, planned or not, has no owner for some hash.
  bool needs_repair = false;  // The ranges overlap where the options and router modes forbid it.
  double moved_share = 0;     // The flows in hashes that their context does not record yet.

  double get_flow_cost() const { return cost - worst_path_cost; }
  bool is_lossless() const { return !has_overflow && evaluation.min_coverage >= kFullCoverage; }
};

// What a plan adds to one table after the deactivation.
struct TableLoad {
  EpochCounts record_counts;  // By the measured loads, duplicates included.
  EpochCounts flow_counts;    // The flows that only these records hold, by the traffic matrix.

  void add_load(const TableLoad& other, double factor) {
    record_counts += other.record_counts * factor;
    flow_counts += other.flow_counts * factor;
  }
};

class ControlObjective {
 public:
  // `held` is the union of the active versions, and `model_counts` has the traffic matrix's
  // flows on each routed context. All arguments must outlive this object.
  ControlObjective(const PlanningProblem& problem, const Forecast& forecast,
                   const IndexedRanges& held, std::span<const double> model_counts,
                   const PathSample& paths);

  // `is_overlapping` is the result of has_overlap() for `ranges`.
  PlanAssessment assess_ranges(const IndexedRanges& ranges, bool is_overlapping) const;

  // `moved_width` is the part of `width` that the context does not hold yet.
  // `unheld_count` is a result of count_unheld_flows.
  TableLoad compute_context_load(ContextId id, double width, double moved_width,
                                 double unheld_count = 0) const;
  // The flows of the open epoch in `mask` that the context would not get, even as their owner.
  double count_unheld_flows(ContextId id, const SliceMask& mask) const {
    if (costs_.holdings.empty()) return 0;
    const ContextHolding& holding = costs_.holdings[id];
    return holding.past_count * holding.compute_unheld_width(mask, held_.get_masks()[id]);
  }
  // The part of `mask`, as a share of the hash space, that raises no path's bound in the open
  // epoch, because the context has not held it from the start.
  double compute_uncounted_width(ContextId id, const SliceMask& mask) const {
    if (costs_.holdings.empty()) return 0;
    const SliceMask unheld = mask & ~costs_.holdings[id].held_mask;
    return unheld.is_empty() ? 0 : static_cast<double>(unheld.count_slices()) / kSliceCount;
  }
  // The expected number of flows that the router keeps, weighted by epoch.
  double compute_retained_count(RouterId router, const TableLoad& load) const;
  // The share of its records that the router keeps in the open epoch.
  double compute_retained_share(RouterId router, const TableLoad& load) const;
  // True for a context that no plan can cover: the whole path is one excluded router.
  bool is_exempt(ContextId id) const;
  double compute_move_cost(ContextId id, double moved_width) const {
    return costs_.extra_record_cost * moved_width * costs_.contexts[id].get_extra_record_count();
  }

  const PlanningProblem& get_problem() const { return problem_; }
  const Forecast& get_forecast() const { return forecast_; }
  const CostModel& get_cost_model() const { return costs_; }
  // By context, the slices of the active versions.
  const SliceMasks& get_active_masks() const { return held_.get_masks(); }
  double get_flow_count() const { return flow_count_; }
  // The flows that appear after the deactivation, weighted by epoch.
  double get_remaining_flow_count() const { return flow_count_ * weigh_epochs(remaining_shares_); }

 private:
  // By routed context. Without overlap, both kinds of width are equal.
  struct Widths {
    std::span<const double> owned;
    std::vector<double> additive;
    double gap_share = 0;  // The flows that no context of their planned path owns.
  };

  // The sums over the contexts of one router.
  struct RouterTerms {
    TableLoad load;
    double cost = 0;  // Of its moves, in flows.
    double moved_count = 0;
  };

  Widths measure_widths(const IndexedRanges& ranges, bool is_overlapping) const;
  std::vector<double> sum_steady_loads(const IndexedRanges& ranges) const;
  RouterTerms sum_router_terms(RouterId router, const IndexedRanges& ranges) const;
  // Sets the coverage of `evaluation` from its router_loads. Returns the open epoch's minimum.
  double evaluate_coverage(const Widths& widths, std::span<const double> open_counts,
                           const SliceMasks& masks, PlanEvaluation& evaluation) const;
  double deduct_shedding(const Widths& widths, ContextId id, double offered_count) const;

  const PlanningProblem& problem_;
  const Forecast& forecast_;
  std::span<const double> model_counts_;
  const PathSample& paths_;
  CostModel costs_;
  const IndexedRanges& held_;
  double flow_count_ = 0;         // In one epoch, by the traffic matrix.
  double unplanned_flow_share_;   // Discarded, on a detour or rerouted.
  EpochCounts remaining_shares_;  // The part of flow_count_ that appears after the deactivation.
};

}  // namespace flowstitch::controller

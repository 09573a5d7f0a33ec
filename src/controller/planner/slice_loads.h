// The objective as a function of which context owns which of the kSliceCount equal slices. Between
// two updates of the path weights, it is a sum of one term per router, so a change is cheap to
// evaluate and slices can be searched in parallel.
#pragma once

#include <vector>

#include "controller/planner/budget_prices.h"
#include "controller/planner/control_objective.h"

namespace flowstitch::controller {

// Some slices, which are all patterns or all cuts.
struct SliceSet {
  explicit SliceSet(const SliceMask& slices, bool are_cuts = false)
      : mask(slices), count(slices.count_slices()), is_cut(are_cuts) {}

  SliceMask mask;
  int count;
  bool is_cut;
};

// Not thread-safe. All gains are in flows.
class SliceLoads {
 public:
  // What a gain depends on, besides the constants and the path weights.
  struct State {
    struct Table {
      TableLoad load;
      double value = 0;
    };

    std::vector<Table> tables;  // By router.
    // By routed context, the slices of patterns that it has gained since update_path_weights.
    std::vector<int16_t> count_changes;
  };

  // `ranges` includes the spare contexts. With `prices`, which it updates, a router pays for its
  // records. Without, it sheds those above its budget. Both other arguments must outlive this
  // object.
  SliceLoads(const ControlObjective& objective, const RangesByContext& ranges,
             std::span<const SliceMask> masks, const SliceMask& cut_mask, BudgetPrices* prices);

  // Linearizes the soft minimum over all paths, whose weight is shared among the paths within about
  // `path_scale` of the worst one.
  void update_path_weights(double path_scale);
  // Raises the prices of overloaded routers, and the weights of the paths that stay among the
  // worst. A `step` of about 1 is the largest that is stable. It must be 0 without prices.
  void update_multipliers(double step);

  // The gain if `id` alone took `slices` (`sign` 1) or gave them up (`sign` -1) in `state`.
  double compute_gain(const State& state, ContextId id, const SliceSet& slices, int sign) const;
  // The flows and path weights that `id` would lose with `slices`, whatever its table saves.
  double compute_lost_value(ContextId id, const SliceSet& slices) const;
  // Makes the change of compute_gain and returns its gain.
  double apply_change(ContextId id, const SliceSet& slices, int sign);
  // Counts `slices`, which `owners` own, as cuts or as patterns from now on, and returns the gain.
  double relabel_slices(std::span<const ContextId> owners, const SliceSet& slices);

  // True if `id` should own `slices` even without a gain: a table sheds only if it really fills.
  bool is_free_of_cost(ContextId id, const SliceSet& slices) const;
  // What one whole hash space is worth to `id`, without any cost.
  double get_context_value(ContextId id) const;
  const SliceMask& get_held_mask(ContextId id) const { return objective_.get_active_masks()[id]; }
  const State& get_state() const { return state_; }
  const ControlObjective& get_objective() const { return objective_; }

 private:
  struct Change {
    TableLoad load;
    double cost = 0;
  };

  Change compute_change(const State& state, ContextId id, const SliceSet& slices, int sign) const;
  double compute_table_value(RouterId router, const TableLoad& load) const;
  double compute_moved_width(ContextId id, const SliceSet& slices) const;

  const ControlObjective& objective_;
  const ContextGraph& graph_;
  BudgetPrices* prices_;
  State state_;
  int cut_count_;
  std::vector<int16_t> owned_counts_;     // By routed context.
  std::vector<int16_t> pattern_counts_;   // The same without the cuts.
  std::vector<double> uncounted_widths_;  // By routed context, of its patterns.
  std::vector<double> path_values_;    // By router, the part of its flow count from path weights.
  std::vector<double> sharp_weights_;  // A moving average; empty before its first step.
  double pending_step_ = 0;            // Of that average.
  std::vector<double> path_weights_;   // By routed context.
  // By slice count, from -kSliceCount: the integral of a path weight's decay up to that count.
  std::vector<double> decay_integrals_;
};

}  // namespace flowstitch::controller

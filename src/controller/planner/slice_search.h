// Lowers the objective by local search on the patterns of several slices in parallel. Each step
// moves only the contexts that it needs, so it can relieve one site and leave the rest alone.
#pragma once

#include <vector>

#include "controller/planner/route_cache.h"
#include "controller/planner/slice_worker.h"

namespace flowstitch::controller {

struct SweepOptions {
  int max_run_length = 1;      // Of the adjacent slices that get the same pattern.
  double path_scale = 0;       // See SliceLoads::update_path_weights.
  size_t work_limit = 0;       // Of the local search on one pattern.
  double multiplier_step = 0;  // Of the whole sweep. See SliceLoads::update_multipliers.
};

// Its result depends on the timing of threads, so a search without a deadline uses only one.
class SliceSearch {
 public:
  // Rounds `start` to equal slices, and removes its overlaps. With allow_overlap, cuts stay cuts.
  // For `prices`, see SliceLoads. All arguments but `start` must outlive this object.
  SliceSearch(const ControlObjective& objective, RouteCache& routes, const RangesByContext& start,
              uint32_t seed, BudgetPrices* prices = nullptr);

  // Before the first sweep, these two fill all gaps, or only those that `start` did not have.
  void fill_all_gaps();
  void fill_new_gaps(const RangesByContext& start);

  // Does the work that precedes the first sweep. Returns false if no sweep is possible.
  bool prepare_sweeps();
  // Visits each slice once, unless it expires. Returns the gain, as a share of all flows.
  double run_sweep(const SweepOptions& options, const DeadlineCheck& is_expired);

  // These two leave the spare contexts without ranges.
  RangesByContext build_ranges() const;
  RangesByContext build_ranges_within_budgets(double path_scale) const;

 private:
  void start_workers(const ConflictGraph& conflicts);
  void split_runs(int max_length);
  SliceMasks compute_masks() const;
  SliceMask compute_cut_mask() const;
  RangesByContext convert_to_ranges(const SliceMasks& masks) const;

  const PlanningProblem& problem_;
  RouteCache& routes_;
  SliceMasks masks_;  // Of the start. Only those of frozen routers stay current.
  SliceMask start_cut_mask_;
  SliceLoads loads_;
  SharedSearchState shared_;
  std::mt19937 random_;
  std::vector<std::unique_ptr<SliceWorker>> workers_;
};

// Improves `start` for the control objective until the gains are small. The time limit is that of
// the sweeps, because their preparation alone can take as long. Returns nothing once
// `is_preempted` holds, which may be empty.
RangesByContext search_slices(const ControlObjective& objective, RouteCache& routes,
                              const RangesByContext& start, uint32_t seed,
                              const StageTimer& start_stage, const DeadlineCheck& is_preempted);

// Changes only what removes the overlaps of `start` and fills the resulting gaps.
RangesByContext repair_slices(const ControlObjective& objective, RouteCache& routes,
                              const RangesByContext& start);

}  // namespace flowstitch::controller

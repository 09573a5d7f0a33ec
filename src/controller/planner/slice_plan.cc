#include "controller/planner/slice_plan.h"

#include <bit>
#include <cmath>

#include "controller/planner/evaluation.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/slice_search.h"

namespace flowstitch::controller {
namespace {

// See journal/first-order-planner.md for how results depend on these.
constexpr int kFirstRunLength = 16;
constexpr int kFirstSweepCount = 7;
constexpr double kSweepCountFactor = 0.7;  // From one run length to the next.
// Narrow runs cannot make up for missing sweeps over wide ones, so these may take most of the time.
constexpr int kMinSweepCount = 2;
constexpr double kMaxCoarseTimeShare = 0.9;
constexpr double kStageShareFactor = 0.7;
// The scale of the soft minimum, in widths of a run. It falls with each sweep over single slices.
constexpr double kCoarsePathScale = 3;
constexpr double kFirstPathScale = 1.5;
constexpr double kLastPathScale = 0.6;
constexpr double kPathScaleFactor = 0.75;
constexpr double kStiffnessPerRun = 0.1;  // Times the number of runs.
constexpr double kMultiplierStep = 1.2;
constexpr size_t kWorkPerRun = 500'000;
// The search ends once this many sweeps together raise the score by less than kMinScoreGain.
constexpr size_t kStallSweepCount = 3;
constexpr double kMinScoreGain = 5e-4;

// Gives each run of `length` slices the owners of its middle slice.
RangesByContext coarsen_ranges(const ContextGraph& graph, const RangesByContext& ranges,
                               int length) {
  const SliceGroup slices = SliceGroup::make_equal_slices();
  const SliceMasks masks =
      round_to_slices(std::span(ranges).first(graph.get_routed_count()), graph.get_threads());
  RangesByContext coarse(ranges.size());
  visit_indexes(graph.get_threads(), masks.size(), [&](size_t id) {
    SliceMask mask;
    for (int begin = 0; begin < kSliceCount; begin += length) {
      if (masks[id].has_slice(begin + length / 2)) {
        mask |= SliceMask::make_interval(begin, begin + length);
      }
    }
    slices.append_ranges(mask, coarse[id]);
  });
  return coarse;
}

Forecast make_search_forecast(const PlanningProblem& problem) {
  Forecast forecast = make_steady_forecast(problem.input);
  forecast.extra_record_cost = 0;
  return forecast;
}

}  // namespace

SlicePlan solve_slices(const PlanningProblem& problem, const SolveClock& clock, RouteCache& routes,
                       const RangesByContext& start, bool is_start_refined) {
  const Forecast forecast = make_search_forecast(problem);
  const PathSample no_paths;
  const IndexedRanges no_ranges(problem.graph, RangesByContext(problem.graph.get_context_count()));
  const ControlObjective objective(problem, forecast, no_ranges, problem.flow_counts, no_paths);
  BudgetPrices prices(problem);
  int length = is_start_refined ? 1 : kFirstRunLength;
  prices.set_stiffness(kStiffnessPerRun * kSliceCount / length);
  SliceSearch search(objective, routes, coarsen_ranges(problem.graph, start, length), 1, &prices);
  search.fill_all_gaps();
  const auto run_sweep = [&](double path_scale, const DeadlineCheck& is_expired) {
    prices.set_stiffness(kStiffnessPerRun * kSliceCount / length);
    search.run_sweep({length, path_scale * length / kSliceCount, kWorkPerRun, kMultiplierStep},
                     is_expired);
  };

  SlicePlan best;
  std::vector<double> best_scores;
  const auto keep_better = [&] {
    RangesByContext ranges = search.build_ranges_within_budgets(kFirstPathScale / kSliceCount);
    const double score = compute_plan_score(
        evaluate_ranges(problem, ranges, /*is_disjoint=*/!problem.options.allow_overlap),
        problem.options);
    if (best_scores.empty() || score > best_scores.back()) best.ranges = std::move(ranges);
    best_scores.push_back(best_scores.empty() ? score : std::max(score, best_scores.back()));
  };
  if (is_start_refined) keep_better();
  const DeadlineCheck is_last_stage_due = clock.start_stage(kMaxCoarseTimeShare).get_deadline();
  for (double sweep_count = kFirstSweepCount; length > 1; length /= 2) {
    // Each of the remaining run lengths gets a little more time than the one before.
    const DeadlineCheck is_expired =
        clock.start_stage(kStageShareFactor / std::bit_width(unsigned(length))).get_deadline();
    for (int sweep = 0; sweep < std::lround(sweep_count); ++sweep) {
      run_sweep(kCoarsePathScale, sweep < kMinSweepCount ? is_last_stage_due : is_expired);
    }
    sweep_count *= kSweepCountFactor;
  }
  double path_scale = kFirstPathScale;
  do {
    run_sweep(path_scale, clock.get_deadline());
    path_scale = std::max(kPathScaleFactor * path_scale, kLastPathScale);
    keep_better();
  } while (!clock.is_expired() &&
           (best_scores.size() <= kStallSweepCount ||
            best_scores.back() > best_scores.rbegin()[kStallSweepCount] + kMinScoreGain));
  for (size_t router = 0; router < problem.input.routers.size(); ++router) {
    best.budget_values.push_back(prices.get_budget_value(router));
  }
  return best;
}

}  // namespace flowstitch::controller

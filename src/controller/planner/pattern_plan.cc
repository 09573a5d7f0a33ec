#include "controller/planner/pattern_plan.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "controller/planner/cuts.h"
#include "controller/planner/master_problem.h"
#include "controller/planner/objective.h"
#include "controller/planner/overlap.h"
#include "controller/planner/task_pool.h"

namespace flowstitch::controller {
namespace {

constexpr int kInitialSliceStep = 8;
// A level plan can have thousands of slices, which are too similar to be worth a column each.
constexpr size_t kMaxStartGroupCount = 4;
constexpr double kMinReducedCost = 1e-6;
// Positive, so that patterns also cover the paths without traffic.
constexpr float kIdleContextWeight = 1e-12F;

constexpr int kMaxRowRoundCount = 4;
constexpr size_t kMaxRoundCount = 3000;
constexpr double kMaxMinCoverageLoss = 0.005;

constexpr double kMinFirstStageGain = 5e-4;
constexpr double kMinSecondStageGain = 1e-5;

// The small second weights make each stage find patterns that also serve the other.
constexpr MasterObjective kMinCoverageObjective{.min_coverage_weight = 1,
                                                .total_coverage_weight = 0.05};
constexpr MasterObjective kTotalCoverageObjective{.min_coverage_weight = 0.02,
                                                  .total_coverage_weight = 1};
constexpr double kHeadroomWeight = 0.01;
constexpr size_t kSearchesPerRound = 4;
constexpr size_t kWorkPerSearch = 1'000'000;
constexpr float kPriceSmoothing = 0.85F;  // The weight of earlier rounds' duals.
constexpr size_t kStallRoundCount = 25;

struct PricingTask {
  std::shared_ptr<const Pattern> start;  // Null to start from the best cut.
  uint32_t seed = 0;
  Pattern result;
};

class ColumnGeneration {
 public:
  ColumnGeneration(const PlanningProblem& problem, const ConflictGraph& conflicts)
      : problem_(problem),
        conflicts_(conflicts),
        order_(compute_link_order(problem.graph, OrderScope::kRouted)),
        master_(problem) {}

  // Adds the usable part of `contexts`, with and without its gaps filled.
  void add_initial_pattern(Pattern contexts) {
    std::vector<float> weights(problem_.flow_counts.begin(), problem_.flow_counts.end());
    restrict_weights(weights);
    const Pattern filled = improve_pattern(conflicts_, weights, contexts, 0, 1);
    std::erase_if(contexts, [&](ContextId id) { return !std::ranges::binary_search(filled, id); });
    if (contexts.size() < filled.size()) master_.add_pattern(std::move(contexts));
    master_.add_pattern(filled);
  }

  // Adds each slice that differs from the preceding one. For a result of the slice search, it also
  // adds every kInitialSliceStep-th with its gaps filled.
  void add_initial_slices(const SliceMasks& masks, bool is_search_result) {
    const SliceMask cut_mask =
        problem_.options.allow_overlap ? find_cut_slices(problem_.graph, masks).mask : SliceMask();
    Pattern previous;
    for (int slice = 0; slice < kSliceCount && !problem_.is_expired(); ++slice) {
      Pattern owners;
      for (ContextId id = 0; id < problem_.graph.get_routed_count(); ++id) {
        if (masks[id].has_slice(slice)) owners.push_back(id);
      }
      if (owners.empty()) continue;
      if (is_search_result && slice % kInitialSliceStep == 0) add_initial_pattern(owners);
      if (std::exchange(previous, owners) == owners) continue;
      // With overlap, the search can trim a cut, which leaves neither a cut nor a pattern.
      if (cut_mask.has_slice(slice) || (is_search_result && !problem_.options.allow_overlap)) {
        master_.add_pattern(std::move(owners), cut_mask.has_slice(slice));
      } else {
        add_former_pattern(owners);
      }
    }
  }

  // Adds patterns until stall_round_count rounds together gain less than `min_gain`. Returns false
  // if there is no solution yet.
  bool optimize_objective(const MasterObjective& objective, double min_gain,
                          const DeadlineCheck& is_stage_expired = {}) {
    master_.set_objective(objective);
    if (best_) best_->value = -std::numeric_limits<double>::infinity();
    smoothed_weights_.clear();
    std::vector<double> values;
    while (const std::optional<MasterSolution> solution = solve_master(min_gain)) {
      values.push_back(best_->value);
      const bool is_settled = best_->value + min_gain >= solution->relaxed_value;
      const bool has_stalled =
          values.size() > kStallRoundCount &&
          values.back() - values[values.size() - 1 - kStallRoundCount] < min_gain;
      if (problem_.is_expired() || (has_stalled && is_settled) || values.size() == kMaxRoundCount)
        break;

      if (is_stage_expired && is_stage_expired()) break;
      if (!generate_patterns(*solution, kPriceSmoothing)) generate_patterns(*solution, 0);
    }
    return best_.has_value();
  }

  double get_min_coverage() const { return best_->min_coverage; }

  PatternPlan build_plan() const {
    return {lay_out_slices(problem_, best_->slices), master_.get_prices().budget_prices};
  }

 private:
  // Only removes conflicts: the gaps of an optimal pattern are what keeps it within the budgets.
  void add_former_pattern(Pattern owners) {
    std::vector<float> weights(problem_.flow_counts.size(), -1);
    for (const ContextId id : owners) weights[id] = static_cast<float>(problem_.flow_counts[id]);
    restrict_weights(weights);
    std::ranges::stable_sort(owners, std::greater{}, [&](ContextId id) { return weights[id]; });
    master_.add_pattern(improve_pattern(conflicts_, weights, owners, 0, 1));
  }

  bool generate_cut(double smoothing) {
    const Prices& prices = master_.get_prices();
    if (smoothed_prices_.empty()) smoothed_prices_ = prices.record_prices;
    for (ContextId id = 0; id < smoothed_prices_.size(); ++id) {
      smoothed_prices_[id] =
          std::lerp(prices.record_prices[id] + kIdleContextWeight, smoothed_prices_[id], smoothing);
    }
    Pattern cut = find_cheapest_cut(problem_, smoothed_prices_);
    double weight = prices.cut_value;
    for (const ContextId id : cut) weight -= prices.record_prices[id];
    if (cut.empty() || weight < prices.hash_space_price + kMinReducedCost) return false;
    master_.add_pattern(std::move(cut), /*is_cut=*/true);
    return true;
  }

  // Solves again while new path rows are worth more than `max_gap`, a few times at most.
  std::optional<MasterSolution> solve_master(double max_gap) {
    std::optional<MasterSolution> solution;
    for (int round = 0; round < kMaxRowRoundCount; ++round) {
      solution = master_.solve();
      if (!solution) break;
      if (!best_ || solution->value > best_->value) best_ = solution;
      if (solution->value + max_gap >= solution->relaxed_value || problem_.is_expired()) break;
    }
    return solution;
  }

  // Gives a negative weight to the contexts that the search may not select.
  void restrict_weights(std::vector<float>& weights) const {
    for (ContextId id = 0; id < weights.size(); ++id) {
      weights[id] = problem_.can_gain_ranges(id) ? weights[id] + kIdleContextWeight : -1;
    }
  }

  void smooth_prices(float smoothing) {
    const std::vector<float>& weights = master_.get_prices().context_weights;
    if (smoothed_weights_.empty()) smoothed_weights_ = weights;
    for (ContextId id = 0; id < weights.size(); ++id) {
      smoothed_weights_[id] = smoothing * smoothed_weights_[id] + (1 - smoothing) * weights[id];
    }
  }

  std::vector<PricingTask> list_tasks(const MasterSolution& solution) {
    std::vector<PricingTask> tasks;
    const auto add_task = [&](std::shared_ptr<const Pattern> start) {
      tasks.push_back({std::move(start), static_cast<uint32_t>(random_())});
    };
    add_task(nullptr);
    if (solution.slices.empty()) return tasks;
    std::vector<double> widths;
    for (const Slice& slice : solution.slices) widths.push_back(slice.width);
    std::discrete_distribution<size_t> distribution(widths.begin(), widths.end());
    while (tasks.size() < std::min(kSearchesPerRound, solution.slices.size() + 1)) {
      const Slice& slice = solution.slices[distribution(random_)];
      add_task(slice.pattern);
    }
    return tasks;
  }

  // Leaves task.result empty unless the pattern improves the LP.
  void run_task(PricingTask& task) const {
    std::vector<float> weights = smoothed_weights_;
    restrict_weights(weights);
    task.result = improve_pattern(
        conflicts_, weights,
        task.start ? *task.start : find_cut_pattern(problem_.graph, order_, weights),
        kWorkPerSearch, task.seed);
    const Prices& prices = master_.get_prices();
    const double weight = sum_weights(task.result, prices.context_weights);
    if (weight < prices.hash_space_price + kMinReducedCost) task.result.clear();
  }

  bool generate_patterns(const MasterSolution& solution, float smoothing) {
    smooth_prices(smoothing);
    std::vector<PricingTask> tasks = list_tasks(solution);
    const ThreadOptions threads{static_cast<size_t>(std::max(problem_.options.thread_count, 1))};
    run_pooled_tasks(tasks.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      if (!problem_.is_expired()) run_task(tasks[index]);
    });
    std::erase_if(tasks, [](const PricingTask& task) { return task.result.empty(); });
    for (PricingTask& task : tasks) master_.add_pattern(std::move(task.result));
    const bool has_new_cut = problem_.options.allow_overlap && generate_cut(smoothing);
    return has_new_cut || !tasks.empty();
  }

  const PlanningProblem& problem_;
  const ConflictGraph& conflicts_;
  LinkOrder order_;
  MasterProblem master_;
  std::vector<float> smoothed_weights_;
  std::vector<double> smoothed_prices_;
  std::optional<MasterSolution> best_;
  std::mt19937 random_;
};

}  // namespace

std::optional<PatternPlan> solve_patterns(const PlanningProblem& problem, const SolveClock& clock,
                                          const ConflictGraph& conflicts, const SliceMasks& start) {
  ColumnGeneration generation(problem, conflicts);
  generation.add_initial_slices(start, /*is_search_result=*/true);
  RangesByContext former = problem.current_ranges;
  former.resize(problem.graph.get_routed_count());
  clear_excluded_ranges(problem, former);
  if (const auto groups = SliceGroup::list_groups(former, problem.graph.get_threads());
      groups.size() <= kMaxStartGroupCount) {
    for (const SliceGroup& group : groups) {
      generation.add_initial_slices(group.compute_masks(former, problem.graph.get_threads()),
                                    /*is_search_result=*/false);
    }
  }
  if (problem.is_expired()) return std::nullopt;
  if (!generation.optimize_objective(kMinCoverageObjective, kMinFirstStageGain,
                                     clock.start_stage(0.5).get_deadline())) {
    return std::nullopt;
  }
  const double min_coverage = generation.get_min_coverage();
  MasterObjective objective = kTotalCoverageObjective;
  const bool is_capped = min_coverage >= kFullCoverage * problem.options.min_coverage_cap;
  objective.min_coverage_floor = min_coverage - (is_capped ? 0 : kMaxMinCoverageLoss);
  objective.headroom_weight = min_coverage >= kFullCoverage ? kHeadroomWeight : 0;
  if (!problem.is_expired()) generation.optimize_objective(objective, kMinSecondStageGain);
  return generation.build_plan();
}

}  // namespace flowstitch::controller

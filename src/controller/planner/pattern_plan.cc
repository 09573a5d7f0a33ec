#include "controller/planner/pattern_plan.h"

#include <algorithm>
#include <random>

#include "common/base/parallel.h"
#include "controller/planner/master_problem.h"
#include "controller/planner/objective.h"

namespace flowstitch::controller {
namespace {

constexpr int kInitialCutCount = 32;

constexpr double kMinReducedCost = 1e-6;
// Positive, so that patterns also cover the paths without traffic.
constexpr float kIdleContextWeight = 1e-12F;

constexpr int kMaxRowRoundCount = 4;
constexpr size_t kMaxRoundCount = 3000;
constexpr double kMaxMinCoverageLoss = 0.005;

constexpr double kMinFirstStageGain = 5e-4;
constexpr double kMinSecondStageGain = 1e-5;
constexpr double kMinResolveGain = 5e-4;

// The small second weights make each stage find patterns that also serve the other.
constexpr MasterObjective kMinCoverageObjective{.min_coverage_weight = 1,
                                                .total_coverage_weight = 0.05};
constexpr MasterObjective kTotalCoverageObjective{.min_coverage_weight = 0.02,
                                                  .total_coverage_weight = 1};
constexpr double kHeadroomWeight = 0.01;
// A re-solve has one stage: a strict first stage would move any number of hashes for a tiny gain.
constexpr MasterObjective kSteadyObjective{.min_coverage_weight = 6, .moved_flow_cost = 0.2};
constexpr MasterObjective kTransientObjective{.min_coverage_weight = 0.2, .moved_flow_cost = 0.01};
constexpr double kNextEpochWeight = 0.5;

struct SearchEffort {
  size_t search_count;    // Per round.
  size_t work_limit;      // Per search.
  float price_smoothing;  // The weight of earlier rounds' duals.
  size_t stall_round_count;
};

constexpr SearchEffort kColdEffort{4, 1'000'000, 0.85F, 25};
// Each block needs its own patterns, so a re-solve makes many short searches.
constexpr SearchEffort kResolveEffort{32, 100'000, 0.5F, 6};

struct PricingTask {
  size_t block = 0;
  std::shared_ptr<const Pattern> start;  // Null to start from the best cut.
  uint32_t seed = 0;
  Pattern result;
};

class ColumnGeneration {
 public:
  ColumnGeneration(const PlanningProblem& problem, const ConflictGraph& conflicts,
                   std::vector<Block> blocks, bool is_resolve)
      : problem_(problem),
        conflicts_(conflicts),
        blocks_(std::move(blocks)),
        is_resolve_(is_resolve),
        effort_(is_resolve ? kResolveEffort : kColdEffort),
        order_(compute_link_order(problem.graph, OrderScope::kRouted)),
        master_(problem, blocks_, is_resolve) {}

  // Removes the conflicts of `contexts`, and adds the result with and without its gaps filled.
  void add_initial_pattern(size_t block, Pattern contexts) {
    std::vector<float> weights(problem_.flow_counts.begin(), problem_.flow_counts.end());
    restrict_weights(block, weights);
    // The busier of two contexts yields: after a reroute it is the one that overloads its router.
    std::ranges::stable_sort(contexts, {}, [&](ContextId id) { return weights[id]; });
    const Pattern filled = improve_pattern(conflicts_, weights, contexts, 0, 1);
    std::erase_if(contexts, [&](ContextId id) { return !std::ranges::binary_search(filled, id); });
    if (contexts.size() < filled.size()) add_pattern(block, std::move(contexts));
    add_pattern(block, filled);
  }

  // Adds patterns until stall_round_count rounds together gain less than `min_gain`. Returns false
  // if there is no solution yet.
  bool optimize_objective(const MasterObjective& objective, double min_gain,
                          const DeadlineCheck& is_stage_expired = {}) {
    master_.set_objective(objective);
    if (best_) best_->value = -std::numeric_limits<double>::infinity();
    smoothed_prices_ = {};
    std::vector<double> values;
    while (const std::optional<MasterSolution> solution = solve_master(min_gain)) {
      values.push_back(best_->value);
      const bool is_settled = best_->value + min_gain >= solution->relaxed_value;
      const bool has_stalled =
          values.size() > effort_.stall_round_count &&
          values.back() - values[values.size() - 1 - effort_.stall_round_count] < min_gain;
      if (problem_.is_expired() || (has_stalled && is_settled) || values.size() == kMaxRoundCount)
        break;

      if (is_stage_expired && is_stage_expired()) break;
      if (!generate_patterns(*solution, effort_.price_smoothing)) generate_patterns(*solution, 0);
    }
    return best_.has_value();
  }

  double get_min_coverage() const { return best_->min_coverage; }

  PatternPlan build_plan() const {
    return {lay_out_slices(problem_, blocks_, best_->slices), master_.get_prices().budget_prices};
  }

 private:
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

  bool is_frozen(ContextId id) const { return problem_.get_mode(id) == RouterMode::kFrozen; }

  // Gives a negative weight to the contexts that the search may not select in `block`.
  void restrict_weights(size_t block, std::vector<float>& weights) const {
    for (ContextId id = 0; id < weights.size(); ++id) {
      const RouterCapacity& capacity = problem_.input.routers[problem_.graph.get_router(id)];
      const bool is_usable = capacity.mode == RouterMode::kActive && capacity.record_budget >= 1;
      weights[id] = is_usable ? weights[id] + kIdleContextWeight : -1;
    }
    for (const ContextId id : blocks_[block].current_owners) {
      if (!is_frozen(id)) continue;
      for (const ContextId other : conflicts_[id]) weights[other] = -1;
    }
  }

  void add_frozen_owners(size_t block, Pattern& pattern) const {
    std::ranges::copy_if(blocks_[block].current_owners, std::back_inserter(pattern),
                         [&](ContextId id) { return is_frozen(id); });
  }

  void add_pattern(size_t block, Pattern pattern) {
    add_frozen_owners(block, pattern);
    master_.add_pattern(block, std::move(pattern));
  }

  std::vector<float> compute_block_weights(size_t block, const Prices& prices) const {
    std::vector<float> weights = prices.context_weights;
    if (!is_resolve_) return weights;
    for (ContextId id = 0; id < weights.size(); ++id) weights[id] -= prices.move_costs[id];
    for (const ContextId id : blocks_[block].current_owners) {
      weights[id] = prices.context_weights[id];
    }
    return weights;
  }

  void smooth_prices(float smoothing) {
    const Prices& prices = master_.get_prices();
    if (smoothed_prices_.context_weights.empty()) smoothed_prices_ = prices;
    for (const auto member : {&Prices::context_weights, &Prices::move_costs}) {
      std::ranges::transform(smoothed_prices_.*member, prices.*member,
                             (smoothed_prices_.*member).begin(), [&](float average, float latest) {
                               return smoothing * average + (1 - smoothing) * latest;
                             });
    }
  }

  std::vector<PricingTask> list_tasks(const MasterSolution& solution) {
    std::vector<PricingTask> tasks;
    const auto add_task = [&](size_t block, std::shared_ptr<const Pattern> start) {
      tasks.push_back({block, std::move(start), static_cast<uint32_t>(random_())});
    };
    add_task(random_() % blocks_.size(), nullptr);
    if (solution.slices.empty()) return tasks;
    std::vector<double> widths;
    for (const Slice& slice : solution.slices) widths.push_back(slice.width);
    std::discrete_distribution<size_t> distribution(widths.begin(), widths.end());
    while (tasks.size() < std::min(effort_.search_count, solution.slices.size() + 1)) {
      const Slice& slice = solution.slices[distribution(random_)];
      add_task(slice.block, slice.pattern);
    }
    return tasks;
  }

  // Leaves task.result empty unless the pattern improves the LP.
  void run_task(PricingTask& task) const {
    std::vector<float> weights = compute_block_weights(task.block, smoothed_prices_);
    restrict_weights(task.block, weights);
    task.result = improve_pattern(
        conflicts_, weights,
        task.start ? *task.start : find_cut_pattern(problem_.graph, order_, weights),
        effort_.work_limit, task.seed);
    add_frozen_owners(task.block, task.result);
    const Prices& prices = master_.get_prices();
    const double weight = sum_weights(task.result, compute_block_weights(task.block, prices));
    if (weight < prices.block_prices[task.block] + kMinReducedCost) task.result.clear();
  }

  bool generate_patterns(const MasterSolution& solution, float smoothing) {
    smooth_prices(smoothing);
    std::vector<PricingTask> tasks = list_tasks(solution);
    const ThreadOptions threads{static_cast<size_t>(std::max(problem_.options.thread_count, 1))};
    run_tasks(tasks.size(), threads, [&](size_t index, size_t /*thread_index*/) {
      if (!problem_.is_expired()) run_task(tasks[index]);
    });
    std::erase_if(tasks, [](const PricingTask& task) { return task.result.empty(); });
    for (PricingTask& task : tasks) master_.add_pattern(task.block, std::move(task.result));
    return !tasks.empty();
  }

  const PlanningProblem& problem_;
  const ConflictGraph& conflicts_;
  std::vector<Block> blocks_;
  bool is_resolve_;
  SearchEffort effort_;
  LinkOrder order_;
  MasterProblem master_;
  Prices smoothed_prices_;
  std::optional<MasterSolution> best_;
  std::mt19937 random_;
};

}  // namespace

std::optional<PatternPlan> solve_patterns(const PlanningProblem& problem,
                                          const ConflictGraph& conflicts,
                                          const VertexLevels& levels) {
  ColumnGeneration generation(problem, conflicts, {Block{{0, kHashSpaceSize}}}, false);
  for (Level level = 0; level < kMaxLevel; level += kMaxLevel / kInitialCutCount) {
    Pattern cut;
    for (ContextId id = 0; id < problem.graph.get_routed_count(); ++id) {
      const ContextArc arc = problem.graph.get_arc(id);
      if (levels[arc.tail] <= level && level < levels[arc.head]) cut.push_back(id);
    }
    if (problem.is_expired()) return std::nullopt;
    generation.add_initial_pattern(0, std::move(cut));
  }
  if (!generation.optimize_objective(kMinCoverageObjective, kMinFirstStageGain,
                                     problem.half_time_check)) {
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

std::optional<PatternPlan> resolve_patterns(const PlanningProblem& problem,
                                            const ConflictGraph& conflicts) {
  const std::vector<Block> blocks = list_current_blocks(problem);
  ColumnGeneration generation(problem, conflicts, blocks, true);
  for (size_t block = 0; block < blocks.size(); ++block) {
    generation.add_initial_pattern(block, blocks[block].current_owners);
  }
  MasterObjective objective = problem.is_load_transient() ? kTransientObjective : kSteadyObjective;
  objective.total_coverage_weight = problem.input.remaining_epoch_share + kNextEpochWeight;
  if (!generation.optimize_objective(objective, kMinResolveGain)) return std::nullopt;
  return generation.build_plan();
}

}  // namespace flowstitch::controller

// Assigns hash ranges to contexts for known, steady traffic. See docs/planner.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "common/topology/topology.h"

namespace flowstitch::controller {

// Ascending by Context::pack(), so the contexts of one router are adjacent. Contexts that own
// nothing are absent. It includes contexts that no current route uses, for rerouted traffic.
using RangeAssignment = std::vector<ContextRanges>;

struct ContextLoad {
  Context context;
  double flow_count = 0;  // Distinct flows in a whole epoch at the present rate, recorded or not.
};

enum class RouterMode : uint8_t {
  kActive,
  kFrozen,    // Unreachable: keeps its ranges, and no other router gains them.
  kExcluded,  // Drained or fenced: forwards traffic and owns nothing.
};

struct RouterCapacity {
  double record_budget = 0;  // Per epoch. Subtract any margin for estimation error first.
  RouterMode mode = RouterMode::kActive;
};

struct PlanInput {
  Topology topology;                    // Includes the links that are down.
  std::vector<RouterId> edge_routers;   // All paths between them are planned. Empty means all.
  std::vector<ContextLoad> loads;       // In any order. Contexts that no route uses are ignored.
  std::vector<RouterCapacity> routers;  // Indexed by RouterId.
  // Optional: the demands behind `loads`. Only the analysis of link failures needs them.
  std::vector<Demand> demands;
};

struct PlannerOptions {
  // Above this minimum path coverage, only total coverage counts. It gains up to 1.6 points of
  // total coverage. Off (1), because quiet paths then drop to the cap; lower it where billing
  // matters more than searches. See journal/planner-options.md.
  double min_coverage_cap = 1;
  // Closes gaps by recording some flows at two routers. Off, because one version then yields
  // duplicate raw records, which merge removes; turn it on where a plan has gaps and only merged
  // flows are used. See journal/planner-options.md.
  bool allow_overlap = false;
  int thread_count = 1;  // Does not affect the result of a solve without a deadline.
};

// An assignment's expected result under one PlanInput. Coverage does not deduct shedding.
struct PlanEvaluation {
  double min_coverage = 0;           // Of the worst path. A lower bound if has_overlap.
  double total_coverage = 0;         // Share of all flows. A lower bound if has_overlap.
  bool has_overlap = false;          // Two contexts of one path own the same hash.
  std::vector<double> router_loads;  // Expected records in a whole epoch, indexed by RouterId.
  double peak_utilization = 0;       // Greatest load / record_budget.
};

// No plan for an input exceeds either figure. No plan need reach both.
struct CoverageBound {
  double min_coverage = 1;
  double total_coverage = 1;
};

// A router whose budget limits coverage.
struct LimitingRouter {
  RouterId router = 0;
  double weight = 0;  // Its share of the gain from raising all budgets by the same percentage.
};

struct Plan {
  RangeAssignment assignment;
  PlanEvaluation evaluation;
  std::vector<LimitingRouter> limiting_routers;  // By descending weight; empty at full coverage.
  std::vector<double> full_coverage_budgets;     // See Planner::compute_full_coverage_budgets.
  bool is_converged = true;  // False if the deadline ended the search; another solve may improve.
};

// Returns true once the planner must return its best plan so far. Called from all solver threads.
using DeadlineCheck = std::function<bool()>;

// Returns a check that expires after `share` of the time limit of one solve, counted from this
// call.
using SolveTimer = std::function<DeadlineCheck(double share)>;

// Starts the time limit of one stage of a solve. Its result may be empty.
using StageTimer = std::function<DeadlineCheck()>;

class RouteCache;

// Caches routes and solver state between calls. It reads no clock: without a DeadlineCheck, equal
// sequences of calls give equal results. Not thread-safe. Throws InputError on an invalid input.
class Planner {
 public:
  explicit Planner(const PlannerOptions& options = {});

  // A planner for another objective. Like any copy, it shares this one's cache.
  Planner make_variant(double min_coverage_cap, bool allow_overlap) const;
  const PlannerOptions& get_options() const { return options_; }

  // Maximizes minimum path coverage, then total coverage, then surge headroom, within the budgets.
  // The search continues from `start`, a plan for a similar input, unless that is a level plan.
  // Frozen routers keep their ranges of `start`.
  Plan solve(const PlanInput& input, const SolveTimer& start_timer = {},
             const RangeAssignment& start = {});

  // More time gives lower bounds. The bound of the total needs PlanInput::demands.
  CoverageBound compute_upper_bound(const PlanInput& input, const SolveTimer& start_timer = {});

  // Costs a small part of a solve.
  PlanEvaluation evaluate(const PlanInput& input, const RangeAssignment& assignment);

  // Returns budgets, indexed by RouterId, that are at least those of `input`, suffice for full
  // coverage, and add few records in total. Excluded routers stay excluded where a path allows.
  std::vector<double> compute_full_coverage_budgets(const PlanInput& input,
                                                    const DeadlineCheck& is_expired = {});

  // Routes `demands` over the links of `topology` that are up. Ascending by Context::pack().
  std::vector<ContextLoad> compute_context_loads(const Topology& topology,
                                                 std::span<const Demand> demands);

 private:
  PlannerOptions options_;
  std::shared_ptr<RouteCache> routes_;
};

// Of two plans for one input, the one with the higher score is better.
double compute_plan_score(const PlanEvaluation& evaluation, const PlannerOptions& options);

// Equal demands between all pairs of `edge_routers`, which total kAssumedUtilization of the
// budgets.
std::vector<Demand> make_uniform_demands(std::span<const RouterCapacity> routers,
                                         std::span<const RouterId> edge_routers);

// The routers that `demands` name, ascending.
std::vector<RouterId> list_edge_routers(std::span<const Demand> demands);

}  // namespace flowstitch::controller

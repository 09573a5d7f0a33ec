// Plans for a running cluster: it starts from the ranges in force and minimizes ControlObjective.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "controller/planner/control_objective.h"
#include "controller/planner/route_cache.h"

namespace flowstitch::controller {

struct ControlInput {
  PlanInput network;  // With the topology of the last OnlinePlanner::set_topology call.
  Forecast forecast;
  const RangeAssignment& current;
  const RangeAssignment& held;      // The union of the active versions.
  bool is_overload_recent = false;  // The plan in force lost nothing less than an epoch ago.
  const RangeAssignment* target = nullptr;  // A result of Planner::solve for recent loads.
  bool tries_level_plans = false;           // Even under a pattern plan and without a target.
  DeadlineCheck is_preempted;  // Once it holds, improve_plan may return no plan. May be empty.
};

struct AssessedPlan {
  RangeAssignment assignment;
  PlanAssessment assessment;
};

struct PlanImprovement {
  AssessedPlan plan;
  PlanAssessment current;        // Of ControlInput::current, by the same traffic matrix.
  bool is_converged = true;      // False if a further search from this result may gain more.
  bool restores_levels = false;  // True if a lossless level plan would replace a pattern plan.
};

// It reads no clock, and it is not thread-safe. Throws InputError on an invalid input.
class OnlinePlanner {
 public:
  OnlinePlanner(const PlannerOptions& options, size_t router_count,
                std::vector<RouterId> edge_routers, std::span<const Demand> prior_demands);

  // Must precede all other calls.
  void set_topology(const Topology& topology);
  void fit_traffic(std::span<const ContextLoad> loads);
  // Does the work of the next search or repair that depends only on the routes.
  void prepare_search(const DeadlineCheck& is_preempted) { routes_.get_conflicts(is_preempted); }
  // The traffic matrix on the present routes, ascending by Context::pack().
  std::vector<ContextLoad> list_model_loads() const;

  // A level plan that covers every walk, for traffic of which nothing is known.
  RangeAssignment plan_unknown_traffic(PlanInput network);
  // The input for Planner::solve. Its budgets leave room for the flows outside the planned routes,
  // and for random arrivals.
  PlanInput make_steady_input(const ControlInput& input) const;
  PlanAssessment assess_current_plan(const ControlInput& input);
  // The result obeys the router modes, and needs no repair. It may therefore cost more than the
  // current plan.
  PlanImprovement improve_plan(const ControlInput& input, const StageTimer& start_stage);
  // Like improve_plan, but it changes only what removes the overlaps and fills the resulting gaps.
  AssessedPlan remove_overlaps(const ControlInput& input);

  // Fast if `assignment` is similar to the current ranges of the last call, and makes the next call
  // fast if it has `assignment` as those. Any call invalidates the result.
  const IndexedRanges& index_plan(const RangeAssignment& assignment);

  std::shared_ptr<const ContextGraph> share_graph() const { return routes_.share_latest_graph(); }
  const ContextGraph& get_graph() const { return routes_.get_latest_graph(); }
  const PlannerOptions& get_options() const { return options_; }

 private:
  class PlanSelection;

  void update_model();
  PlanningProblem make_problem(const ControlInput& input);
  PlanAssessment assess_current_ranges(const ControlObjective& objective) const;

  PlannerOptions options_;
  std::vector<RouterId> edge_routers_;
  RouteCache routes_;
  TrafficMatrix matrix_;
  std::vector<double> model_counts_;
  PathSample paths_;
  IndexedRanges current_;  // Both are those of the last call.
  IndexedRanges held_;
  uint32_t solve_count_ = 0;
};

}  // namespace flowstitch::controller

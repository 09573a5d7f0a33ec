// Decides whether the measured load needs a new assignment, and computes it. Runs off the event
// loop.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/versions/version.h"
#include "controller/estimation/table_forecast.h"
#include "controller/node/plan_policy.h"

namespace flowstitch::controller {

struct LoadSample {
  RouterId router = 0;
  uint64_t incarnation = 0;
  pb::RouterLoad load;
};

// The links as the feed last reported them.
struct Routes {
  Topology topology;
  pb::TopologyUpdate update;  // Empty for the deployment's initial topology.
};

using RoutesPointer = std::shared_ptr<const Routes>;

struct PlanRequest {
  int64_t now_us = 0;
  int64_t delivery_us = 0;        // How long an assignment takes to reach nearly all routers.
  VersionPointer oldest;          // The oldest unreleased version, if any.
  VersionPointer current;         // The version to start from, if any.
  VersionPointer fallback;        // A recent version for the same links, as after a flap, if any.
  std::vector<RouterMode> modes;  // Indexed by RouterId.
  bool needs_version = false;     // Otherwise a plan is returned only if it is clearly better.
  bool may_keep_ranges = false;   // The ranges of `current` agree with `modes`.
};

struct PlanResult {
  std::optional<pb::RangeTables> tables;  // Absent if the current version should stay.
  std::string compressed_tables;
  bool changes_ranges = false;
  bool answers_overload = false;
  double moved_share = 0;
  PlanEvaluation evaluation;  // Of the new assignment, or else of the current one.
  std::vector<LimitingRouter> limiting_routers;
  std::vector<double> needed_budgets;  // For full coverage, indexed by RouterId; may be empty.
};

// Returns a check that expires `duration_us` after this call.
using DeadlineFactory = std::function<DeadlineCheck(int64_t duration_us)>;

class Replanner {
 public:
  // Without `start_deadline`, every solve runs to convergence and results are deterministic.
  Replanner(const ControllerConfig& config, DeadlineFactory start_deadline);

  // Followers call this too, so that their estimates are current when they take over.
  void add_observations(const RoutesPointer& routes, std::span<const LoadSample> samples);

  // Needs an earlier call of add_observations().
  PlanResult update_plan(const PlanRequest& request);

 private:
  void change_routes(const RoutesPointer& routes);
  const RangeAssignment& get_assignment(const VersionPointer& version);
  PlanInput make_input(const PlanRequest& request) const;
  PlanQuality forecast_quality(const PlanRequest& request, const RangeAssignment& assignment,
                               const PlanEvaluation& evaluation, int64_t release_us,
                               PlanInput& input);
  bool detect_steady_epoch(const PlanRequest& request, const PlanInput& input);
  PlanResult review_plan(const PlanRequest& request, PlanInput input);
  void improve_plan(const PlanRequest& request, PlanInput input, const PlanQuality& quality,
                    bool is_forced, PlanResult& result);
  void diagnose_budgets(int64_t now_us, const PlanInput& input, PlanResult& result);
  DeadlineCheck start_deadline(int64_t duration_us) const;

  const ControllerConfig& config_;
  DeadlineFactory start_deadline_;
  Planner planner_;
  LoadEstimator estimator_;
  std::vector<Demand> prior_demands_;
  RoutesPointer routes_;
  std::vector<TableState> tables_;  // Indexed by RouterId.
  std::vector<TrafficEstimate> traffic_;
  std::map<VersionPointer, RangeAssignment> assignments_;  // Of the last request.

  int64_t last_solve_us_ = 0;
  PlanQuality last_solved_quality_;  // The best since the last solve.
  Epoch compared_epoch_ = 0;
  std::vector<double> compared_flow_counts_;  // Through each router, late in compared_epoch_.
  int64_t last_diagnosis_us_ = 0;
  std::vector<LimitingRouter> limiting_routers_;
  std::vector<double> needed_budgets_;
};

}  // namespace flowstitch::controller

// Decides whether the measured load needs a new assignment, and computes it. Runs off the event
// loop.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "controller/node/background_solver.h"
#include "controller/node/fence_planner.h"
#include "controller/node/held_ranges.h"
#include "controller/node/solve_schedule.h"
#include "controller/node/solve_trigger.h"
#include "controller/node/version_cause.h"
#include "controller/planner/former_paths.h"
#include "controller/planner/online_planner.h"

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
  // The preceding routes that no request has had, in their order. Empty if they were too many.
  std::vector<std::shared_ptr<const Routes>> skipped_routes;
};

using RoutesPointer = std::shared_ptr<const Routes>;

struct PlanRequest {
  int64_t now_us = 0;
  uint64_t term = 0;
  int64_t delivery_us = 0;  // How long an assignment takes to reach nearly all routers.
  std::vector<VersionPointer> versions;  // The active ones, ascending.
  VersionPointer current;                // The version to start from, if any.
  std::vector<RouterMode> modes;         // Indexed by RouterId.
  bool needs_version = false;    // Otherwise a plan is returned only if it pays for a version.
  bool may_keep_ranges = false;  // The ranges of `current` agree with `modes`.
  bool needs_boundary = false;   // No cutover is possible before the next epoch boundary.
  std::shared_ptr<const RangeAssignment> target;  // The last result of the background solver.
  FenceRequests fences;                           // Of every router that the version fences.
  DeadlineCheck has_newer_routes;  // A link event waits for the next request. May be empty.

  bool has_fence_candidate() const {
    return std::ranges::any_of(fences, [](const auto& entry) { return entry.second.is_candidate; });
  }
};

struct PlanResult {
  std::optional<pb::RangeTables> tables;  // Absent if the current version should stay.
  std::string compressed_tables;
  std::optional<VersionCause> move_cause;  // Absent if the ranges stay as they are.
  double moved_share = 0;
  bool is_for_boundary = false;              // The ranges move at the end of the request's epoch.
  std::optional<SolveRequest> solve;         // For the background solver.
  PlanEvaluation evaluation;                 // Of the new assignment, or else of the current one.
  std::optional<PlanInput> advice_network;   // The background solver is to compute its budgets.
  bool has_deferred_search = false;          // The next request should follow at once.
  std::vector<RouterId> unreplaced_routers;  // As in VersionInfo.
  bool rejects_candidates = false;  // Their fences would gain too little. `tables` is then absent.
  int64_t earliest_grant_us = 0;    // The routes before this time are not all known.
};

class Replanner {
 public:
  // Without `start_deadline`, every solve runs to convergence and results are deterministic.
  Replanner(const ControllerConfig& config, DeadlineFactory start_deadline);

  // Followers call this too, so that their estimates are current when they take over.
  void add_observations(int64_t now_us, const RoutesPointer& routes,
                        std::span<const LoadSample> samples);

  // Both need an earlier call of add_observations(). Call the first when nothing is urgent.
  void maintain_model(int64_t now_us, const DeadlineCheck& has_newer_routes = {});
  PlanResult update_plan(const PlanRequest& request);

 private:
  void add_samples(int64_t now_us, std::span<const LoadSample> samples);
  void change_routes(int64_t now_us, const RoutesPointer& routes);
  void forget_former_paths(int64_t now_us);
  void add_observed_links(std::span<const TrafficEstimate> traffic);
  PlanInput make_network(const PlanRequest& request,
                         std::span<const TrafficEstimate> traffic) const;
  Forecast make_forecast(const PlanRequest& request, std::span<const TrafficEstimate> traffic,
                         bool is_for_boundary) const;
  SolveRequest make_solve_request(const PlanRequest& request, const ControlInput& input,
                                  SolveSchedule::DueStep due) const;
  PlanResult plan_first_version(const PlanInput& network);
  void adopt_plan(const PlanRequest& request, std::span<const TrafficEstimate> traffic);
  void update_history(const PlanRequest& request, const PlanEvaluation& evaluation);
  bool was_lossless_recently(int64_t now_us) const;
  bool has_lasting_overload(int64_t now_us) const;
  double compute_version_cost(const PlanRequest& request, const PlanAssessment& current) const;
  bool pays_for_version(const PlanRequest& request, const ControlInput& input,
                        const PlanImprovement& improvement) const;
  bool may_defer_search(int64_t now_us, bool is_due);
  bool knows_loads(int64_t now_us) const;
  PlanResult choose_plan(const PlanRequest& request, ControlInput& input, bool is_decision_due);
  PlanResult make_result(const AssessedPlan& plan, VersionCause cause);
  void set_tables(const RangeAssignment& assignment, PlanResult& result);
  DeadlineCheck start_deadline(int64_t duration_us) const;
  DeadlineCheck start_stage(bool is_decision, const DeadlineCheck& is_preempted) const;

  const ControllerConfig& config_;
  DeadlineFactory start_deadline_;
  OnlinePlanner planner_;
  LoadEstimator estimator_;
  HeldRanges held_ranges_;
  SolveSchedule schedule_;
  std::vector<TableState> tables_;  // Indexed by RouterId.

  RoutesPointer routes_;
  std::vector<RouterMode> modes_;  // Of the present request.
  Topology topology_;  // Every link that was ever named or observed. Only those of routes_ are up.
  FormerPaths former_paths_;  // Of the open epoch, from routes_known_since_us_.
  int64_t routes_known_since_us_ = 0;
  bool has_unplanned_links_ = false;
  size_t observed_context_count_ = 0;
  int64_t last_fit_us_ = 0;    // Of the traffic matrix.
  double rerouted_share_ = 0;  // Per epoch, as a moving average.
  int64_t last_update_us_ = 0;
  double assessed_coverage_ = 1;
  std::optional<int64_t> traffic_start_us_;
  int64_t last_lossless_us_ = 0;

  uint64_t term_ = 0;                   // Of the last request.
  std::optional<FencePlanner> fences_;  // Valid during update_plan, after the first version.
  SolveTrigger trigger_;
  std::optional<int64_t> search_due_us_;  // Since when a search has yielded to link events.
  // Routes have changed, or loads have needed a repair, since the background solver's last request.
  bool is_target_outdated_ = false;

  int64_t last_advice_us_ = 0;
};

}  // namespace flowstitch::controller

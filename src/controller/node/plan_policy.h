// When a solve is worth its time, and when its plan is worth a rollout.
#pragma once

#include "controller/planner/planner.h"

namespace flowstitch::controller {

// The figures of a PlanEvaluation by which plans are compared.
struct PlanQuality {
  PlanQuality() = default;
  PlanQuality(const PlanInput& input, const PlanEvaluation& evaluation);

  bool is_load_transient = true;
  bool has_gaps = false;     // Some path has hashes that no context owns.
  double min_coverage = 1;   // In a whole epoch, if the worst path has the fullest router.
  double open_loss = 0;      // The share of the open epoch's flows that is shed or not owned.
  double steady_loss = 0;    // The same for a whole epoch at the present rates.
  double overflow_risk = 0;  // 0 unless some table is expected to be nearly full.
  double imbalance = 0;      // Dominated by the fullest tables.
  RouterId fullest_router = 0;
  double peak_utilization = 0;  // Of that router, at the end of the open epoch.
};

// True if `current` has become so much worse since a solve left it at `last_solved` that another
// solve should not wait.
bool has_deteriorated(const PlanQuality& current, const PlanQuality& last_solved);

// Each requires a margin beyond the noise of the load estimates, so that steady traffic causes no
// versions.
bool relieves_overload(const PlanQuality& candidate, const PlanQuality& current);
bool improves_steady_state(const PlanQuality& candidate, const PlanQuality& current,
                           const PlannerOptions& options);

}  // namespace flowstitch::controller

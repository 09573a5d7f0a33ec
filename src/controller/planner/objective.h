// Constants that the planner shares with the code that prepares or compares its plans.
#pragma once

#include "controller/planner/forecast.h"

namespace flowstitch::controller {

// A planned coverage of at least this counts as full, which allows for the solver's rounding
// errors.
inline constexpr double kFullCoverage = 1 - 1e-6;

// Without demands, flows are assumed to total this share of all record budgets.
inline constexpr double kAssumedUtilization = 0.2;

// The weights of the control objective, whose unit is the share of one epoch's flows. See
// journal/control-objective.md for how results depend on each.

// A later version can still help the next epoch, and a surge may be over by then.
inline constexpr double kNextEpochWeight = 0.15;
// Of the minimum path coverage, wherever two plans for a whole epoch are compared.
inline constexpr double kWorstPathWeight = 4;
// For any plan that leaves a gap on some route, planned or not, which lowers the bounds in reports.
inline constexpr double kUncoveredWalkCost = 1e-3;
inline constexpr double kExtraRecordCost = 0.005;
// Of a past flow that a slice's new owner lacks. The former owner keeps it unless its table fills.
inline constexpr double kUnheldFlowCost = 0.5;
// The least gain that is worth a version, or a further search.
inline constexpr double kVersionCost = 1e-4;

inline double weigh_epochs(EpochCounts counts) {
  return counts.open + kNextEpochWeight * counts.next;
}

}  // namespace flowstitch::controller

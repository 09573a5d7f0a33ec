// Constants that the planner shares with the code that prepares or compares its plans.
#pragma once

#include "controller/planner/experiment.h"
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
inline const double kNextEpochWeight = read_experiment_value("NEXT", 0.15);
inline const double kWorstPathWeight = read_experiment_value("WORST", 0.03);
// For any plan that can leave a gap on an unplanned route, which lowers the bounds in reports.
inline const double kUncoveredWalkCost = read_experiment_value("WALK", 1e-3);
inline const double kExtraRecordCost = read_experiment_value("EXTRA", 0.005);
// The standard deviation of a table's future load, relative to that load.
inline const double kForecastError = read_experiment_value("FERR", 0.1);
// The least gain that is worth a version, or a further search.
inline const double kVersionCost = read_experiment_value("VCOST", 1e-4);

inline double weigh_epochs(EpochCounts counts) {
  return counts.open + kNextEpochWeight * counts.next;
}

}  // namespace flowstitch::controller

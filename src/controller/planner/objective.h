// Constants that the planner shares with the code that prepares or compares its plans.
#pragma once

#include "controller/planner/forecast.h"
#include "controller/planner/tuning.h"

namespace flowstitch::controller {

// A planned coverage of at least this counts as full, which allows for the solver's rounding
// errors.
inline constexpr double kFullCoverage = 1 - 1e-6;

// Without demands, flows are assumed to total this share of all record budgets.
inline constexpr double kAssumedUtilization = 0.2;

#define kNextEpochWeight TUNE("NEXT", 0.5)
#define kWorstPathWeight TUNE("WORST", 0.03)
#define kExtraRecordCost TUNE("EXTRA", 0.005)
#define kForecastError TUNE("ERROR", 0.1)
#define kVersionCost TUNE("VERSION", 1e-4)

inline double weigh_epochs(EpochCounts counts) {
  return counts.open + kNextEpochWeight * counts.next;
}

}  // namespace flowstitch::controller

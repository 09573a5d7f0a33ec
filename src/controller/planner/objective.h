// Constants that the planner shares with the code that prepares or compares its plans.
#pragma once

namespace flowstitch::controller {

// A planned coverage of at least this counts as full, which allows for the solver's rounding
// errors.
inline constexpr double kFullCoverage = 1 - 1e-6;

// The weight of minimum path coverage in a plan's score. Total coverage has weight 1.
inline constexpr double kMinCoverageWeight = 4;

// Without demands, flows are assumed to total this share of all record budgets.
inline constexpr double kAssumedUtilization = 0.2;

}  // namespace flowstitch::controller

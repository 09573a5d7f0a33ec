// Predicts the flows that each table is offered in the open epoch and the next one.
#pragma once

#include <span>
#include <vector>

#include "common/protocol/held_slices.h"
#include "controller/estimation/load_estimator.h"
#include "controller/planner/forecast.h"

namespace flowstitch::controller {

// The fields of a load report on one context's held ranges.
struct ReportedHolding {
  uint32_t hops = 0;
  uint32_t open_flow_count = 0;
  float unheld_time_share = 1;
  HeldSlices slices{};
};

// A router's table at its last report.
struct TableState {
  int64_t time_us = 0;
  uint32_t record_count = 0;
  uint32_t record_budget = 0;
  double retained_share = 1;
  std::vector<ReportedHolding> holdings;  // Ascending by hops.
  // It has traffic, but no holdings: it has no version with standby, or is of release 0.6.0.
  bool lacks_holdings = false;
};

TableState read_table_state(const pb::RouterLoad& load);

// The shares of the hash space that a context gains and loses against the preceding version.
struct RangeChange {
  Context context;
  double gained_share = 0;
  double lost_share = 0;
};

// Routers start to record the gains at some time between commit and cutover. They stop recording
// the losses at about the cutover, because a deactivation applies retroactively.
struct VersionMove {
  int64_t commit_us = 0;
  int64_t cutover_us = 0;
  std::vector<RangeChange> changes;  // Ascending by Context::pack().
};

RangeAssignment unite_assignments(const RangeAssignment& left, const RangeAssignment& right);

struct ForecastInput {
  Timing timing;
  int64_t now_us = 0;
  int64_t delivery_us = 0;
  std::span<const TableState> tables;        // Indexed by RouterId.
  std::span<const TrafficEstimate> traffic;  // Ascending by Context::pack().
  std::span<const VersionMove> moves;        // Of the active versions. The first has no losses.
  int64_t grant_from_us = 0;                 // No new version can grant earlier standby entries.
};

// Assumes that rates stay as they are. Forecast::contexts has one entry for each of
// `input.traffic`. It counts on standby if all routers that have reported in the open epoch state
// their holdings, and a version can grant the whole epoch.
Forecast forecast_tables(const ForecastInput& input);

}  // namespace flowstitch::controller

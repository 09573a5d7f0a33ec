// Predicts how full each router's table will be at the end of the open epoch.
#pragma once

#include <span>
#include <vector>

#include "controller/estimation/load_estimator.h"

namespace flowstitch::controller {

// A router's table at its last report.
struct TableState {
  int64_t time_us = 0;
  uint32_t record_count = 0;
  uint32_t record_budget = 0;
  double retained_share = 1;
};

struct ForecastInput {
  Timing timing;
  int64_t now_us = 0;
  std::span<const TableState> tables;        // Indexed by RouterId.
  std::span<const TrafficEstimate> traffic;  // Ascending by Context::pack().
  const RangeAssignment& oldest_assignment;  // Of the unreleased versions.
  const RangeAssignment& newest_assignment;
  int64_t release_us = 0;  // When routers will stop recording the oldest assignment.
};

// The share of an epoch's flows that are in progress and already have a record in the open epoch. A
// range's new owner records them a second time. It is 0 at an epoch's start.
double estimate_rerecorded_flow_share(int64_t epoch_start_us, std::span<const TableState> tables,
                                      std::span<const TrafficEstimate> traffic);

// The flows that each table is offered in the open epoch, shed ones included, if rates stay as
// they are and no further version follows. Indexed by RouterId.
std::vector<double> forecast_record_counts(const ForecastInput& input);

}  // namespace flowstitch::controller

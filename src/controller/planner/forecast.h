// What the controller expects of the open epoch and the next one, if it publishes a version now.
#pragma once

#include <vector>

#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {

struct EpochCounts {
  double open = 0;
  double next = 0;

  EpochCounts operator+(EpochCounts other) const { return {open + other.open, next + other.next}; }
  EpochCounts operator*(double factor) const { return {open * factor, next * factor}; }
  EpochCounts& operator+=(EpochCounts other) { return *this = *this + other; }
};

// The records that one context would need for the whole hash space.
struct ContextForecast {
  EpochCounts remaining_counts;  // For the flows that first appear after the deactivation.
  // What a new owner needs in addition: it records the flows in progress a second time, and also
  // those that start between its receipt of the version and the deactivation.
  EpochCounts move_counts;

  // The duplicates that a move causes. A former owner with room records until the epoch ends.
  double get_extra_record_count() const {
    return remaining_counts.open + move_counts.open + move_counts.next;
  }
};

// With standby, ContextForecast::remaining_counts has all flows of both epochs, because a new owner
// gets the past of a slice that it has held, and a former owner can erase it.
struct ContextHolding {
  SliceMask held_mask;  // Held for the whole open epoch.
  // The flows of the open epoch that end before a version that is published now arrives.
  double past_count = 0;
  double unheld_time_share =
      1;  // Of those flows, the share that other slices of active versions lack.

  // The share of the hash space for which an owner of `mask` lacks `past_count`.
  double compute_unheld_width(const SliceMask& mask, const SliceMask& active_mask) const {
    const SliceMask unheld = mask & ~held_mask;
    if (unheld.is_empty()) return 0;
    return (unheld.count_slices() -
            (1 - unheld_time_share) * (unheld & active_mask).count_slices()) /
           kSliceCount;
  }
};

struct Forecast {
  std::vector<ContextForecast> contexts;  // One for each entry of PlanInput::loads.
  std::vector<ContextHolding> holdings;   // The same with standby, else empty.
  // By router, the flows that its table is offered until the deactivation, whatever the version
  // says.
  std::vector<EpochCounts> committed_counts;
  double distinct_share = 1;  // Of all committed records, the share that is no duplicate.
  double uncertain_share =
      1;  // Of the open epoch's remaining_counts, the share that is still to come.
  double relative_error = 0;  // The standard deviation of a table's load after the deactivation.
  double rerouted_flow_share = 0;  // At any instant, the flows on routes that no version has yet.
  double extra_record_cost = 0;    // Of each duplicate that a move causes, in flows.
  double worst_path_weight = 0;    // Of the minimum path coverage; total coverage has weight 1.
};

}  // namespace flowstitch::controller

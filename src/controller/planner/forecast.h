// What the controller expects of the open epoch and the next one, if it publishes a version now.
#pragma once

#include <vector>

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
  EpochCounts remaining_counts;  // For the flows that first appear after the release.
  // What a new owner needs in addition: it records the flows in progress a second time, and also
  // those that start between its receipt of the version and the release.
  EpochCounts move_counts;

  // The duplicates that a move causes. A former owner with room records until the epoch ends.
  double get_extra_record_count() const {
    return remaining_counts.open + move_counts.open + move_counts.next;
  }
};

struct Forecast {
  std::vector<ContextForecast> contexts;  // One for each entry of PlanInput::loads.
  // By router, the flows that its table is offered until the release, whatever the version says.
  std::vector<EpochCounts> committed_counts;
  double distinct_share = 1;       // Of all committed records, the share that is no duplicate.
  double relative_error = 0;       // The standard deviation of a table's load after the release.
  double rerouted_flow_share = 0;  // At any instant, the flows on routes that no version has yet.
  double extra_record_cost = 0;  // Of each duplicate that a move causes, in flows.
  double worst_path_weight = 0;  // Of the minimum path coverage; total coverage has weight 1.
};

}  // namespace flowstitch::controller

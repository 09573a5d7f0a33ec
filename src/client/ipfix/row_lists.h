// The CSV files that tell an operator where the receiver may differ from the collectors, which
// IPFIX cannot correct. See docs/formats/follow-state.md. Every function throws Error.
#pragma once

#include <deque>
#include <span>
#include <string_view>
#include <vector>

#include "client/follow/follow_state.h"
#include "common/flow/flow_row.h"

namespace flowstitch::client {

// Writes `rows`, if there are any, to a CSV file that is named after a position in the epoch's log,
// and logs its path.
void report_doubtful_rows(const FollowState& state, int64_t start_us, uint64_t entry_index,
                          std::span<const FlowRow> rows, std::string_view cause);

// Replaces the epoch's list of the counters that the receiver has in excess, and logs a change.
void report_lowered_rows(const FollowState& state, int64_t start_us, std::span<const FlowRow> rows);

// The rows that were sent so recently that a failure of the receiver may have lost them.
class RecentRows {
 public:
  // `entry_index` is the position of the first row in the log of the epoch at `start_us`.
  void add_rows(int64_t start_us, uint64_t entry_index, std::span<const FlowRow> rows);
  bool is_empty() const { return parts_.empty(); }
  // Also forgets the rows.
  void report_rows(const FollowState& state);
  // Lists the rows that were added last, after a stop. Requires !is_empty().
  void report_last_rows(const FollowState& state) const;

 private:
  struct Part {
    int64_t send_us = 0;  // On CLOCK_MONOTONIC.
    int64_t start_us = 0;
    uint64_t entry_index = 0;
    std::vector<FlowRow> rows;  // Emptied to limit the memory.
  };

  std::deque<Part> parts_;
};

}  // namespace flowstitch::client

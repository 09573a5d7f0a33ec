// Joins the saved histories of one area, from any number of feeds, into one sequence of changes.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/object_store.h"
#include "common/topology/topology.h"

namespace flowstitch::collector {

struct AreaChange {
  int64_t time_us = 0;
  bool is_whole_state = false;
  std::vector<Link> links;
};

struct AreaTimeline {
  // The first is a whole state. There is none if no history is valid. Times go back where one feed
  // follows another, and mean nothing if the timeline is incomplete.
  std::vector<AreaChange> changes;
  int64_t time_error_us = 0;
  std::string incomplete_reason;  // Empty if it spans the epoch and its guard intervals.
};

// Reads the RoutingHistory objects of `snapshot`. One of an earlier epoch contributes its last
// state to an incomplete timeline.
std::map<AreaId, AreaTimeline> read_area_timelines(const Timing& timing,
                                                   const EpochSnapshot& snapshot,
                                                   size_t router_count);

}  // namespace flowstitch::collector

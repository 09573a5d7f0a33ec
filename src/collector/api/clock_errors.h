// Finds the nodes whose clocks disagree with those of the others.
#pragma once

#include <map>

#include "collector/versions/version_service.h"

namespace flowstitch::collector {

using ClockOffsets = std::map<NodeId, int64_t>;  // Positive for a clock that is ahead.

// Of the leader, and of the feed and routers that it hears, relative to this collector.
ClockOffsets list_reported_clock_offsets(const LeaderStatus& leader);

// The offsets from the median clock that the delay of a message is unlikely to explain.
ClockOffsets find_clock_errors(const Timing& timing, const ClockOffsets& offsets);

}  // namespace flowstitch::collector

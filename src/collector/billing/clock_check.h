// Keeps one collector's wrong clock from dating a registration or shortening a bill.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "collector/api/api_context.h"

namespace flowstitch::collector {

struct PeerClocks {
  // The answer of a collector to /v1/replica. Throws Error. If unset, no peer is reachable.
  std::function<std::string(uint16_t collector_index)> fetch_replica_status;
  // A time that the own clock or those of all reachable peers have passed. Needs no round trip.
  std::function<int64_t()> get_passed_time_us = [] { return int64_t{0}; };
};

// Throws UnavailableError if other replicas of the shard answer, and none has this one's time.
void check_clock(const ApiContext& context, const PeerClocks& peers);

}  // namespace flowstitch::collector

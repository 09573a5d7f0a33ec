// The exact loads of links and named ports over some epochs.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "collector/measurement/router_counters.h"

namespace flowstitch::collector {

// One direction of a link or port. An epoch is complete if a router counted it from start to end.
struct TrafficLoad {
  TrafficCount traffic;
  uint64_t complete_bytes = 0;  // In the complete epochs.
  uint64_t complete_epoch_count = 0;
  uint64_t peak_bytes = 0;  // In one epoch.
  Epoch peak_epoch = 0;

  void add_traffic(Epoch epoch, const TrafficCount& count, bool is_complete);
};

class LinkLoads {
 public:
  using LoadsByLink =
      std::map<std::pair<RouterId, RouterId>, TrafficLoad>;  // By source and target.

  // A link's load is its source's count, or its target's if that router counted for longer.
  void add_epoch(Epoch epoch, std::span<const RouterCounters> routers);

  // The links that carried a packet.
  LoadsByLink list_loads() const;

 private:
  LoadsByLink loads_;
  std::vector<std::vector<bool>> is_complete_;  // By added epoch and router.
};

struct PortLoad {
  TrafficLoad ingress;
  TrafficLoad egress;
};

using PortLoads = std::map<std::pair<RouterId, std::string>, PortLoad>;

void add_port_loads(Epoch epoch, std::span<const RouterCounters> routers, PortLoads& loads);

}  // namespace flowstitch::collector

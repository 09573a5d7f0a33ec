// The exact loads of links and named ports over some epochs.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>

#include "collector/capacity/traffic_entries.h"
#include "collector/measurement/router_counters.h"

namespace flowstitch::collector {

// One direction of a link or port. An epoch is complete if a router counted it from start to end.
struct TrafficLoad {
  TrafficCount traffic;
  uint64_t complete_bytes = 0;  // In the complete epochs.
  uint64_t complete_epoch_count = 0;
  uint64_t peak_bytes = 0;  // In one epoch.
  Epoch peak_epoch = 0;     // The first with that many bytes, unless they are 0.
  // Those of the complete epochs that a link's target counted, if its source counted others.
  // Packets in transit count twice or not at all where the counting end changes. Only list_links
  // sets it.
  uint64_t inexact_epoch_count = 0;

  void add_load(const TrafficLoad& other);
};

struct PortLoad {
  TrafficLoad ingress;
  TrafficLoad egress;
};

// Lists the tables up to kPorts in key order, or nothing if no router counted. A link's load is its
// source's count, or its target's if that router counted for longer.
void list_load_entries(Epoch epoch, std::span<const RouterCounters> routers,
                       const TrafficEntryHandler& handle_entry);
// See IndexKind::combine_values. For kLinks and kPorts.
void combine_load_values(const SortKey& key, std::span<const std::string_view> values,
                         std::string& output);

// Adds up entries in any order.
class TrafficLoads {
 public:
  using LoadsByLink =
      std::map<std::pair<RouterId, RouterId>, TrafficLoad>;  // By source and target.
  using LoadsByPort = std::map<std::string, PortLoad>;

  void add_entry(const SortKey& key, std::string_view value);

  // The links that carried a packet.
  LoadsByLink list_links() const;
  const std::map<RouterId, LoadsByPort>& get_ports() const { return ports_; }

 private:
  LoadsByLink links_;
  std::map<RouterId, LoadsByPort> ports_;
  // A key has a byte for each router, which is 1 if the router counted completely.
  std::map<std::string, uint64_t> epoch_counts_;
};

}  // namespace flowstitch::collector

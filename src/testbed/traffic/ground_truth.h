#pragma once

#include <memory>
#include <string>
#include <vector>

#include "testbed/traffic/route_timeline.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

using RouterPath = std::vector<RouterId>;

// Hashes a path router by router, starting from 0.
inline uint64_t extend_path_hash(uint64_t hash, RouterId router) {
  return derive_random(hash, router);
}

// The flows and paths that follow from a scenario alone. A packet for which there is no route is
// not sent and is part of no flow. Times count from the first epoch's start. Thread-safe.
class GroundTruth {
 public:
  // Throws InputError.
  explicit GroundTruth(Scenario scenario);
  GroundTruth(const GroundTruth&) = delete;
  GroundTruth& operator=(const GroundTruth&) = delete;

  const Scenario& get_scenario() const { return scenario_; }
  const Traffic& get_traffic() const { return *traffic_; }
  const RouteTimeline& get_routes() const { return routes_; }

  Counters count_packets(const TrafficFlow& flow, size_t epoch_index) const;

  // The distinct paths that the flow's packets took in the epochs [first_index, last_index].
  std::vector<RouterPath> list_paths(const TrafficFlow& flow, size_t first_index,
                                     size_t last_index) const;

  // Replaces `hashes` with those of the flow's distinct paths in the epoch.
  void hash_paths(const TrafficFlow& flow, size_t epoch_index, std::vector<uint64_t>& hashes) const;

  // Whether every clock within the skew bound puts the first or the last packet in this epoch.
  bool is_counted(const Counters& counters, size_t epoch_index) const;

 private:
  // Calls `visit` with each RoutePeriod in which the flow sent packets, and their Counters.
  template <typename Visitor>
  void visit_periods(const TrafficFlow& flow, size_t epoch_index, const Visitor& visit) const;

  Scenario scenario_;
  std::unique_ptr<Traffic> traffic_;
  RouteTimeline routes_;
};

// For messages, such as "192.0.2.1:40000 > 198.51.100.7:443 protocol 6".
std::string describe_flow_key(const FlowKey& key);

}  // namespace flowstitch::testbed

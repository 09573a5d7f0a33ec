#pragma once

#include <memory>
#include <string>
#include <vector>

#include "testbed/traffic/forwarding.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// kNoRouter follows a router at which the packet left and re-entered, and kDiscardHop one that
// discarded it.
using RouterPath = std::vector<RouterId>;

// Hashes a path router by router, starting from 0.
inline uint64_t extend_path_hash(uint64_t hash, RouterId router) {
  return derive_random(hash, router);
}

uint64_t hash_path(std::span<const RouterId> path);

// The flows and paths that follow from a scenario alone. Times are those at the ingress, and count
// from the first epoch's start. Thread-safe.
class GroundTruth {
 public:
  // Throws InputError.
  explicit GroundTruth(Scenario scenario);
  GroundTruth(const GroundTruth&) = delete;
  GroundTruth& operator=(const GroundTruth&) = delete;

  const Scenario& get_scenario() const { return scenario_; }
  const Traffic& get_traffic() const { return *traffic_; }
  const RouteTimeline& get_routes() const { return routes_; }
  const Forwarding& get_forwarding() const { return forwarding_; }

  Counters count_packets(const TrafficFlow& flow, size_t epoch_index) const;

  // The distinct paths that the flow's packets took in the epochs [first_index, last_index].
  std::vector<RouterPath> list_paths(const TrafficFlow& flow, size_t first_index,
                                     size_t last_index) const;

  // A packet is off route if its path is a shortest path within two epochs of its time, but not at
  // that time. A mix of old and new routes can cause that. Returns the spans in which
  // the packets of `flow` took `path`, or no spans unless all of those packets are off route.
  std::vector<TimeSpan> list_off_route_spans(const TrafficFlow& flow, size_t epoch_index,
                                             const RouterPath& path) const;

  // Equal for flows that have the same set of paths in the epoch, up to hash collisions. A flow
  // with an off-route packet has a hash of its own, because its claim depends on the packet's time.
  uint64_t hash_path_set(const TrafficFlow& flow, size_t epoch_index) const;

  // Whether every router sees the first or the last packet in this epoch, given the bounds on clock
  // skew and path delay.
  bool is_counted(const Counters& counters, size_t epoch_index) const;

 private:
  bool is_off_route(const RouterPath& path, int64_t time_us) const;

  // Calls `visit` with the RouterPath and the TimeSpan of each run of packets that share a path.
  template <typename Visitor>
  void visit_paths(const TrafficFlow& flow, size_t epoch_index, const Visitor& visit) const;

  Scenario scenario_;
  std::unique_ptr<Traffic> traffic_;
  RouteTimeline routes_;
  Forwarding forwarding_;
};

// For messages, such as "192.0.2.1:40000 > 198.51.100.7:443 protocol 6".
std::string describe_flow_key(const FlowKey& key);

}  // namespace flowstitch::testbed

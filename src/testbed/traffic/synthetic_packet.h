// The keys and edge ports of synthetic flows.
#pragma once

#include <optional>
#include <vector>

#include "common/flow/record.h"
#include "testbed/traffic/prefix_model.h"

namespace flowstitch::testbed {

// Client ports are uniform from kFirstClientPort on, and server ports are lower.
inline constexpr int kClientPortBits = 15;
inline constexpr uint16_t kFirstClientPort = 1 << kClientPortBits;

// One in `divisor` synthetic flows, or the part `part_index` of `part_count` disjoint parts of
// them.
FlowSample select_flow_sample(uint32_t divisor, size_t part_index = 0, size_t part_count = 1);

// An invertible map from flow ids to keys, so the oracle needs no table of keys. A connection joins
// a client, whose address and port encode its id, and a server with a skewed address and port.
class SyntheticKeys {
 public:
  // Both arguments must outlive the keys.
  SyntheticKeys(const Scenario& scenario, const FlowModel& flows);

  // `cohort` must contain the connection and not be a flood. The server is behind `router`.
  Destination select_server(const FlowModel::Cohort& cohort, uint64_t connection_id,
                            RouterId router) const;
  // `cohort` and `selector` must be those of the flow.
  FlowKey make_key(const FlowModel::Cohort& cohort, uint64_t flow_id, RouteSelector selector) const;
  FlowKey make_key(uint64_t flow_id) const;
  // Returns nullopt if make_key returns `key` for no flow.
  std::optional<uint64_t> find_flow_id(const FlowKey& key) const;
  // True if a spoofed flood has the destination address of `key`, at any time.
  bool has_flooded_destination(const FlowKey& key) const;
  // Calls `visit` with the ids of the cohort's flows whose keys are in `sample`, ascending.
  void visit_sampled_ids(const FlowModel::Cohort& cohort, FlowSample sample,
                         const std::function<void(uint64_t)>& visit) const;

  // Sets the ports at which a packet of `key` enters and leaves. A /24 or /48 has one port, so a
  // response uses those of its request. A flood enters at one port of each ingress router.
  void set_edge_ports(const FlowModel::Cohort& cohort, const FlowKey& key,
                      router::Packet& packet) const;

 private:
  // A bijection on id_bits_ bits. The multiplicative inverse of `multiplier` gives its inverse.
  uint64_t permute_id(uint64_t value, uint64_t multiplier) const;
  int get_host_bit_count() const { return id_bits_ - kClientPortBits; }
  uint32_t make_client_host(uint32_t host_bits, RouterId router) const;
  FlowKey make_flood_key(size_t flood_index, uint64_t random, uint32_t host_bits) const;
  // The part of the connection's permuted id that is not in the client's port.
  uint32_t read_host_bits(const FlowKey& key) const;

  const Scenario& scenario_;
  const FlowModel& flows_;
  uint64_t seed_;
  int id_bits_;
  std::optional<PrefixModel> prefixes_;   // If set, it chooses the servers.
  std::vector<uint32_t> flood_networks_;  // The first address of each flood's destination prefix.
};

}  // namespace flowstitch::testbed

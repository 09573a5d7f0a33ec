// The keys and packet headers of synthetic flows.
#pragma once

#include <array>
#include <optional>

#include "common/flow/record.h"
#include "testbed/traffic/prefix_model.h"

namespace flowstitch::testbed {

// Client ports are uniform from kFirstClientPort on, and server ports are lower.
inline constexpr int kClientPortBits = 15;
inline constexpr uint16_t kFirstClientPort = 1 << kClientPortBits;

// One in `divisor` synthetic flows, or the part `part_index` of `part_count` disjoint parts of
// them.
FlowSample select_flow_sample(uint32_t divisor, size_t part_index = 0, size_t part_count = 1);

// An invertible map from flow ids to keys, so the oracle needs no table of keys. A flow joins a
// client, whose address and port encode the id, and a server with a skewed address and port.
class SyntheticKeys {
 public:
  static constexpr uint64_t kMaxFlowCount = uint64_t{1} << 40;

  // Both arguments must outlive the keys.
  SyntheticKeys(const Scenario& scenario, const FlowModel& flows);

  // `cohort` and `selector` must be those of the flow.
  Destination select_server(const FlowModel::Cohort& cohort, uint64_t flow_id,
                            RouteSelector selector) const;
  FlowKey make_key(const FlowModel::Cohort& cohort, uint64_t flow_id, RouteSelector selector) const;
  FlowKey make_key(uint64_t flow_id) const;
  // Returns nullopt if make_key returns `key` for no flow.
  std::optional<uint64_t> find_flow_id(const FlowKey& key) const;
  // Calls `visit` with the ids in [first_id, end_id) whose keys are in `sample`, ascending.
  void visit_sampled_ids(uint64_t first_id, uint64_t end_id, FlowSample sample,
                         const std::function<void(uint64_t)>& visit) const;

 private:
  uint64_t seed_;
  double ipv6_share_;
  const FlowModel& flows_;
  std::optional<PrefixModel> prefixes_;  // If set, it chooses the servers, and clients are sources.
};

struct alignas(64) HeaderBuffer : std::array<uint8_t, 64> {};

// Writes the IP header and the TCP or UDP header of a packet and returns their size. Checksums are
// zero, as in a capture from an interface with checksum offload. The replay sets the TTL per hop.
// `sequence` becomes the IPv4 identification and the TCP sequence number.
uint16_t write_packet_headers(const FlowKey& key, uint16_t ip_length, uint8_t tcp_flags,
                              uint32_t sequence, HeaderBuffer& buffer);

}  // namespace flowstitch::testbed

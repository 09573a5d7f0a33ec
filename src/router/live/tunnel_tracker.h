#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "common/protocol/translated_prefixes.h"
#include "router/live/captured_packet.h"
#include "router/live/interface_monitor.h"
#include "router/live/tunnel_endpoints.h"

namespace flowstitch::router {

// Finds the remote ends of the tunnels that are mapped to `external`. The kernel encapsulates and
// decapsulates a packet in its buffer, so the inner and the outer packet have one buffer tag. One
// pair reveals a tunnel, so a pair may be missed. Packets must be added in the order of their ring.
class TunnelTracker {
 public:
  // Adds each remote end that is not in `endpoints` to `prefixes`. The referenced objects must
  // outlive the tracker.
  TunnelTracker(const InterfaceMonitor& monitor, const TunnelEndpoints& endpoints,
                TranslatedPrefixes& prefixes)
      : monitor_(monitor), endpoints_(endpoints), prefixes_(prefixes) {}

  // For an arrival without an output, which the kernel may have decapsulated. `is_skipped` states
  // that no flow counts it, because it has the addresses of two endpoints.
  void add_outer_arrival(const CapturedPacket& outer, bool is_skipped);
  // True if `sent` is such a skipped packet, which NAT has given other addresses.
  bool follows_skipped_arrival(const CapturedPacket& sent);
  // For an arrival on a tunnel. Returns true if the remote end is a router of the deployment.
  bool add_inner_arrival(const CapturedPacket& inner);
  // For a packet that leaves on a tunnel.
  void add_inner_departure(const CapturedPacket& inner, int output_index);
  // For a packet that this host has originated or encapsulated. Returns true if it is in a pair, or
  // follows a fragment that is.
  bool add_outer_departure(const CapturedPacket& outer);

  // For an arrival that has neither left nor been dropped. IPsec without an interface, and a tunnel
  // that a program handles, show no pair, so each such packet that they may have received counts as
  // an outer one.
  void add_consumed_packet(const PacketSummary& summary) {
    add_local_traffic(summary.key, {summary.is_fragment, true});
  }
  // The same for a packet that this host has sent, and that is in no pair.
  void add_originated_packet(const CapturedPacket& sent);
  // Adds the remote ends of those packets whose socket on this host is still open. That of a single
  // request is closed by then. Throws Error.
  void confirm_local_packets();
  // Removes the connections that were closed at the previous call and still are. Call it once
  // per epoch.
  void expire_connections();

 private:
  struct Sighting {
    uint32_t buffer_tag = 0;
    uint32_t cpu = 0;
    int64_t time_us = 0;
    bool is_departure = false;
    bool is_aggregate = false;
    PacketSummary summary;
    bool is_skipped = false;
    bool is_on_bridge = false;  // An inner packet may then have used another port of the bridge.
  };

  struct LocalTraffic {
    bool has_fragment = false;
    bool has_arrival = false;
  };

  struct Connection {
    FlowKey delivered_key;  // After this host's NAT.
    bool is_closed = false;
  };

  static Sighting create_sighting(const CapturedPacket& packet, bool is_departure);
  bool may_contain(const Sighting& outer, const Sighting& inner) const;
  Sighting& find_slot(uint32_t buffer_tag) { return sightings_[buffer_tag % sightings_.size()]; }
  PacketSummary& find_first_fragment(const PacketSummary& fragment) {
    return first_fragments_[fragment.identification % first_fragments_.size()];
  }
  // Returns true if the remote end of `outer` is a router.
  bool add_remote_end(const Sighting& outer);
  void add_local_traffic(const FlowKey& inbound, LocalTraffic traffic);
  // Adds the source of `inbound` as a peer of its destination port.
  void add_local_port_peer(FlowKey inbound, bool is_fragment);

  const InterfaceMonitor& monitor_;
  const TunnelEndpoints& endpoints_;
  TranslatedPrefixes& prefixes_;
  std::array<Sighting, 1024> sightings_{};            // Outer arrivals and inner departures.
  std::array<PacketSummary, 256> first_fragments_{};  // Of outer arrivals.
  std::map<FlowKey, LocalTraffic> local_traffic_;     // By the inbound key, since the last check.
  std::map<FlowKey, Connection> connections_;         // By the inbound key.
  Sighting last_inner_departure_;
  PacketSummary last_outer_;            // Of the latest pair of departures.
  std::map<int, bool> is_from_router_;  // By interface index, for its latest pair.
};

}  // namespace flowstitch::router

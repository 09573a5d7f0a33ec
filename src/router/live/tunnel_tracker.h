#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "common/protocol/translated_prefixes.h"
#include "router/live/captured_packet.h"
#include "router/live/tunnel_endpoints.h"

namespace flowstitch::router {

// Finds the remote ends of the tunnels that are mapped to `external`. The kernel encapsulates and
// decapsulates a packet in its buffer, so the inner and the outer packet have one buffer tag. One
// pair reveals a tunnel, so a pair may be missed. Packets must be added in the order of their ring.
class TunnelTracker {
 public:
  // Adds each remote end that is not in `endpoints` to `prefixes`. Both must outlive the tracker.
  TunnelTracker(const TunnelEndpoints& endpoints, TranslatedPrefixes& prefixes)
      : endpoints_(endpoints), prefixes_(prefixes) {}

  // For an arrival without an output, which the kernel may have decapsulated. `is_skipped` states
  // that no flow counts it, because it has the addresses of two endpoints.
  void add_outer_arrival(const CapturedPacket& outer, bool is_skipped);
  // True if `sent` is such a skipped packet, which NAT has given other addresses.
  bool follows_skipped_arrival(const CapturedPacket& sent);
  // For an arrival on a tunnel. Returns true if the remote end is a router of the deployment.
  bool add_inner_arrival(const CapturedPacket& inner);
  // For a packet that leaves on a tunnel.
  void add_inner_departure(const CapturedPacket& inner);
  // For a packet that this host has originated or encapsulated. Returns true if it is in a pair, or
  // follows a fragment that is.
  bool add_outer_departure(const CapturedPacket& outer);

 private:
  struct Sighting {
    uint32_t buffer_tag = 0;
    uint32_t cpu = 0;
    int64_t time_us = 0;
    bool is_departure = false;
    bool is_aggregate = false;
    PacketSummary summary;
    bool is_skipped = false;
  };

  static Sighting create_sighting(const CapturedPacket& packet, bool is_departure);
  static bool may_contain(const Sighting& outer, const Sighting& inner);
  Sighting& find_slot(uint32_t buffer_tag) { return sightings_[buffer_tag % sightings_.size()]; }
  // Returns true if `address` is a router's.
  bool add_remote_end(const IpAddress& address, uint8_t ip_version);

  const TunnelEndpoints& endpoints_;
  TranslatedPrefixes& prefixes_;
  std::array<Sighting, 1024> sightings_{};  // Outer arrivals and inner departures.
  Sighting last_inner_departure_;
  PacketSummary last_outer_;            // Of the latest pair of departures.
  std::map<int, bool> is_from_router_;  // By interface index, for its latest pair.
};

}  // namespace flowstitch::router

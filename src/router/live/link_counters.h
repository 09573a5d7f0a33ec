#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "router/capture/packet_source.h"
#include "router/live/captured_packet.h"

namespace flowstitch::router {

// Counts packets as they are on the links, before the rules for fragments, multicast and NAT change
// their contexts. Ignores a neighbor that is not a router.
class LinkCounters {
 public:
  // For the results of CompactReader.
  void add_plain_packets(std::span<const Packet> packets);
  void add_arrival(const CapturedPacket& received);
  // For an arrival without a departure record, in which only the TTL has changed.
  void add_plain_departure(const CapturedPacket& received, RouterId next);
  void add_departure(const CapturedPacket& sent, RouterId next);

  std::vector<LinkReading> take_readings();

 private:
  LinkReading& get_link(RouterId neighbor);

  std::vector<LinkReading> links_;  // By neighbor.
};

}  // namespace flowstitch::router

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "router/capture/packet_source.h"
#include "router/live/captured_packet.h"

namespace flowstitch::router {

// Counts packets as they are on the links, before the rules for tunnels, fragments, multicast and
// NAT change their contexts. Ignores a neighbor that is not a router.
class LinkCounters {
 public:
  explicit LinkCounters(const Timing& timing) : timing_(timing) {}

  // For the results of CompactReader.
  void add_plain_packets(std::span<const Packet> packets);
  void add_arrival(const CapturedPacket& received);
  // For a forwarded packet, or the outer packet of a tunnel.
  void add_departure(const CapturedPacket& sent, RouterId next);
  // For any other packet of this host, which is only compared with the neighbor's arrivals.
  void add_originated_packet(const CapturedPacket& sent, RouterId next);

  std::vector<LinkReading> take_readings();
  // Includes the readings that have been taken.
  std::vector<LinkReading> get_totals() const;

 private:
  LinkReading& get_link(RouterId neighbor);
  // True if the neighbor counts a packet that is sent at `time_us` in the same epoch.
  bool is_interior(int64_t time_us);

  const Timing timing_;
  int64_t epoch_start_us_ = 0;      // For the latest argument of is_interior.
  std::vector<LinkReading> links_;  // By neighbor.
  std::vector<LinkReading> taken_totals_;
};

}  // namespace flowstitch::router

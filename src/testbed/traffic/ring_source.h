#pragma once

#include <string>
#include <vector>

#include "router/capture/packet_source.h"
#include "testbed/traffic/ring_layout.h"

namespace flowstitch::testbed {

// The router's end of a replay ring. Packets that took different paths may be returned out of time
// order. The watermark never exceeds the last `limit_us`. The generator waits while the ring is
// full, so a router must read packets even while it does not record.
class RingSource final : public router::PacketSource {
 public:
  // Skips packets from before `open_time_us`, the current time by the router's clock.
  // Throws InputError if `path` is not a ring.
  RingSource(const std::string& path, int64_t open_time_us);

  size_t read_packets(std::span<router::Packet> packets, int64_t limit_us) override;
  int64_t get_watermark_us() const override;
  std::vector<router::CaptureDrop> take_drops() override;
  std::vector<std::string> get_port_names() const override;

 private:
  size_t read_lane(size_t lane_index, std::span<router::Packet> packets);
  void hold_entry(const RingEntry& entry);
  size_t take_held_packets(std::span<router::Packet> packets);

  RingMemory memory_;
  int64_t open_time_us_;
  int64_t limit_us_ = 0;
  std::vector<uint64_t> positions_;  // Of each lane's first unread entry.
  size_t lane_index_ = 0;            // The lane that holds the packets returned last.
  std::vector<router::CaptureDrop> drops_;
  // Copies of the entries that entered the network before the limit and arrive after it.
  std::vector<uint8_t> held_entries_;
  std::vector<uint8_t> taken_entries_;  // The data of held packets that were returned last.
  int64_t earliest_held_us_ = INT64_MAX;
};

}  // namespace flowstitch::testbed

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "router/capture/packet_source.h"
#include "router/live/captured_packet.h"

namespace flowstitch::router {

// Converts captured packets to the packets that entered the network, and holds them until the
// sampler reads them. docs/live-capture.md has the rules for aggregates, fragments and multicast.
class PacketQueue {
 public:
  PacketQueue() { runs_.reserve(kMaxRunCount); }

  bool is_full() const { return runs_.size() + kMaxRunsPerPacket > kMaxRunCount; }
  bool has_packets() const { return run_index_ < runs_.size(); }

  // Requires !is_full(). Returns false for an aggregate whose segments are unknown.
  bool add_packet(const CapturedPacket& packet, InterfaceRole output);

  // Fills a prefix of `packets` and returns its length. Their data stays valid until clear().
  size_t read_packets(std::span<Packet> packets);
  void clear();

 private:
  static constexpr size_t kMaxRunCount = 256;
  static constexpr size_t kMaxRunsPerPacket = 2;

  // Packets with equal headers: one packet, or the full segments of an aggregate.
  struct Run {
    CapturedPacket packet;
    InterfaceRole output;
    uint32_t count = 1;
  };

  void add_segments(const CapturedPacket& packet, const InterfaceRole& output, uint32_t count,
                    uint32_t ip_size);
  void extend_first_fragment(ByteView fragment);

  std::vector<Run> runs_;
  size_t run_index_ = 0;
};

}  // namespace flowstitch::router

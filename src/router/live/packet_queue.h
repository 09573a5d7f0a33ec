#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "router/capture/packet_source.h"
#include "router/live/captured_packet.h"
#include "router/live/fragment_joiner.h"

namespace flowstitch::router {

// Converts captured packets to the packets that entered the network, and holds them until the
// sampler reads them. docs/live-capture.md has the rules for aggregates, fragments and multicast.
class PacketQueue {
 public:
  PacketQueue();
  PacketQueue(const PacketQueue&) = delete;
  PacketQueue& operator=(const PacketQueue&) = delete;

  // A full queue still accepts packets, because one record can resolve many waiting ones.
  bool is_full() const { return runs_.size() >= kMaxRunCount; }
  bool has_packets() const { return run_index_ < runs_.size(); }

  // Returns false for an aggregate whose segments are unknown.
  bool add_packet(const CapturedPacket& packet, InterfaceRole output);

  // Queues the incomplete datagrams from before `expiry_us`.
  void expire_fragments(int64_t expiry_us) { joiner_.expire_datagrams(expiry_us); }
  int64_t get_earliest_fragment_us() const { return joiner_.get_earliest_time_us(); }

  // Fills a prefix of `packets` and returns its length. Their data stays valid until the next
  // call of any non-const function.
  size_t read_packets(std::span<Packet> packets);
  void clear();

 private:
  static constexpr size_t kMaxRunCount = 256;
  static constexpr size_t kMaxSegmentsPerRead = 128;

  // One packet, or the full segments of an aggregate.
  struct Run {
    CapturedPacket packet;
    InterfaceRole output;
    uint32_t count = 1;
  };

  void add_segments(const CapturedPacket& packet, const InterfaceRole& output, uint32_t first_index,
                    uint32_t count, uint32_t ip_size);

  FragmentJoiner joiner_;
  std::vector<Run> runs_;
  size_t run_index_ = 0;
  std::array<decltype(CapturedPacket::bytes), kMaxSegmentsPerRead> segment_bytes_{};
};

}  // namespace flowstitch::router

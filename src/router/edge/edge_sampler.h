#pragma once

#include "router/edge/packet_reservoir.h"

namespace flowstitch::router {

// Samples the packets that enter or leave the network at this router, with probabilities in
// proportion to their lengths. It does not depend on the flow table, and its memory is fixed.
class EdgeSampler {
 public:
  // `seed` must differ between routers and processes.
  EdgeSampler(const Timing& timing, uint64_t seed);

  void start_epoch(int64_t start_us);
  // The packets lie in the epoch. Does not allocate.
  void add_packets(const PacketSlice& packets);
  // The result lacks the port names and the observed time. start_epoch must follow.
  EdgeSample take_sample();

 private:
  void add_group(const PacketSlice& packets);
  void add_boundary_packet(const ParsedPacket& packet, uint64_t header_hash);

  Timing timing_;
  Epoch epoch_ = 0;
  // A packet that leaves outside these times may have entered in another epoch.
  int64_t interior_begin_us_ = 0;
  int64_t interior_end_us_ = 0;
  PacketReservoir entering_;
  PacketReservoir leaving_;
};

}  // namespace flowstitch::router

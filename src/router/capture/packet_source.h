#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/context.h"

namespace flowstitch::router {

// Values of the tcpdump.org LINKTYPE registry.
inline constexpr uint16_t kLinkTypeEthernet = 1;
inline constexpr uint16_t kLinkTypeRawIp = 101;

struct Packet {
  int64_t time_us = 0;  // By the router's clock.
  const uint8_t* data = nullptr;
  uint16_t size = 0;  // Captured bytes at `data`.
  uint16_t link_type = kLinkTypeRawIp;
  RouterId previous = kNoRouter;
  RouterId next = kNoRouter;
};

// Packets with timestamps in [begin_us, end_us) were, or may have been, lost before the sampler.
struct CaptureDrop {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  uint64_t packet_count = 0;
};

// The capture queue of a router. Used from one thread; no call blocks.
class PacketSource {
 public:
  virtual ~PacketSource() = default;

  // Fills a prefix of `packets` with queued packets whose time_us < limit_us, in any order, and
  // returns its length; 0 means that none is queued. `limit_us` never decreases and never exceeds
  // the router's clock. Packet data stays valid until the next call.
  virtual size_t read_packets(std::span<Packet> packets, int64_t limit_us) = 0;

  // Every packet with an earlier timestamp, since the source was opened, has been returned by
  // read_packets or is covered by a drop that take_drops returns. Never decreases.
  virtual int64_t get_watermark_us() const = 0;

  // Returns the drops detected since the previous call.
  virtual std::vector<CaptureDrop> take_drops() = 0;
};

}  // namespace flowstitch::router

#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "router/capture/ip_layout.h"
#include "router/capture/packet_source.h"
#include "router/live/capture_ring.h"
#include "router/live/interface_monitor.h"
#include "router/live/tunnel_endpoints.h"

namespace flowstitch::router {

// A CompactRecord as the headers of a packet, so that all packets have one parser. The fields that
// it lacks have no meaning, and TCP's sequence number includes the acknowledgment number.
struct ExpandedRecord {
  CaptureRecord header;
  std::array<uint8_t, kIpv6HeaderSize + 16> bytes;
};

// `cursor` must be at a CompactRecord.
ExpandedRecord expand_record(const CaptureRing::Cursor& cursor);

// Converts the times of ClockRecords to the router's clock.
struct RecordClock {
  int64_t boot_us = 0;
  int64_t watermark_us = 0;

  // A record that appears behind the watermark was still in the filter at that time.
  int64_t convert_time(int64_t boot_time_us) const {
    return std::max(watermark_us, boot_us + boot_time_us);
  }
};

// The inner loop of live capture. Reads the CompactRecords that state their context.
class CompactReader {
 public:
  static constexpr size_t kMaxPacketCount = 256;

  // The referenced objects must outlive the reader.
  CompactReader(InterfaceMonitor& monitor, const TunnelEndpoints& endpoints)
      : monitor_(monitor), endpoints_(endpoints) {}

  // Must follow each possible change of an interface's role.
  void clear_contexts() { contexts_.fill({}); }

  // Fills `packets`, at most kMaxPacketCount, from `index` on, and returns the next index. Stops at
  // `limit_us`, and at a record that needs the RecordResolver. The data of a packet stays valid
  // until its index is used again.
  size_t read_packets(CaptureRing::Cursor& cursor, RecordClock clock, int64_t limit_us,
                      std::span<Packet> packets, size_t index);

 private:
  struct CachedContext {
    uint32_t interfaces = UINT32_MAX;  // The bits of both indexes in a CompactRecord.
    std::array<uint16_t, 6> fields{};  // Those of Packet from `previous` on.
  };

  // The same, but also stops at the end of the ring's memory, and at a context that is not cached.
  size_t read_cached_packets(CaptureRing::Cursor& cursor, RecordClock clock, int64_t limit_us,
                             std::span<Packet> packets, size_t index);
  CachedContext& find_context(uint32_t interfaces);
  // Returns false if the record at `cursor` has no context, or if that is cached already.
  bool add_context(const CaptureRing::Cursor& cursor, int64_t earliest_us);

  InterfaceMonitor& monitor_;
  const TunnelEndpoints& endpoints_;
  std::array<CachedContext, 512> contexts_;
  // Each IP version has its own memory, in which the bytes that are never written stay 0.
  std::array<std::array<uint8_t, kIpv4HeaderSize + 16>, kMaxPacketCount> ipv4_headers_{};
  std::array<std::array<uint8_t, kIpv6HeaderSize + 16>, kMaxPacketCount> ipv6_headers_{};
};

}  // namespace flowstitch::router

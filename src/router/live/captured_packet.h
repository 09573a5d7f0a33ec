#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "router/capture/byte_view.h"
#include "router/capture/link_layer.h"
#include "router/live/capture_record.h"
#include "router/live/interface_map.h"
#include "router/live/tunnel_endpoints.h"

namespace flowstitch::router {

// A copy of a record that cannot go from its ring to the sampler as it is.
struct CapturedPacket {
  int64_t time_us = 0;
  InterfaceRole input;
  std::optional<CaptureAggregate> aggregate;  // Its size and offset count from the IP header.
  uint16_t size = 0;
  // One MPLS label, which only conveys the outer TTL to the parser, and the IP packet.
  std::array<uint8_t, kLabelSize + kMaxCapturedBytes> bytes;

  ByteView get_ip_bytes() const { return ByteView(bytes).first(size).subspan(kLabelSize); }
  std::span<uint8_t> get_ip_bytes() { return std::span(bytes).first(size).subspan(kLabelSize); }
  // 0 states that this router lowers the TTL of the IP packet itself, on which merge relies.
  void set_outer_ttl(uint8_t ttl) {
    std::ranges::copy(std::array<uint8_t, kLabelSize>{0, 0, 1, ttl}, bytes.begin());
  }
  uint8_t get_outer_ttl() const { return bytes[kLabelTtlOffset]; }
};

enum class CopyStatus {
  kCopied,
  kNotIp,      // A pseudowire or a malformed packet.
  kTruncated,  // SRv6 headers fill the captured bytes.
};

// Sets the bytes and the aggregate of `packet`, without SRv6 headers that `endpoints` have added.
CopyStatus copy_record(const CaptureRecord& record, const TunnelEndpoints& endpoints,
                       CapturedPacket& packet);

// The following functions require has_ip_header(ip_bytes).

bool is_multicast(ByteView ip_bytes);
// True for what no router forwards, such as neighbor discovery and OSPF's hello packets.
bool is_link_local(ByteView ip_bytes);
// Equal for a packet's arrival and its departure, and for all fragments of a datagram.
uint64_t compute_packet_fingerprint(ByteView ip_bytes);

}  // namespace flowstitch::router

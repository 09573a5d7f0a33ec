#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "common/flow/record.h"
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
  int input_index = 0;
  int output_index = 0;  // Only for a departure. It is negative if a queue has dropped it.
  uint32_t buffer_tag = 0;
  uint32_t cpu = 0;
  bool is_for_other_host = false;
  bool is_reentering = false;  // It comes from another router through an `external` tunnel.
  std::optional<CaptureAggregate> aggregate;  // Its size and offset count from the IP header.
  uint16_t size = 0;
  // One MPLS label, which only conveys the outer TTL to the parser, and the IP packet.
  std::array<uint8_t, kLabelSize + kMaxCapturedBytes> bytes;

  // True if no router has seen the packet before, as far as this one can tell.
  bool is_entering() const {
    return !is_router(input.neighbor) && !input.is_scrubber && !is_reentering;
  }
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
// True for what is meant for one link, such as neighbor discovery and OSPF's hello packets.
bool is_link_local(ByteView ip_bytes);

// The fields by which a departure is compared with an arrival.
struct PacketSummary {
  FlowKey key;
  uint32_t ip_size = 0;
  uint32_t identification = 0;  // 0 for an IPv6 packet without a fragment header.
  uint32_t fragment_offset = 0;
  bool is_fragment = false;
  uint8_t ttl = 0;
  // UDP's length or TCP's numbers, which neither NAT nor fragmentation changes.
  uint32_t transport_value = 0;
};

PacketSummary summarize_packet(ByteView ip_bytes);
// The kernel gives an IPv6 packet a new identification when it fragments it again.
inline uint32_t get_stable_identification(const PacketSummary& summary) {
  return summary.key.ip_version == 4 ? summary.identification : 0;
}
// For two packets in one buffer. Compares the fields that NAT keeps.
inline bool may_be_translated_packet(const PacketSummary& received, const PacketSummary& sent) {
  return received.key.protocol == sent.key.protocol && received.ip_size == sent.ip_size &&
         received.identification == sent.identification;
}
bool are_fragments_of_one_datagram(const PacketSummary& first, const PacketSummary& second);

}  // namespace flowstitch::router

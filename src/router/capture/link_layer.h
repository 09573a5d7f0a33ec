#pragma once

#include "router/capture/byte_view.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::router {

inline constexpr size_t kEtherTypeOffset = 12;
inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeIpv6 = 0x86DD;
inline constexpr size_t kLabelSize = 4;
inline constexpr size_t kLabelTtlOffset = 3;

struct IpHeaderLocation {
  ParseStatus status = ParseStatus::kParsed;
  ByteView bytes;         // From the IP header to the end of the frame; may be empty.
  uint8_t label_ttl = 0;  // Of the top MPLS label.
};

// Skips the link header and any VLAN tags, MPLS labels, pseudowire, PPPoE and SNAP headers.
IpHeaderLocation skip_link_headers(uint16_t link_type, ByteView frame);

// The same, without a call for raw IP and untagged Ethernet.
inline IpHeaderLocation find_ip_header(uint16_t link_type, ByteView frame) {
  if (link_type == kLinkTypeRawIp) return {ParseStatus::kParsed, frame};
  if (link_type == kLinkTypeEthernet && frame.size() >= kEtherTypeOffset + 2) {
    const uint16_t ether_type = read_big_endian_16(frame, kEtherTypeOffset);
    // One branch for both types, which a mix of IPv4 and IPv6 does not mispredict.
    if (std::min(ether_type ^ kEtherTypeIpv4, ether_type ^ kEtherTypeIpv6) == 0) {
      return {ParseStatus::kParsed, frame.subspan(kEtherTypeOffset + 2)};
    }
  }
  return skip_link_headers(link_type, frame);
}

}  // namespace flowstitch::router

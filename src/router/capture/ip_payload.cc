#include "router/capture/ip_payload.h"

#include <netinet/in.h>

#include "router/capture/ip_layout.h"

namespace flowstitch::router {
namespace {

constexpr uint16_t kIpv4MoreFragmentsFlag = 0x2000;
constexpr size_t kIpv6FragmentHeaderSize = 8;
constexpr uint16_t kIpv6FragmentOffsetMask = 0xFFF8;

// Returns 0 if `protocol` is not an extension header. `length_field` is the header's second byte.
size_t get_extension_header_size(uint8_t protocol, size_t length_field) {
  switch (protocol) {
    case IPPROTO_HOPOPTS:
    case IPPROTO_ROUTING:
    case IPPROTO_DSTOPTS:
      return 8 * (length_field + 1);
    case IPPROTO_AH:
      return 4 * (length_field + 2);
    case IPPROTO_FRAGMENT:
      return kIpv6FragmentHeaderSize;
    default:
      return 0;
  }
}

void skip_extension_headers(IpPayload& payload) {
  while (payload.bytes.size() >= 4 && payload.fragment_offset == 0) {
    const ByteView header = payload.bytes;
    const size_t header_size = get_extension_header_size(payload.protocol, header[1]);
    if (header_size == 0) return;
    payload.has_routing_header |= payload.protocol == IPPROTO_ROUTING;
    if (payload.protocol == IPPROTO_FRAGMENT) {
      payload.is_fragment = true;
      payload.fragment_offset = read_big_endian_16(header, 2) & kIpv6FragmentOffsetMask;
      if (header.size() >= kIpv6FragmentHeaderSize) {
        payload.identification =
            uint32_t{read_big_endian_16(header, 4)} << 16 | read_big_endian_16(header, 6);
      }
    }
    payload.protocol = header[0];
    payload.bytes = skip_bytes(header, header_size);
  }
}

}  // namespace

bool has_ip_header(ByteView packet) {
  if (packet.empty()) return false;
  const IpLayout& layout = kIpLayouts[packet[0]];
  return layout.header_size != 0 && packet.size() >= layout.min_size;
}

ByteView get_ip_addresses(ByteView packet) {
  const IpLayout& layout = kIpLayouts[packet[0]];
  const size_t address_size = layout.destination_offset - layout.source_offset;
  return packet.subspan(layout.source_offset, 2 * address_size);
}

uint32_t get_ip_size(ByteView packet) {
  const IpLayout& layout = kIpLayouts[packet[0]];
  return read_big_endian_16(packet, layout.length_offset) + layout.uncounted_size;
}

uint8_t get_ip_ttl(ByteView packet) { return packet[kIpLayouts[packet[0]].ttl_offset]; }

IpPayload find_ip_payload(ByteView packet) {
  const IpLayout& layout = kIpLayouts[packet[0]];
  IpPayload payload{skip_bytes(packet, layout.header_size), packet[layout.protocol_offset]};
  if (layout.ip_version == 6) {
    skip_extension_headers(payload);
    return payload;
  }
  const uint16_t fragment_field = read_big_endian_16(packet, 6);
  payload.is_fragment = (fragment_field & (kIpv4MoreFragmentsFlag | kIpv4FragmentOffsetMask)) != 0;
  payload.has_more_fragments = (fragment_field & kIpv4MoreFragmentsFlag) != 0;
  payload.fragment_offset = 8 * (fragment_field & kIpv4FragmentOffsetMask);
  payload.identification = read_big_endian_16(packet, 4);
  return payload;
}

}  // namespace flowstitch::router

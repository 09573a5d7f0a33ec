#include "capture/packet_parser.h"

#include <netinet/in.h>

#include <cstring>

#include "capture/byte_view.h"
#include "capture/link_layer.h"

namespace flowstitch {
namespace {

constexpr size_t kIpv4HeaderSize = 20;
constexpr size_t kIpv6HeaderSize = 40;
constexpr size_t kIpv6FragmentHeaderSize = 8;
constexpr uint16_t kIpv4FragmentOffsetMask = 0x1FFF;
constexpr uint16_t kIpv6FragmentOffsetMask = 0xFFF8;
constexpr size_t kTcpFlagsOffset = 13;

enum class PortLayout : uint8_t { kNone, kTwoPorts, kTypeAndCode };

// By IP protocol. A table, so that a mix of TCP and UDP causes no branch misprediction.
constexpr auto kPortLayouts = [] {
  std::array<PortLayout, 256> layouts{};
  for (const int protocol :
       {IPPROTO_TCP, IPPROTO_UDP, IPPROTO_DCCP, IPPROTO_SCTP, IPPROTO_UDPLITE}) {
    layouts[protocol] = PortLayout::kTwoPorts;
  }
  layouts[IPPROTO_ICMP] = layouts[IPPROTO_ICMPV6] = PortLayout::kTypeAndCode;
  return layouts;
}();

void parse_transport(uint8_t protocol, ByteView header, ParsedPacket& parsed) {
  if (kPortLayouts[protocol] == PortLayout::kTwoPorts && header.size() >= 4) {
    const uint8_t flag_mask = -static_cast<uint8_t>(protocol == IPPROTO_TCP);
    if (header.size() > kTcpFlagsOffset) parsed.tcp_flags = header[kTcpFlagsOffset] & flag_mask;
    parsed.key.src_port = read_big_endian_16(header, 0);
    parsed.key.dst_port = read_big_endian_16(header, 2);
  } else if (kPortLayouts[protocol] == PortLayout::kTypeAndCode && header.size() >= 2) {
    parsed.key.dst_port = read_big_endian_16(header, 0);
  }
}

ParseStatus parse_ipv4(ByteView header, ParsedPacket& parsed) {
  if (header.size() < kIpv4HeaderSize) return ParseStatus::kTruncated;
  const size_t header_size = size_t{4} * (header[0] & 0x0F);
  if (header_size < kIpv4HeaderSize) return ParseStatus::kMalformed;
  parsed.ip_length = read_big_endian_16(header, 2);
  parsed.key.protocol = header[9];
  memcpy(parsed.key.src_addr.data(), &header[12], 4);
  memcpy(parsed.key.dst_addr.data(), &header[16], 4);
  if ((read_big_endian_16(header, 6) & kIpv4FragmentOffsetMask) == 0) {
    parse_transport(header[9], skip_bytes(header, header_size), parsed);
  }
  return ParseStatus::kParsed;
}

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

ParseStatus parse_ipv6(ByteView header, ParsedPacket& parsed) {
  if (header.size() < kIpv6HeaderSize) return ParseStatus::kTruncated;
  parsed.ip_length = read_big_endian_16(header, 4) + kIpv6HeaderSize;
  parsed.key.ip_version = 6;
  parsed.key.protocol = header[6];
  memcpy(parsed.key.src_addr.data(), &header[8], sizeof(IpAddress));
  memcpy(parsed.key.dst_addr.data(), &header[24], sizeof(IpAddress));
  ByteView payload = skip_bytes(header, kIpv6HeaderSize);
  while (payload.size() >= 4) {
    const size_t extension_size = get_extension_header_size(parsed.key.protocol, payload[1]);
    if (extension_size == 0) break;
    const bool is_non_first_fragment =
        parsed.key.protocol == IPPROTO_FRAGMENT &&
        (read_big_endian_16(payload, 2) & kIpv6FragmentOffsetMask) != 0;
    parsed.key.protocol = payload[0];
    if (is_non_first_fragment) return ParseStatus::kParsed;
    payload = skip_bytes(payload, extension_size);
  }
  parse_transport(parsed.key.protocol, payload, parsed);
  return ParseStatus::kParsed;
}

}  // namespace

ParseStatus parse_packet(const Packet& packet, ParsedPacket& parsed) {
  const auto [status, header] = find_ip_header(packet.link_type, {packet.data, packet.size});
  if (status != ParseStatus::kParsed) return status;
  if (header.empty()) return ParseStatus::kTruncated;
  parsed = {};
  switch (header[0] >> 4) {
    case 4:
      return parse_ipv4(header, parsed);
    case 6:
      return parse_ipv6(header, parsed);
    default:
      return ParseStatus::kMalformed;
  }
}

[[gnu::flatten]] size_t parse_packets(std::span<const Packet> packets, size_t count,
                                      ParsedPacket* parsed, ParseStatusCounts& status_counts) {
  constexpr size_t kPrefetchDistance = 48;
  constexpr size_t kLastHeaderOffset = 63;
  ParsedPacket* next = parsed;
  for (size_t index = 0; index < count; ++index) {
    if (index + 2 * kPrefetchDistance < packets.size()) {
      __builtin_prefetch(&packets[index + 2 * kPrefetchDistance]);
      __builtin_prefetch(packets[index + kPrefetchDistance].data);
      __builtin_prefetch(packets[index + kPrefetchDistance].data + kLastHeaderOffset);
    }
    const ParseStatus status = parse_packet(packets[index], *next);
    if (status == ParseStatus::kParsed) [[likely]] {
      next++->packet = &packets[index];
    } else {
      ++status_counts[static_cast<size_t>(status)];
    }
  }
  status_counts[static_cast<size_t>(ParseStatus::kParsed)] += next - parsed;
  return next - parsed;
}

}  // namespace flowstitch

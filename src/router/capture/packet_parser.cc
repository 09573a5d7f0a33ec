#include "router/capture/packet_parser.h"

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "router/capture/byte_view.h"
#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/capture/link_layer.h"
#include "router/capture/vector_parser.h"

namespace flowstitch::router {
namespace {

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

void read_address(const uint8_t* field, const IpLayout& layout, IpAddress& address) {
  if (layout.ip_version == 6) {
    memcpy(address.data(), field, address.size());
  } else {
    address = {};
    memcpy(address.data(), field, sizeof(in_addr));
  }
}

void parse_two_ports(uint8_t protocol, ByteView header, ParsedPacket& parsed) {
  const size_t has_flags = size_t{protocol == IPPROTO_TCP} & (header.size() > kTcpFlagsOffset);
  parsed.tcp_flags = header[kTcpFlagsOffset & -has_flags] & -has_flags;
  parsed.key.src_port = read_big_endian_16(header, 0);
  parsed.key.dst_port = read_big_endian_16(header, 2);
}

// Scanners divide the TCP header among 8-byte fragments, so that the second one holds the flags.
void parse_later_fragment(size_t fragment_offset, ByteView payload, ParsedPacket& parsed) {
  if (parsed.key.protocol == IPPROTO_TCP && fragment_offset <= kTcpFlagsOffset &&
      fragment_offset + payload.size() > kTcpFlagsOffset) {
    parsed.tcp_flags = payload[kTcpFlagsOffset - fragment_offset];
  }
}

// The length field is 0 in a packet that awaits segmentation offload and in a jumbogram, but also
// in an IPv6 packet without a payload, which link padding may follow.
uint32_t compute_ip_length(ByteView header, const IpLayout& layout, uint32_t uncaptured_size) {
  const uint32_t length_field = read_big_endian_16(header, layout.length_offset);
  if (length_field != 0 || header[layout.protocol_offset] == IPPROTO_NONE) [[likely]]
    return length_field + layout.uncounted_size;
  return header.size() + uncaptured_size;
}

// Handles fragments, IPv6 extension headers, ICMP and truncated payloads.
[[gnu::noinline]] void parse_uncommon_payload(ByteView packet, ParsedPacket& parsed) {
  const IpPayload ip_payload = find_ip_payload(packet);
  const ByteView payload = ip_payload.bytes;
  parsed.key.protocol = ip_payload.protocol;
  if (ip_payload.fragment_offset != 0) {
    return parse_later_fragment(ip_payload.fragment_offset, payload, parsed);
  }
  const PortLayout layout = kPortLayouts[parsed.key.protocol];
  if (layout == PortLayout::kTwoPorts && payload.size() >= 4) {
    parse_two_ports(parsed.key.protocol, payload, parsed);
  } else if (layout == PortLayout::kTypeAndCode && payload.size() >= 2) {
    parsed.key.dst_port = read_big_endian_16(payload, 0);
  }
}

}  // namespace

bool has_ports(uint8_t protocol) { return kPortLayouts[protocol] != PortLayout::kNone; }

ParseStatus parse_packet(const Packet& packet, ParsedPacket& parsed) {
  const auto [status, header, label_ttl] =
      find_ip_header(packet.link_type, {packet.data, packet.size});
  if (status != ParseStatus::kParsed) return status;
  if (header.empty()) [[unlikely]]
    return ParseStatus::kTruncated;
  const IpLayout& layout = kIpLayouts[header[0]];
  if (header.size() < layout.min_size) [[unlikely]]
    return ParseStatus::kTruncated;
  if (layout.header_size == 0) [[unlikely]]
    return ParseStatus::kMalformed;

  const uint8_t protocol = header[layout.protocol_offset];
  FlowKey& key = parsed.key;
  read_address(&header[layout.source_offset], layout, key.src_addr);
  read_address(&header[layout.destination_offset], layout, key.dst_addr);
  key.src_port = key.dst_port = key.padding = 0;
  key.protocol = protocol;
  key.ip_version = layout.ip_version;
  parsed.ip_length = compute_ip_length(header, layout, packet.uncaptured_size);
  parsed.ttl = label_ttl << 8 | header[layout.ttl_offset];
  parsed.tcp_flags = parsed.frame_offset = 0;
  parsed.copy_metadata(packet);
  const size_t unpadded_size = std::clamp<size_t>(parsed.ip_length, layout.min_size, header.size());
  const ByteView payload = skip_bytes(header.first(unpadded_size), layout.header_size);
  const bool is_later_fragment = (read_big_endian_16(header, 6) & layout.fragment_offset_mask) != 0;
  if (!is_later_fragment && kPortLayouts[protocol] == PortLayout::kTwoPorts && payload.size() >= 4)
      [[likely]] {
    parse_two_ports(protocol, payload, parsed);
  } else {
    parse_uncommon_payload(header.first(unpadded_size), parsed);
  }
  return ParseStatus::kParsed;
}

[[gnu::flatten]] size_t parse_packets(std::span<const Packet> packets, ParsedPacket* parsed,
                                      PacketDetails* details, ParseStatusCounts& status_counts,
                                      std::span<const Packet> upcoming_packets) {
  std::array<uint16_t, kMaxParsedPacketCount> other_indexes;
  const size_t other_count =
      parse_common_packets(packets, parsed, details, upcoming_packets, other_indexes.data());
  size_t parsed_count = packets.size();
  for (const size_t index : std::span(other_indexes).first(other_count)) {
    details[index] = {};
    const ParseStatus status = parse_packet(packets[index], parsed[index]);
    if (status == ParseStatus::kParsed) continue;
    ++status_counts[static_cast<size_t>(status)];
    --parsed_count;
    parsed[index].key.ip_version = 0;
  }
  if (parsed_count < packets.size()) {
    for (size_t index = 0, kept_count = 0; index < packets.size(); ++index) {
      if (parsed[index].key.ip_version == 0) continue;
      parsed[index].frame_offset = index - kept_count;
      details[kept_count] = details[index];
      parsed[kept_count++] = parsed[index];
    }
  }
  status_counts[static_cast<size_t>(ParseStatus::kParsed)] += parsed_count;
  return parsed_count;
}

}  // namespace flowstitch::router

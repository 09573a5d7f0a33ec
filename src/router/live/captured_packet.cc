#include "router/live/captured_packet.h"

#include <netinet/icmp6.h>

#include <cstring>

#include "router/capture/ip_payload.h"
#include "router/capture/packet_identity.h"
#include "router/capture/packet_parser.h"
#include "router/live/capture_ring.h"

namespace flowstitch::router {
namespace {

constexpr size_t kBothPortsSize = 4;

ByteView skip_label_stack(ByteView bytes) {
  bool is_bottom_of_stack = false;
  while (!is_bottom_of_stack && !bytes.empty()) {
    is_bottom_of_stack = bytes.size() >= kLabelSize && (bytes[2] & 1) != 0;
    bytes = skip_bytes(bytes, kLabelSize);
  }
  return bytes;
}

ByteView get_destination_address(ByteView ip_bytes) {
  const ByteView addresses = get_ip_addresses(ip_bytes);
  return addresses.last(addresses.size() / 2);
}

uint32_t read_transport_value(ByteView ip_bytes, const IpPayload& payload) {
  if (payload.fragment_offset != 0 || payload.bytes.size() < kUdpChecksumOffset) return 0;
  if (payload.protocol == IPPROTO_TCP) return sum_tcp_numbers(payload.bytes);
  if (payload.protocol != IPPROTO_UDP) return 0;
  if (payload.is_fragment) return read_big_endian_16(payload.bytes, kBothPortsSize);
  // A compact record omits the field.
  return get_ip_size(ip_bytes) - (payload.bytes.data() - ip_bytes.data());
}

}  // namespace

CopyStatus copy_record(const CaptureRecord& record, const TunnelEndpoints& endpoints,
                       CapturedPacket& packet) {
  const ByteView bytes = get_captured_bytes(record);
  const ByteView outer = (record.flags & kRecordHasLabels) != 0 ? skip_label_stack(bytes) : bytes;
  if (!has_ip_header(outer)) return CopyStatus::kNotIp;
  const ByteView inner = endpoints.skip_srv6_headers(outer);
  if (!has_ip_header(inner)) {
    return bytes.size() == kMaxCapturedBytes ? CopyStatus::kTruncated : CopyStatus::kNotIp;
  }
  if (bytes.size() == kMaxCapturedBytes && inner.size() < outer.size() &&
      find_ip_payload(inner).bytes.size() < kBothPortsSize) {
    return CopyStatus::kTruncated;
  }
  if (outer.size() < bytes.size()) {
    packet.set_outer_ttl(bytes[kLabelTtlOffset]);
  } else {
    packet.set_outer_ttl(inner.size() < outer.size() ? get_ip_ttl(outer) : 0);
  }
  packet.size = kLabelSize + inner.size();
  std::ranges::copy(inner, packet.get_ip_bytes().begin());
  packet.aggregate.reset();
  if ((record.flags & kRecordIsAggregate) != 0) {
    CaptureAggregate& aggregate = packet.aggregate.emplace();
    memcpy(&aggregate, bytes.data() + bytes.size(), sizeof(aggregate));
    const size_t ip_offset = bytes.size() - inner.size();
    aggregate.size -= ip_offset;
    aggregate.header_size -= ip_offset;
  }
  return CopyStatus::kCopied;
}

bool is_multicast(ByteView ip_bytes) {
  const ByteView address = get_destination_address(ip_bytes);
  return address.size() == sizeof(in_addr) ? address[0] >> 4 == 0xE : address[0] == 0xFF;
}

bool is_link_local(ByteView ip_bytes) {
  const ByteView address = get_destination_address(ip_bytes);
  const uint16_t prefix = read_big_endian_16(address, 0);
  if (address.size() == sizeof(in_addr)) return prefix == 0xE000 && address[2] == 0;  // 224.0.0/24
  if (prefix == 0xFE80 || prefix == 0xFF02) return true;
  const IpPayload payload = find_ip_payload(ip_bytes);
  return payload.protocol == IPPROTO_ICMPV6 && get_ip_ttl(ip_bytes) == UINT8_MAX &&
         !payload.is_fragment && !payload.bytes.empty() && payload.bytes[0] >= ND_ROUTER_SOLICIT &&
         payload.bytes[0] <= ND_REDIRECT;
}

PacketSummary summarize_packet(ByteView ip_bytes) {
  ParsedPacket parsed;
  parse_packet({.data = ip_bytes.data(), .size = static_cast<uint16_t>(ip_bytes.size())}, parsed);
  const IpPayload payload = find_ip_payload(ip_bytes);
  return {parsed.key,
          get_ip_size(ip_bytes),
          payload.identification,
          payload.fragment_offset,
          payload.is_fragment,
          get_ip_ttl(ip_bytes),
          read_transport_value(ip_bytes, payload)};
}

bool are_fragments_of_one_datagram(const PacketSummary& first, const PacketSummary& second) {
  return first.is_fragment && second.is_fragment && first.identification == second.identification &&
         first.key.src_addr == second.key.src_addr && first.key.dst_addr == second.key.dst_addr &&
         (first.key.ip_version == 6 || first.key.protocol == second.key.protocol);
}

}  // namespace flowstitch::router

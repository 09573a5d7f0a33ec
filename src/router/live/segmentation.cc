#include "router/live/segmentation.h"

#include <netinet/in.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/capture/link_layer.h"
#include "router/capture/packet_identity.h"

namespace flowstitch::router {
namespace {

constexpr size_t kWordBytes = 4;

// Returns the IP packet inside, or an empty view.
ByteView skip_gre_header(ByteView bytes) {
  constexpr unsigned kOptionalWordFlags = 0xB0;  // Checksum, key and sequence number.
  constexpr uint16_t kEtherTypeEthernet = 0x6558;
  if (bytes.size() < kWordBytes) return {};
  const ByteView payload =
      skip_bytes(bytes, kWordBytes * (1 + std::popcount(bytes[0] & kOptionalWordFlags)));
  const uint16_t ether_type = read_big_endian_16(bytes, 2);
  if (ether_type == kEtherTypeEthernet) return find_ip_header(kLinkTypeEthernet, payload).bytes;
  return ether_type == kEtherTypeIpv4 || ether_type == kEtherTypeIpv6 ? payload : ByteView{};
}

std::optional<uint32_t> find_tcp_header_end(ByteView headers, size_t tcp_offset) {
  constexpr size_t kDataOffsetOffset = 12;
  if (tcp_offset + kDataOffsetOffset >= headers.size()) return {};
  return tcp_offset + kWordBytes * (headers[tcp_offset + kDataOffsetOffset] >> 4);
}

// The size of the headers that precede the payload of an aggregate.
std::optional<uint32_t> compute_header_size(ByteView headers) {
  constexpr size_t kUdpHeaderSize = 8;
  for (ByteView packet = headers; has_ip_header(packet);) {
    const IpPayload payload = find_ip_payload(packet);
    if (payload.bytes.empty()) break;
    const size_t offset = headers.size() - payload.bytes.size();
    switch (payload.protocol) {
      case IPPROTO_TCP:
        return find_tcp_header_end(headers, offset);
      case IPPROTO_UDP:
        return offset + kUdpHeaderSize;
      case IPPROTO_GRE:
        packet = skip_gre_header(payload.bytes);
        break;
      case IPPROTO_IPIP:
      case IPPROTO_IPV6:
        packet = payload.bytes;
        break;
      default:
        return {};
    }
  }
  return {};
}

// An IPv6 aggregate above 64 KiB may state its length in a header that its segments do not have.
uint32_t get_jumbo_header_size(ByteView headers) {
  constexpr uint32_t kJumboHeaderSize = 8;
  const IpLayout& layout = kIpLayouts[headers[0]];
  const bool is_jumbogram = layout.ip_version == 6 && get_ip_size(headers) == kIpv6HeaderSize &&
                            headers[layout.protocol_offset] == IPPROTO_HOPOPTS;
  return is_jumbogram ? kJumboHeaderSize : 0;
}

void add_to_big_endian(std::span<uint8_t> field, uint64_t addend) {
  for (size_t index = field.size(); index-- > 0; addend >>= 8) {
    addend += field[index];
    field[index] = static_cast<uint8_t>(addend);
  }
}

}  // namespace

std::optional<Segments> compute_segments(ByteView headers, const CaptureAggregate& aggregate) {
  const uint32_t segment_size = aggregate.segment_size;
  const std::optional<uint32_t> header_size =
      aggregate.inner_tcp_offset != 0 ? find_tcp_header_end(headers, aggregate.inner_tcp_offset)
                                      : compute_header_size(headers);
  if (segment_size == 0 || !header_size || *header_size > aggregate.size ||
      *header_size + segment_size > UINT16_MAX) {
    return {};
  }
  const uint32_t repeated_size = *header_size - get_jumbo_header_size(headers);
  const uint32_t payload_size = aggregate.size - *header_size;
  const uint32_t count = std::max((payload_size + segment_size - 1) / segment_size, 1U);
  return Segments{count, repeated_size + segment_size,
                  repeated_size + payload_size - (count - 1) * segment_size};
}

void advance_segment_identity(std::span<uint8_t> headers, uint32_t segment_count,
                              const CaptureAggregate& aggregate) {
  const IpPayload payload = find_ip_payload(headers);
  const std::span<uint8_t> transport = headers.last(payload.bytes.size());
  const std::span<uint8_t> identification =
      headers.subspan(kIpv4IdentificationOffset, headers[0] >> 4 == 4 ? 2 : 0);
  if (payload.protocol == IPPROTO_TCP && transport.size() >= kTcpSequenceOffset + kWordBytes) {
    add_to_big_endian(identification, segment_count);
    add_to_big_endian(transport.subspan(kTcpSequenceOffset, kWordBytes),
                      uint64_t{segment_count} * aggregate.segment_size);
    return;
  }
  std::ranges::fill(identification, 0);
  if (payload.protocol == IPPROTO_UDP && transport.size() >= kUdpChecksumOffset + 2) {
    std::ranges::fill(transport.subspan(kUdpChecksumOffset, 2), 0);
  }
}

void set_ip_size(std::span<uint8_t> headers, uint32_t ip_size) {
  const IpLayout& layout = kIpLayouts[headers[0]];
  const uint16_t length = htons(ip_size - layout.uncounted_size);
  memcpy(&headers[layout.length_offset], &length, sizeof(length));
}

}  // namespace flowstitch::router

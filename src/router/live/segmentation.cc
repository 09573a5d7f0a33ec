#include "router/live/segmentation.h"

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/capture/packet_identity.h"

namespace flowstitch::router {
namespace {

constexpr size_t kWordBytes = 4;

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
  const uint32_t header_size = aggregate.header_size;
  if (segment_size == 0 || header_size <= kIpLayouts[headers[0]].header_size ||
      header_size > aggregate.size || header_size + segment_size > UINT16_MAX) {
    return {};
  }
  const uint32_t repeated_size = header_size - get_jumbo_header_size(headers);
  const uint32_t payload_size = aggregate.size - header_size;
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

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace flowstitch::router {

inline constexpr size_t kIpv4HeaderSize = 20;
inline constexpr size_t kIpv6HeaderSize = 40;
inline constexpr uint16_t kIpv4FragmentOffsetMask = 0x1FFF;
inline constexpr size_t kTcpFlagsOffset = 13;

// The offsets of the fields of an IP header.
struct IpLayout {
  uint8_t ip_version = 0;
  uint8_t min_size = 0;
  uint8_t header_size = 0;  // 0 if the header is malformed.
  uint8_t length_offset = 0;
  uint8_t uncounted_size = 0;  // What the length field omits.
  uint8_t protocol_offset = 0;
  uint8_t ttl_offset = 0;
  uint8_t source_offset = 0;
  uint8_t destination_offset = 0;
  uint16_t fragment_offset_mask = 0;
};

// By the first byte of the header.
inline constexpr auto kIpLayouts = [] {
  std::array<IpLayout, 256> layouts{};
  for (uint8_t low_bits = 0; low_bits < 16; ++low_bits) {
    const uint8_t ipv4_size = 4 * low_bits;
    layouts[0x40 + low_bits] = {.ip_version = 4,
                                .min_size = kIpv4HeaderSize,
                                .header_size = ipv4_size < kIpv4HeaderSize ? uint8_t{0} : ipv4_size,
                                .length_offset = 2,
                                .protocol_offset = 9,
                                .ttl_offset = 8,
                                .source_offset = 12,
                                .destination_offset = 16,
                                .fragment_offset_mask = kIpv4FragmentOffsetMask};
    layouts[0x60 + low_bits] = {.ip_version = 6,
                                .min_size = kIpv6HeaderSize,
                                .header_size = kIpv6HeaderSize,
                                .length_offset = 4,
                                .uncounted_size = kIpv6HeaderSize,
                                .protocol_offset = 6,
                                .ttl_offset = 7,
                                .source_offset = 8,
                                .destination_offset = 24};
  }
  return layouts;
}();

}  // namespace flowstitch::router

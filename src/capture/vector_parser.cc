#include "capture/vector_parser.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif
#include <netinet/in.h>

#include "capture/ip_layout.h"
#include "capture/link_layer.h"

namespace flowstitch {

#ifdef __x86_64__
namespace {

// A window holds the EtherType, the headers that follow, and a last byte of zero.
constexpr size_t kWindowIpOffset = 2;
constexpr size_t kWindowZeroOffset = 63;
using VectorBytes = std::array<uint8_t, 64>;
static_assert(sizeof(ParsedPacket) == sizeof(VectorBytes));

// Recognizes and converts the windows of one IP version and protocol.
struct alignas(64) PacketPattern {
  constexpr PacketPattern(uint8_t first_byte, uint8_t protocol) {
    const IpLayout& layout = kIpLayouts[first_byte];
    set_expected_bits(layout, first_byte, protocol);
    set_permutation(layout, protocol);
    addends[offsetof(FlowKey, ip_version)] = layout.ip_version;
    addends[offsetof(ParsedPacket, ip_length)] = layout.uncounted_size;
  }

  constexpr void set_expected_bits(const IpLayout& layout, uint8_t first_byte, uint8_t protocol) {
    const auto expect_bits = [&](size_t offset, int value, int mask) {
      expected[offset] = static_cast<uint8_t>(value);
      compared_bits[offset] = static_cast<uint8_t>(mask);
    };
    const bool is_ipv4 = layout.ip_version == 4;
    const uint16_t ether_type = is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6;
    expect_bits(0, ether_type >> 8, 0xFF);
    expect_bits(1, ether_type, 0xFF);
    expect_bits(kWindowIpOffset, first_byte, is_ipv4 ? 0xFF : 0xF0);
    expect_bits(kWindowIpOffset + 6, 0, layout.fragment_offset_mask >> 8);
    expect_bits(kWindowIpOffset + 7, 0, layout.fragment_offset_mask);
    expect_bits(kWindowIpOffset + layout.protocol_offset, protocol, 0xFF);
  }

  constexpr void set_permutation(const IpLayout& layout, uint8_t protocol) {
    const auto copy_bytes = [&](size_t target, size_t source, size_t count) {
      for (size_t index = 0; index < count; ++index) {
        permutation[target + index] = static_cast<uint8_t>(kWindowIpOffset + source + index);
      }
    };
    const auto copy_big_endian_16 = [&](size_t target, size_t source) {
      copy_bytes(target, source + 1, 1);
      copy_bytes(target + 1, source, 1);
    };
    const size_t address_size = layout.destination_offset - layout.source_offset;
    permutation.fill(kWindowZeroOffset);
    copy_bytes(offsetof(FlowKey, src_addr), layout.source_offset, address_size);
    copy_bytes(offsetof(FlowKey, dst_addr), layout.destination_offset, address_size);
    copy_big_endian_16(offsetof(FlowKey, src_port), layout.header_size);
    copy_big_endian_16(offsetof(FlowKey, dst_port), layout.header_size + 2);
    copy_bytes(offsetof(FlowKey, protocol), layout.protocol_offset, 1);
    copy_big_endian_16(offsetof(ParsedPacket, ip_length), layout.length_offset);
    if (protocol == IPPROTO_TCP) {
      copy_bytes(offsetof(ParsedPacket, tcp_flags), layout.header_size + kTcpFlagsOffset, 1);
    }
  }

  VectorBytes expected{};
  VectorBytes compared_bits{};
  VectorBytes permutation{};  // For each byte of the ParsedPacket, its offset in the window.
  VectorBytes addends{};      // Added to the result as 32-bit integers.
};

constexpr std::array<PacketPattern, 4> kPacketPatterns = {
    {{0x45, IPPROTO_TCP}, {0x45, IPPROTO_UDP}, {0x60, IPPROTO_TCP}, {0x60, IPPROTO_UDP}}};

[[gnu::target("avx512vbmi,avx512bw,bmi2")]] size_t match_patterns(std::span<const Packet> packets,
                                                                  ParsedPacket* parsed) {
  constexpr size_t kPortsSize = 4;
  const uint16_t link_type = packets.front().link_type;
  if (link_type != kLinkTypeEthernet && link_type != kLinkTypeRawIp) return 0;
  const size_t link_size = link_type == kLinkTypeEthernet ? kEtherTypeOffset + 2 : 0;
  // Bytes that are not loaded, such as the EtherType of raw IP, take their expected values.
  const uint64_t loadable_bytes =
      INT64_MAX & (UINT64_MAX << (link_size == 0 ? kWindowIpOffset : 0));
  size_t count = 0;
  for (const Packet& packet : packets) {
    if (packet.link_type != link_type || packet.size < link_size + kIpv4HeaderSize) break;
    const uint8_t* header = packet.data + link_size;
    const size_t size = packet.size - link_size;
    const size_t is_ipv6 = header[0] >> 5 & 1;
    const IpLayout& layout = kIpLayouts[header[0]];
    const PacketPattern& pattern =
        kPacketPatterns[2 * is_ipv6 + header[layout.protocol_offset] % 2];
    const __m512i expected = _mm512_load_si512(&pattern.expected);
    const __m512i window = _mm512_mask_loadu_epi8(
        expected, _bzhi_u64(loadable_bytes, std::min(kWindowIpOffset + size, kWindowZeroOffset)),
        header - kWindowIpOffset);
    const __m512i compared_bits = _mm512_load_si512(&pattern.compared_bits);
    if (size < layout.header_size + kPortsSize ||
        _mm512_test_epi32_mask(window ^ expected, compared_bits) != 0) {
      break;
    }
    const __m512i fields =
        _mm512_maskz_permutexvar_epi8(UINT64_MAX, _mm512_load_si512(&pattern.permutation), window);
    ParsedPacket& result = parsed[count++];
    _mm512_store_si512(&result, _mm512_add_epi32(fields, _mm512_load_si512(&pattern.addends)));
    result.copy_metadata(packet);
  }
  return count;
}

}  // namespace

size_t parse_common_packets(std::span<const Packet> packets, ParsedPacket* parsed) {
  const bool is_supported = __builtin_cpu_supports("avx512vbmi");
  return is_supported && !packets.empty() ? match_patterns(packets, parsed) : 0;
}
#else
size_t parse_common_packets(std::span<const Packet> /*packets*/, ParsedPacket* /*parsed*/) {
  return 0;
}
#endif

}  // namespace flowstitch

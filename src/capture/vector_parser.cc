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

constexpr size_t kVectorSize = 16;
constexpr size_t kPortsSize = 4;
constexpr uint8_t kZeroByte = 0x80;  // In a shuffle.
using VectorBytes = std::array<uint8_t, kVectorSize>;

// The third vector of a ParsedPacket has the rest of the key, the length and the flags.
constexpr size_t kFieldsOffset = offsetof(FlowKey, src_port);
static_assert(offsetof(ParsedPacket, time_us) == kFieldsOffset + kVectorSize);

// Recognizes and converts the headers of one IP version and protocol, from four vectors.
struct alignas(128) PacketPattern {
  static constexpr size_t kSourceVectorOffset = 8;

  constexpr PacketPattern(uint8_t first_byte, uint8_t protocol) {
    const IpLayout& layout = kIpLayouts[first_byte];
    const bool is_ipv4 = layout.ip_version == 4;
    ether_type = is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6;
    min_size = layout.header_size + (protocol == IPPROTO_TCP ? kTcpFlagsOffset + 1 : kPortsSize);
    destination_vector_offset = is_ipv4 ? kSourceVectorOffset : layout.destination_offset;
    expected[0] = first_byte;
    expected[layout.protocol_offset] = protocol;
    compared_bits[0] = is_ipv4 ? 0xFF : 0xF0;
    compared_bits[6] = layout.fragment_offset_mask >> 8;
    compared_bits[7] = layout.fragment_offset_mask & 0xFF;
    compared_bits[layout.protocol_offset] = 0xFF;
    addends[offsetof(FlowKey, protocol) - kFieldsOffset] = protocol;
    addends[offsetof(FlowKey, ip_version) - kFieldsOffset] = layout.ip_version;
    addends[offsetof(ParsedPacket, ip_length) - kFieldsOffset] = layout.uncounted_size;
    set_shuffles(layout, protocol);
  }

  constexpr void set_shuffles(const IpLayout& layout, uint8_t protocol) {
    for (VectorBytes* shuffle : {&source, &destination, &length, &transport})
      shuffle->fill(kZeroByte);
    for (int index = 0; index < layout.destination_offset - layout.source_offset; ++index) {
      source[index] = layout.source_offset - kSourceVectorOffset + index;
      destination[index] = layout.destination_offset - destination_vector_offset + index;
    }
    const auto copy_big_endian_16 = [](VectorBytes& shuffle, size_t target, uint8_t offset) {
      shuffle[target - kFieldsOffset] = offset + 1;
      shuffle[target - kFieldsOffset + 1] = offset;
    };
    const uint8_t ports_offset = layout.header_size + kVectorSize - min_size;
    copy_big_endian_16(length, offsetof(ParsedPacket, ip_length), layout.length_offset);
    copy_big_endian_16(transport, offsetof(FlowKey, src_port), ports_offset);
    copy_big_endian_16(transport, offsetof(FlowKey, dst_port), ports_offset + 2);
    if (protocol == IPPROTO_TCP) {
      transport[offsetof(ParsedPacket, tcp_flags) - kFieldsOffset] = ports_offset + kTcpFlagsOffset;
    }
  }

  VectorBytes expected{};  // In the first vector of the IP header.
  VectorBytes compared_bits{};
  // For each byte of the result, its offset in the vector that holds these fields.
  VectorBytes source{};
  VectorBytes destination{};
  VectorBytes length{};
  VectorBytes transport{};  // Its vector ends at min_size.
  VectorBytes addends{};    // Added to the third vector as 32-bit integers.
  uint32_t min_size = 0;
  uint32_t destination_vector_offset = 0;
  uint16_t ether_type = 0;
};

constexpr std::array<PacketPattern, 4> kPacketPatterns = {
    {{0x45, IPPROTO_TCP}, {0x45, IPPROTO_UDP}, {0x60, IPPROTO_TCP}, {0x60, IPPROTO_UDP}}};

__m128i load_vector(const uint8_t* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

[[gnu::target("avx")]] __m128i shuffle_vector(const uint8_t* bytes, const VectorBytes& shuffle) {
  return _mm_shuffle_epi8(load_vector(bytes), load_vector(shuffle.data()));
}

template <uint16_t kLinkType>
[[gnu::target("avx"), gnu::flatten]] size_t match_patterns(std::span<const Packet> packets,
                                                           ParsedPacket* parsed,
                                                           const Packet* upcoming_packets) {
  constexpr size_t kLinkSize = kLinkType == kLinkTypeEthernet ? kEtherTypeOffset + 2 : 0;
  ParsedPacket* result = parsed;
  for (const Packet& packet : packets) {
    __builtin_prefetch(upcoming_packets++->data);
    const size_t size = packet.size;
    if (packet.link_type != kLinkType || size < kLinkSize + kIpv4HeaderSize) break;
    const uint8_t* header = packet.data + kLinkSize;
    const size_t is_udp = header[kIpLayouts[header[0]].protocol_offset] % 2;
    const PacketPattern& pattern = kPacketPatterns[(header[0] >> 4 & 2) + is_udp];
    if (size < kLinkSize + pattern.min_size ||
        (kLinkSize > 0 &&
         read_big_endian_16({packet.data, size}, kEtherTypeOffset) != pattern.ether_type) ||
        _mm_testz_si128(load_vector(header) ^ load_vector(pattern.expected.data()),
                        load_vector(pattern.compared_bits.data())) == 0) {
      break;
    }
    const __m128i source =
        shuffle_vector(header + PacketPattern::kSourceVectorOffset, pattern.source);
    const __m128i destination =
        shuffle_vector(header + pattern.destination_vector_offset, pattern.destination);
    const __m128i fields =
        shuffle_vector(header, pattern.length) |
        shuffle_vector(header + pattern.min_size - kVectorSize, pattern.transport);
    result->copy_metadata(packet);
    auto* vectors = reinterpret_cast<__m128i*>(result++);
    vectors[0] = source;
    vectors[1] = destination;
    vectors[2] = _mm_add_epi32(fields, load_vector(pattern.addends.data()));
  }
  return result - parsed;
}

}  // namespace

size_t parse_common_packets(std::span<const Packet> packets, ParsedPacket* parsed,
                            const Packet* upcoming_packets) {
  if (packets.empty() || !__builtin_cpu_supports("avx")) return 0;
  const auto match = packets[0].link_type == kLinkTypeEthernet ? match_patterns<kLinkTypeEthernet>
                                                               : match_patterns<kLinkTypeRawIp>;
  return match(packets, parsed, upcoming_packets);
}
#else
size_t parse_common_packets(std::span<const Packet> /*packets*/, ParsedPacket* /*parsed*/,
                            const Packet* /*upcoming_packets*/) {
  return 0;
}
#endif

}  // namespace flowstitch

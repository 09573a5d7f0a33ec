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

constexpr size_t kProtocolLane = offsetof(FlowKey, protocol) - kFieldsOffset;
constexpr size_t kLengthLane = offsetof(ParsedPacket, ip_length) - kFieldsOffset;
constexpr size_t kFlagsLane = offsetof(ParsedPacket, tcp_flags) - kFieldsOffset;
// The protocol is compared with TCP in the lane of the flags, so that the result can mask them.
constexpr size_t kUdpLane = kFlagsLane + 1;
constexpr size_t kSourceVectorOffset = 8;

constexpr VectorBytes create_zero_shuffle() {
  VectorBytes shuffle{};
  shuffle.fill(kZeroByte);
  return shuffle;
}

constexpr void select_big_endian_16(VectorBytes& shuffle, size_t lane, size_t offset) {
  shuffle[lane] = offset + 1;
  shuffle[lane + 1] = offset;
}

// Recognizes and converts the IP header of one version. Its first vector starts `type_size` bytes
// before the header, to include the EtherType.
struct alignas(128) IpPattern {
  constexpr IpPattern(uint8_t first_byte, size_t type_size) {
    const IpLayout& layout = kIpLayouts[first_byte];
    const bool is_ipv4 = layout.ip_version == 4;
    const uint16_t ether_type = is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6;
    expect_byte(0, type_size, first_byte, is_ipv4 ? 0xFF : 0xF0);
    expect_byte(1, type_size + 6, 0, layout.fragment_offset_mask >> 8);
    expect_byte(2, type_size + 7, 0, layout.fragment_offset_mask & 0xFF);
    if (type_size > 0) {
      expect_byte(3, 0, ether_type >> 8);
      expect_byte(4, 1, ether_type & 0xFF);
    }
    expect_byte(kFlagsLane, type_size + layout.protocol_offset, IPPROTO_TCP);
    expect_byte(kUdpLane, type_size + layout.protocol_offset, IPPROTO_UDP);

    for (int index = 0; index < layout.destination_offset - layout.source_offset; ++index) {
      source[index] = layout.source_offset - kSourceVectorOffset + index;
      destination[index] = (layout.destination_offset - kSourceVectorOffset + index) % kVectorSize;
    }
    fields[kProtocolLane] = type_size + layout.protocol_offset;
    select_big_endian_16(fields, kLengthLane, type_size + layout.length_offset);
    addends[offsetof(FlowKey, ip_version) - kFieldsOffset] = layout.ip_version;
    addends[kLengthLane] = layout.uncounted_size;
  }

  constexpr void expect_byte(size_t lane, size_t offset, uint8_t value, uint8_t bits = 0xFF) {
    compared[lane] = offset;
    compared_bits[lane] = bits;
    expected[lane] = value;
  }

  // For each byte of a result, its offset in the vector that holds these fields.
  VectorBytes compared = create_zero_shuffle();
  VectorBytes source = create_zero_shuffle();
  VectorBytes destination = create_zero_shuffle();
  VectorBytes fields = create_zero_shuffle();

  VectorBytes compared_bits{};
  VectorBytes expected{};
  VectorBytes addends{};  // Added to the third vector as 32-bit integers.
};

// Indexed by the number of transport header bytes with which the vector ends.
alignas(kVectorSize) constexpr auto kTransportShuffles = [] {
  std::array<VectorBytes, kTcpFlagsOffset + 2> shuffles{};
  for (size_t size = kPortsSize; size < shuffles.size(); ++size) {
    shuffles[size] = create_zero_shuffle();
    for (const size_t lane : {0, 2}) {
      select_big_endian_16(shuffles[size], lane, kVectorSize - size + lane);
    }
  }
  shuffles.back()[kFlagsLane] = kVectorSize - 1;
  return shuffles;
}();

__m128i load_vector(const uint8_t* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

[[gnu::target("avx")]] __m128i shuffle_vector(const uint8_t* bytes, const VectorBytes& shuffle) {
  return _mm_shuffle_epi8(load_vector(bytes), load_vector(shuffle.data()));
}

// Prefetches the headers of `packet`, and a later descriptor for the prefetch of its headers.
[[gnu::always_inline]] inline void prefetch_packet(const Packet* packet) {
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kDescriptorDistance = 128;
  __builtin_prefetch(packet + kDescriptorDistance);
  __builtin_prefetch(packet->data);
  __builtin_prefetch(packet->data + kCacheLineSize);
}

// True if all lanes of `matches` are set, except for one of the two protocol lanes.
bool is_tcp_or_udp_match(__m128i matches) {
  constexpr int kTcpMask = UINT16_MAX - (1 << kUdpLane);
  return ((_mm_movemask_epi8(matches) - kTcpMask) & ~(1 << kFlagsLane)) == 0;
}

// The offsets are computed instead of loaded from a pattern. A short dependency chain lets the
// processor overlap more packets.
template <uint16_t kLinkType>
[[gnu::target("avx"), gnu::flatten]] size_t match_patterns(std::span<const Packet> packets,
                                                           ParsedPacket* parsed,
                                                           const Packet* upcoming_packets) {
  constexpr size_t kTypeSize = kLinkType == kLinkTypeEthernet ? 2 : 0;
  constexpr size_t kLinkSize = kLinkType == kLinkTypeEthernet ? kEtherTypeOffset + kTypeSize : 0;
  static constexpr std::array<IpPattern, 2> kPatterns = {{{0x45, kTypeSize}, {0x60, kTypeSize}}};
  ParsedPacket* result = parsed;
  for (const Packet& packet : packets) {
    prefetch_packet(upcoming_packets++);
    const size_t size = packet.size;
    if (packet.link_type != kLinkType || size <= kLinkSize) break;
    const uint8_t* header = packet.data + kLinkSize;
    const size_t is_ipv6 = size_t{header[0]} >> 5 & 1;
    const size_t transport_offset =
        kLinkSize + kIpv4HeaderSize + is_ipv6 * (kIpv6HeaderSize - kIpv4HeaderSize);
    if (size < transport_offset + kPortsSize) break;
    const IpPattern& pattern = kPatterns[is_ipv6];
    const __m128i matches = _mm_cmpeq_epi8(shuffle_vector(header - kTypeSize, pattern.compared) &
                                               load_vector(pattern.compared_bits.data()),
                                           load_vector(pattern.expected.data()));
    if (!is_tcp_or_udp_match(matches)) break;
    const size_t transport_size = std::min(size - transport_offset, kTcpFlagsOffset + 1);
    const __m128i transport =
        shuffle_vector(packet.data + transport_offset + transport_size - kVectorSize,
                       kTransportShuffles[transport_size]);
    const __m128i fields =
        shuffle_vector(header - kTypeSize, pattern.fields) | (transport & matches);
    const __m128i source = shuffle_vector(header + kSourceVectorOffset, pattern.source);
    const __m128i destination =
        shuffle_vector(header + kSourceVectorOffset + is_ipv6 * kVectorSize, pattern.destination);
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

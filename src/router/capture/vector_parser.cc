#include "router/capture/vector_parser.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif
#include <netinet/in.h>

#include <numeric>

#include "router/capture/ip_layout.h"
#include "router/capture/link_layer.h"
#include "router/capture/packet_identity.h"

namespace flowstitch::router {

#ifdef __x86_64__
namespace {

constexpr size_t kVectorSize = 16;
constexpr size_t kPortsSize = 4;
constexpr size_t kTcpNumbersSize = 8;
constexpr size_t kEthernetSize = kEtherTypeOffset + 2;
constexpr uint8_t kZeroByte = 0x80;  // In a shuffle.
using VectorBytes = std::array<uint8_t, kVectorSize>;

// The third vector of a ParsedPacket has the rest of the key, the length, flags and TTL.
constexpr size_t kFieldsOffset = offsetof(FlowKey, src_port);
static_assert(offsetof(ParsedPacket, time_us) == kFieldsOffset + kVectorSize);

constexpr size_t kProtocolLane = offsetof(FlowKey, protocol) - kFieldsOffset;
constexpr size_t kLengthLane = offsetof(ParsedPacket, ip_length) - kFieldsOffset;
constexpr size_t kFlagsLane = offsetof(ParsedPacket, tcp_flags) - kFieldsOffset;
// The protocol is compared with TCP in the lane of the flags, so that the result can mask them.
constexpr size_t kUdpLane = kFlagsLane + 1;
static_assert(offsetof(PacketDetails, ip_length) == kLengthLane &&
              offsetof(PacketDetails, tcp_flags) == kFlagsLane);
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

// The first vector of a frame includes the EtherType, if there is one.
constexpr size_t get_first_vector_offset(size_t link_size) {
  return std::min(link_size, kEtherTypeOffset);
}

// Recognizes and converts the frames of one link type and IP version.
struct alignas(kVectorSize) IpPattern {
  constexpr IpPattern(uint8_t first_byte, size_t link_size) {
    const size_t type_size = link_size - get_first_vector_offset(link_size);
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
    fields[kProtocolLane] = type_size + layout.protocol_offset;
    fields[offsetof(ParsedPacket, ttl) - kFieldsOffset] = type_size + layout.ttl_offset;
    min_lengths[kLengthLane] = layout.header_size - layout.uncounted_size + kTcpFlagsOffset + 1;
    select_big_endian_16(fields, kLengthLane, type_size + layout.length_offset);
    addends[offsetof(FlowKey, ip_version) - kFieldsOffset] = layout.ip_version;
    addends[kLengthLane] = layout.uncounted_size;
    destination_vector_offset = is_ipv4 ? kSourceVectorOffset : layout.destination_offset;
    for (int index = 0; index < layout.destination_offset - layout.source_offset; ++index) {
      source[index] = layout.source_offset - kSourceVectorOffset + index;
      destination[index] = layout.destination_offset - destination_vector_offset + index;
    }
    std::fill_n(&detail_bits[kLengthLane], kFlagsLane + 1 - kLengthLane, 0xFF);
    ip_details[offsetof(PacketDetails, protocol)] = type_size + layout.protocol_offset;
    if (is_ipv4) {
      select_big_endian_16(ip_details, offsetof(PacketDetails, identification),
                           type_size + kIpv4IdentificationOffset);
    }
    set_transport_shuffles(link_size + layout.header_size);
  }

  constexpr void set_transport_shuffles(size_t ports_offset) {
    ports_end = ports_offset + kPortsSize;
    flags_end = ports_offset + kTcpFlagsOffset + 1;
    for (size_t end = ports_end; end <= flags_end; ++end) {
      transport[end] = create_zero_shuffle();
      for (const size_t lane : {0, 2}) {
        select_big_endian_16(transport[end], lane, ports_offset + lane + kVectorSize - end);
      }
      tcp_numbers[end] = create_zero_shuffle();
      const size_t numbers_offset = ports_offset + kTcpSequenceOffset;
      for (size_t lane = 0; lane < kTcpNumbersSize && end >= numbers_offset + kTcpNumbersSize;
           ++lane)
        tcp_numbers[end][lane] = numbers_offset + (lane ^ 3) + kVectorSize - end;
    }
    transport[flags_end][kFlagsLane] = kVectorSize - 1;
  }

  constexpr void expect_byte(size_t lane, size_t offset, uint8_t value, uint8_t bits = 0xFF) {
    compared[lane] = offset;
    compared_bits[lane] = bits;
    expected[lane] = value;
  }

  VectorBytes compared_bits{};
  VectorBytes expected{};
  VectorBytes min_lengths{};  // A smaller length field is 0, or link padding may follow.
  VectorBytes addends{};      // Added to the third vector as 32-bit integers.
  VectorBytes detail_bits{};  // Those of the third vector that PacketDetails has too.
  uint32_t destination_vector_offset = 0;  // From the start of the IP header.
  uint32_t ports_end = 0;                  // From the start of the frame.
  uint32_t flags_end = 0;

  // For each byte of a result, its offset in the vector that holds these fields.
  alignas(kVectorSize) VectorBytes compared = create_zero_shuffle();
  VectorBytes source = create_zero_shuffle();
  VectorBytes destination = create_zero_shuffle();
  VectorBytes fields = create_zero_shuffle();
  VectorBytes ip_details = create_zero_shuffle();
  // By the end of the vector, which is flags_end unless the frame is shorter.
  std::array<VectorBytes, kEthernetSize + kIpv6HeaderSize + kTcpFlagsOffset + 2> transport{};
  decltype(transport) tcp_numbers{};
};

__m128i load_vector(const uint8_t* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

[[gnu::target("avx")]] __m128i shuffle_vector(const uint8_t* bytes, const VectorBytes& shuffle) {
  return _mm_shuffle_epi8(load_vector(bytes), load_vector(shuffle.data()));
}

// True if all lanes of `matches` are set, except for one of the two protocol lanes.
bool is_tcp_or_udp_match(__m128i matches) {
  constexpr int kTcpMask = UINT16_MAX - (1 << kUdpLane);
  return ((_mm_movemask_epi8(matches) - kTcpMask) & ~(1 << kFlagsLane)) == 0;
}

// Returns false, and leaves both results unspecified, if the packet does not fit the pattern. A
// packet of the other IP version causes no branch, and all offsets are constants.
template <uint16_t kLinkType, uint8_t kFirstByte>
[[gnu::target("avx")]] bool match_pattern(const Packet& packet, ParsedPacket& result,
                                          PacketDetails& details) {
  constexpr size_t kLinkSize = kLinkType == kLinkTypeEthernet ? kEthernetSize : 0;
  static constexpr IpPattern kPattern(kFirstByte, kLinkSize);
  if (packet.link_type != kLinkType || packet.size < kPattern.ports_end) [[unlikely]]
    return false;
  const uint8_t* header = packet.data + kLinkSize;
  const uint8_t* first_vector = packet.data + get_first_vector_offset(kLinkSize);
  const __m128i matches = _mm_cmpeq_epi8(
      shuffle_vector(first_vector, kPattern.compared) & load_vector(kPattern.compared_bits.data()),
      load_vector(kPattern.expected.data()));
  const size_t end = std::min<size_t>(packet.size, kPattern.flags_end);
  const uint8_t* last_vector = packet.data + end - kVectorSize;
  const __m128i transport = shuffle_vector(last_vector, kPattern.transport[end]);
  const __m128i fields = shuffle_vector(first_vector, kPattern.fields) | (transport & matches);
  const __m128i source = shuffle_vector(header + kSourceVectorOffset, kPattern.source);
  const __m128i destination =
      shuffle_vector(header + kPattern.destination_vector_offset, kPattern.destination);
  const __m128i third_vector = _mm_add_epi32(fields, load_vector(kPattern.addends.data()));
  *reinterpret_cast<__m128i*>(&details) = shuffle_vector(last_vector, kPattern.tcp_numbers[end]) |
                                          shuffle_vector(first_vector, kPattern.ip_details) |
                                          (third_vector & load_vector(kPattern.detail_bits.data()));
  auto* vectors = reinterpret_cast<__m128i*>(&result);
  vectors[0] = source;
  vectors[1] = destination;
  vectors[2] = third_vector;
  result.copy_metadata(packet);
  const __m128i raised_fields = _mm_max_epu16(fields, load_vector(kPattern.min_lengths.data()));
  return is_tcp_or_udp_match(matches & _mm_cmpeq_epi16(raised_fields, fields));
}

template <uint16_t kLinkType>
[[gnu::target("avx"), gnu::flatten]] size_t match_patterns(std::span<const Packet> packets,
                                                           ParsedPacket* parsed,
                                                           PacketDetails* details,
                                                           std::span<const Packet> upcoming_packets,
                                                           uint16_t* other_indexes) {
  size_t non_ipv4_count = 0;
  const size_t packet_count = packets.size();
#pragma GCC unroll 2
  for (size_t index = 0; index < packet_count; ++index) {
    if (index % 2 == 0) prefetch_packet(upcoming_packets, index / 2);
    other_indexes[non_ipv4_count] = static_cast<uint16_t>(index);
    non_ipv4_count +=
        !match_pattern<kLinkType, 0x45>(packets[index], parsed[index], details[index]);
  }
  size_t other_count = 0;
  for (const uint16_t index : std::span(other_indexes, non_ipv4_count)) {
    other_indexes[other_count] = index;
    other_count += !match_pattern<kLinkType, 0x60>(packets[index], parsed[index], details[index]);
  }
  return other_count;
}

}  // namespace
#endif

size_t parse_common_packets(std::span<const Packet> packets, [[maybe_unused]] ParsedPacket* parsed,
                            [[maybe_unused]] PacketDetails* details,
                            [[maybe_unused]] std::span<const Packet> upcoming_packets,
                            uint16_t* other_indexes) {
#ifdef __x86_64__
  if (!packets.empty() && __builtin_cpu_supports("avx")) {
    const auto match = packets[0].link_type == kLinkTypeEthernet ? match_patterns<kLinkTypeEthernet>
                                                                 : match_patterns<kLinkTypeRawIp>;
    return match(packets, parsed, details, upcoming_packets, other_indexes);
  }
#endif
  std::iota(other_indexes, other_indexes + packets.size(), 0);
  return packets.size();
}

}  // namespace flowstitch::router

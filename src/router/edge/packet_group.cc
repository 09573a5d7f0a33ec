#include "router/edge/packet_group.h"

#include <netinet/in.h>

#include "common/base/instruction_sets.h"
#include "router/capture/ip_layout.h"
#include "router/capture/packet_identity.h"

namespace flowstitch::router {
namespace {

uint64_t hash_headers(uint64_t flow_hash, uint64_t length, uint64_t tcp_flags,
                      const PacketIdentity& identity) {
  return scramble_bits(scramble_bits(flow_hash ^ length << 8 ^ tcp_flags) ^ identity[0] << 32 ^
                       identity[1]);
}

// Returns the packets whose details lack the result of read_packet_identity.
PacketMask hash_details(const PacketSlice& slice, uint64_t* __restrict header_hashes,
                        uint64_t* __restrict lengths) {
  using Word [[gnu::may_alias, gnu::aligned(alignof(FlowHash))]] = uint64_t;
  static_assert(
      std::endian::native == std::endian::little && offsetof(PacketDetails, ip_length) == 8 &&
      offsetof(PacketDetails, tcp_flags) == 12 && offsetof(PacketDetails, protocol) == 13 &&
      offsetof(PacketDetails, identification) == 14);
  const auto* words = reinterpret_cast<const Word*>(slice.details);
  const auto* flow_hashes = reinterpret_cast<const Word*>(slice.flow_hashes);
  PacketMask unidentified = 0;
  // Narrower loads would make the compiler unpack each field separately.
  for (size_t index = 0, count = slice.parsed.size(); index < count; ++index) {
    const uint64_t numbers = words[2 * index];
    const uint64_t fields = words[2 * index + 1];
    const uint64_t tcp_mask = (fields >> 40 & UINT8_MAX) == IPPROTO_TCP ? UINT32_MAX : 0;
    const uint64_t identification = fields >> 48;
    lengths[index] = fields & UINT32_MAX;
    header_hashes[index] =
        hash_headers(flow_hashes[index], fields & UINT32_MAX, fields >> 32 & UINT8_MAX,
                     {identification, (numbers + (numbers >> 32)) & tcp_mask});
    unidentified |= make_mask((identification | tcp_mask) == 0, index);
  }
  return unidentified;
}

// For the packets that hash_details returns. QUIC makes UDP without an identification common.
PacketIdentity read_other_identity(const PacketSlice& slice, size_t index) {
  const PacketDetails& details = slice.details[index];
  if (details.protocol != IPPROTO_UDP || details.sequence == 0)
    return read_packet_identity(slice.get_frame(index));
  const FlowKey& key = slice.parsed[index].key;
  const ByteView addresses(reinterpret_cast<const uint8_t*>(&key), offsetof(FlowKey, src_port));
  const size_t header_size = key.ip_version == 4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  return {0, get_final_udp_checksum(addresses, details.ip_length - header_size,
                                    static_cast<uint16_t>(details.sequence))};
}

}  // namespace

PacketGroup::PacketGroup(const PacketSlice& slice, PacketMask indexes) : packets(slice) {
  run_with_best_instructions(
      [&] { indexes &= hash_details(slice, header_hashes.data(), lengths.data()); });
  while (indexes != 0) {
    const size_t index = take_first_index(indexes);
    const ParsedPacket& packet = slice.parsed[index];
    lengths[index] = packet.ip_length;
    header_hashes[index] = hash_headers(slice.flow_hashes[index].get_bits(), packet.ip_length,
                                        packet.tcp_flags, read_other_identity(slice, index));
  }
}

}  // namespace flowstitch::router

#include "router/edge/edge_sampler.h"

#include <netinet/in.h>

#include <array>
#include <cstring>

#include "common/batch/numeric_key.h"
#include "router/capture/ip_layout.h"
#include "router/capture/packet_identity.h"

namespace flowstitch::router {
namespace {

template <typename Integer>
Integer load_integer(const uint8_t* bytes) {
  Integer value;
  memcpy(&value, bytes, sizeof(value));
  return value;
}

uint64_t pack_identity(const PacketIdentity& identity) { return identity[0] << 32 ^ identity[1]; }

// Equals the packed result of read_packet_identity. The common headers take no branch on their IP
// version or protocol, which would be mispredicted.
uint64_t read_packed_identity(const Packet& frame, const FlowKey& key) {
  constexpr size_t kEthernetHeaderSize = 14;
  constexpr size_t kTcpNumbersEnd = kTcpSequenceOffset + 8;
  constexpr size_t kIpv6ProtocolOffset = kIpLayouts[0x60].protocol_offset;
  const bool is_ethernet = frame.link_type == kLinkTypeEthernet;
  const size_t offset = is_ethernet ? kEthernetHeaderSize : 0;
  const uint32_t ipv4_mask = key.ip_version == 4 ? UINT32_MAX : 0;
  const uint32_t tcp_mask = key.protocol == IPPROTO_TCP ? UINT32_MAX : 0;
  const size_t header_size = kIpv6HeaderSize - (ipv4_mask & (kIpv6HeaderSize - kIpv4HeaderSize));
  if ((is_ethernet || frame.link_type == kLinkTypeRawIp) &&
      frame.size >= offset + header_size + (tcp_mask & kTcpNumbersEnd)) [[likely]] {
    const uint8_t* header = frame.data + offset;
    const uint32_t identification =
        ntohs(load_integer<uint16_t>(header + kIpv4IdentificationOffset)) & ipv4_mask;
    const auto numbers =
        load_integer<uint64_t>(header + (tcp_mask & (header_size + kTcpSequenceOffset)));
    // These have no bit set in a plain header.
    const uint32_t ipv4_bits =
        (header[0] ^ 0x45) | (ntohs(load_integer<uint16_t>(header + 6)) & kIpv4FragmentOffsetMask);
    const uint32_t ipv6_bits = header[kIpv6ProtocolOffset] ^ IPPROTO_TCP;
    const uint32_t link_bits = is_ethernet ? ntohs(load_integer<uint16_t>(header - 2)) ^
                                                 (0x86DD ^ (ipv4_mask & (0x86DD ^ 0x0800)))
                                           : 0;
    if (((ipv4_bits & ipv4_mask) | (ipv6_bits & ~ipv4_mask) | link_bits) == 0 &&
        (identification | tcp_mask) != 0) [[likely]] {
      return pack_identity({identification, (ntohl(numbers) + ntohl(numbers >> 32)) & tcp_mask});
    }
  }
  return pack_identity(read_packet_identity(frame));
}

// Of the header fields that forwarding does not change.
uint64_t hash_headers(const Packet& frame, const ParsedPacket& packet, FlowHash flow_hash) {
  const uint64_t details = uint64_t{packet.ip_length} << 8 | packet.tcp_flags;
  return mix_hash(mix_hash(flow_hash.get_bits(), details), read_packed_identity(frame, packet.key));
}

}  // namespace

EdgeSampler::EdgeSampler(const Timing& timing, uint64_t seed)
    : timing_(timing), entering_(mix_hash(seed, 1)), leaving_(mix_hash(seed, 2)) {}

void EdgeSampler::start_epoch(int64_t start_us) {
  epoch_ = timing_.get_epoch(start_us);
  interior_begin_us_ = start_us + timing_.get_guard_us();
  interior_end_us_ = start_us + timing_.epoch_us - 2 * timing_.clock_error_us;
  entering_.clear();
  leaving_.clear();
}

// The hash includes the epoch, so that the errors of different epochs are independent.
void EdgeSampler::add_packets(std::span<const ParsedPacket> packets, const FlowHash* hashes,
                              const Packet* first_frame) {
  std::array<uint16_t, kMaxParsedPacketCount> external_indexes;
  size_t external_count = 0;
  for (size_t index = 0; index < packets.size(); ++index) {
    const Context context = unpack_hops(0, packets[index].hops);
    external_indexes[external_count] = static_cast<uint16_t>(index);
    external_count += std::max(context.previous, context.next) == kNoRouter;
  }
  static_assert(kNoRouter == std::numeric_limits<RouterId>::max());

  std::array<PacketReservoir::Candidate, kMaxParsedPacketCount> entering;
  std::array<PacketReservoir::Candidate, kMaxParsedPacketCount> leaving;
  size_t entering_count = 0;
  size_t leaving_count = 0;
  const uint64_t epoch = epoch_;
  for (const uint16_t index : std::span(external_indexes).first(external_count)) {
    const ParsedPacket& packet = packets[index];
    const Packet& frame = first_frame[index + packet.frame_offset];
    const uint64_t header_hash = hash_headers(frame, packet, hashes[index]);
    const uint64_t hash = mix_hash(header_hash, epoch);
    entering[entering_count] = {hash, packet.ip_length, index, packet.input_port};
    leaving[leaving_count] = {hash, packet.ip_length, index, packet.output_port};
    const size_t leaving_step =
        static_cast<size_t>(frame.next == kNoRouter) & static_cast<size_t>(!frame.is_diverted);
    if (packet.time_us < interior_begin_us_ || packet.time_us >= interior_end_us_) [[unlikely]] {
      if (leaving_step != 0) add_boundary_packet(leaving[leaving_count], packet, header_hash);
    }
    entering_count += static_cast<size_t>(frame.previous == kNoRouter) &
                      static_cast<size_t>(!frame.is_reentering);
    leaving_count += leaving_step;
  }
  entering_.add_packets({entering.data(), entering_count}, packets.data());
  leaving_.add_packets({leaving.data(), leaving_count}, packets.data());
}

void EdgeSampler::add_boundary_packet(const PacketReservoir::Candidate& candidate,
                                      const ParsedPacket& packet, uint64_t header_hash) {
  const auto add_for_epoch = [&](Epoch epoch, SampleRole role) {
    PacketReservoir::Candidate adjacent = candidate;
    adjacent.hash = mix_hash(header_hash, epoch);
    leaving_.add_keyed_packet(adjacent, packet, role);
  };
  if (packet.time_us < interior_begin_us_) add_for_epoch(epoch_ - 1, SampleRole::kPreviousEpoch);
  if (packet.time_us >= interior_end_us_) add_for_epoch(epoch_ + 1, SampleRole::kNextEpoch);
}

EdgeSample EdgeSampler::take_sample() {
  return {.directions = {entering_.take_sample(), leaving_.take_sample()}};
}

}  // namespace flowstitch::router

#include "router/edge/edge_sampler.h"

#include <utility>

namespace flowstitch::router {
namespace {

// Returns the packets from and to outside. One vector comparison tests both hops of a packet, and
// each hop's lane collects the results of 16 packets.
std::pair<PacketMask, PacketMask> find_external_packets(std::span<const ParsedPacket> packets) {
  using HopVector [[gnu::vector_size(16)]] = uint16_t;
  using HopWords [[gnu::vector_size(16)]] = uint32_t;
  constexpr size_t kLaneBitCount = 16;
  PacketMask entering = 0;
  PacketMask leaving = 0;
  for (size_t begin = 0; begin < packets.size(); begin += kLaneBitCount) {
    HopVector bits{};
#pragma GCC unroll 4
    for (size_t index = std::min(begin + kLaneBitCount, packets.size()); index-- > begin;) {
      const auto hops = std::bit_cast<HopVector>(HopWords{packets[index].hops});
      bits += bits - std::bit_cast<HopVector>(hops == kNoRouter);
    }
    const Context context = unpack_hops(0, std::bit_cast<HopWords>(bits)[0]);
    entering |= PacketMask{context.previous} << begin;
    leaving |= PacketMask{context.next} << begin;
  }
  return {entering, leaving};
}

}  // namespace

EdgeSampler::EdgeSampler(const Timing& timing, uint64_t seed)
    : timing_(timing),
      entering_(mix_hash(seed, 1), SampleDirection::kEntering),
      leaving_(mix_hash(seed, 2), SampleDirection::kLeaving) {}

void EdgeSampler::start_epoch(int64_t start_us) {
  epoch_ = timing_.get_epoch(start_us);
  interior_begin_us_ = start_us + timing_.get_guard_us();
  interior_end_us_ = start_us + timing_.epoch_us - 2 * timing_.clock_error_us;
  entering_.clear();
  leaving_.clear();
}

void EdgeSampler::add_packets(const PacketSlice& packets) {
  for (size_t begin = 0; begin < packets.parsed.size(); begin += kPacketGroupSize)
    add_group(packets.get_subslice(begin, kPacketGroupSize));
}

void EdgeSampler::add_group(const PacketSlice& packets) {
  auto [entering, leaving] = find_external_packets(packets.parsed);
  if ((entering | leaving) == 0) return;
  const PacketGroup group(packets, entering | leaving);
  entering_.add_packets(group, entering, epoch_);
  leaving_.add_packets(group, leaving, epoch_);
  while (leaving != 0) {
    const size_t index = take_first_index(leaving);
    const ParsedPacket& packet = packets.parsed[index];
    if (packet.time_us >= interior_begin_us_ && packet.time_us < interior_end_us_) [[likely]]
      continue;
    if (!packets.get_frame(index).is_diverted)
      add_boundary_packet(packet, group.header_hashes[index]);
  }
}

void EdgeSampler::add_boundary_packet(const ParsedPacket& packet, uint64_t header_hash) {
  const auto add_for_epoch = [&](Epoch epoch, SampleRole role) {
    leaving_.add_keyed_packet(packet, PacketReservoir::compute_keyed_draw(header_hash, epoch),
                              role);
  };
  if (packet.time_us < interior_begin_us_) add_for_epoch(epoch_ - 1, SampleRole::kPreviousEpoch);
  if (packet.time_us >= interior_end_us_) add_for_epoch(epoch_ + 1, SampleRole::kNextEpoch);
}

EdgeSample EdgeSampler::take_sample() {
  return {.directions = {entering_.take_sample(), leaving_.take_sample()}};
}

}  // namespace flowstitch::router

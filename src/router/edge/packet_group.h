// The edge sample handles packets in groups, with loops that the compiler vectorizes.
#pragma once

#include <array>
#include <bit>
#include <span>

#include "common/flow/flow_hash.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::router {

// Consecutive packets of a PacketBatch.
struct PacketSlice {
  std::span<const ParsedPacket> parsed;
  const PacketDetails* details;
  const FlowHash* flow_hashes;
  const Packet* first_frame;

  const Packet& get_frame(size_t index) const {
    return first_frame[index + parsed[index].frame_offset];
  }
  PacketSlice get_subslice(size_t begin, size_t max_count) const {
    return {parsed.subspan(begin, std::min(parsed.size() - begin, max_count)), details + begin,
            flow_hashes + begin, first_frame + begin};
  }
};

inline constexpr size_t kPacketGroupSize = 64;
using PacketMask = uint64_t;  // A bit for each packet of a group.

// `is_set` at the bit `index`. GCC does not vectorize a shift by the index of a loop.
inline PacketMask make_mask(bool is_set, size_t index) {
  static constexpr auto kBits = [] {
    std::array<PacketMask, kPacketGroupSize> bits{};
    for (size_t position = 0; position < bits.size(); ++position)
      bits[position] = PacketMask{1} << position;
    return bits;
  }();
  return kBits[index] & -PacketMask{is_set};
}

// Removes the least index from `mask`, which must not be 0.
inline size_t take_first_index(PacketMask& mask) {
  const size_t index = std::countr_zero(mask);
  mask &= mask - 1;
  return index;
}

struct PacketGroup {
  // `slice` has at most kPacketGroupSize packets. The arrays are valid at `indexes`.
  PacketGroup(const PacketSlice& slice, PacketMask indexes);

  PacketSlice packets;
  // Of the header fields that forwarding does not change.
  alignas(64) std::array<uint64_t, kPacketGroupSize> header_hashes;
  std::array<uint64_t, kPacketGroupSize> lengths;
};

// A bijection. Unlike mix_hash, it has vector instructions.
inline uint64_t scramble_bits(uint64_t value) {
  constexpr uint64_t kMultiplier = 0xD6E8FEB86659FD93;
  value *= kMultiplier;
  return value ^ value >> 32;
}

}  // namespace flowstitch::router

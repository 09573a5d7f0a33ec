#pragma once

#include <array>
#include <span>

#include "common/flow/flow_hash.h"
#include "router/capture/packet_parser.h"

namespace flowstitch::router {

// The first stage of the packet path: the keys and hashes of a few packets. Each stage handles a
// whole batch, so that the processor overlaps the AES rounds and cache misses of different packets.
struct PacketBatch {
  static constexpr size_t kCapacity = std::min(kMaxParsedPacketCount, FlowHasher::kMaxKeyCount);

  // Replaces the contents with the IP packets among the first kCapacity of `frames`, and returns
  // the remaining frames.
  std::span<const Packet> load_frames(std::span<const Packet> frames, FlowHasher& hasher);

  // The last packet takes the index of the removed one.
  void remove_packet(size_t index) {
    --size;
    parsed[index] = parsed[size];
    parsed[index].frame_offset += size - index;
    details[index] = details[size];
    hashes[index] = hashes[size];
  }

  const Packet& get_frame(size_t index) const {
    return first_frame[index + parsed[index].frame_offset];
  }

  const Packet* first_frame = nullptr;
  size_t size = 0;
  std::array<ParsedPacket, kCapacity> parsed{};
  std::array<PacketDetails, kCapacity> details{};
  std::array<FlowHash, kCapacity> hashes{};
  ParseStatusCounts status_counts{};  // Over all calls.
};

}  // namespace flowstitch::router

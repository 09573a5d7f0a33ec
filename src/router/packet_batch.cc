#include "router/packet_batch.h"

namespace flowstitch {

std::span<const Packet> PacketBatch::load_frames(std::span<const Packet> frames,
                                                 FlowHasher& hasher) {
  std::array<const FlowKey*, kCapacity> keys;
  const size_t frame_count = std::min(frames.size(), kCapacity);
  size = parse_packets(frames, frame_count, parsed.data(), status_counts);
  for (size_t index = 0; index < kCapacity; ++index) keys[index] = &parsed[index].key;
  hasher.hash_keys({keys.data(), size}, hashes);
  return frames.subspan(frame_count);
}

}  // namespace flowstitch

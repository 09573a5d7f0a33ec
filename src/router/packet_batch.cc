#include "router/packet_batch.h"

namespace flowstitch {

std::span<const Packet> PacketBatch::load_frames(std::span<const Packet> frames,
                                                 FlowHasher& hasher) {
  std::array<const FlowKey*, kCapacity> keys;
  const size_t frame_count = std::min(frames.size(), kCapacity);
  size = 0;
  for (const Packet& frame : frames.first(frame_count)) {
    const ParseStatus status = parse_packet(frame, parsed[size]);
    ++status_counts[static_cast<size_t>(status)];
    if (status != ParseStatus::kParsed) continue;
    keys[size] = &parsed[size].key;
    packets[size++] = &frame;
  }
  hasher.hash_keys({keys.data(), size}, hashes);
  return frames.subspan(frame_count);
}

}  // namespace flowstitch

#include "router/sampling/packet_batch.h"

namespace flowstitch::router {

std::span<const Packet> PacketBatch::load_frames(std::span<const Packet> frames,
                                                 FlowHasher& hasher) {
  const size_t frame_count = std::min(frames.size(), kCapacity);
  first_frame = frames.data();
  size = parse_packets(frames.first(frame_count), parsed.data(), details.data(), status_counts,
                       frames.subspan(frame_count));
  hasher.hash_keys<ParsedPacket>({parsed.data(), size}, hashes.data(),
                                 [](const auto& packet) -> const FlowKey& { return packet.key; });
  return frames.subspan(frame_count);
}

}  // namespace flowstitch::router

#include "router/live/packet_queue.h"

#include "router/capture/ip_payload.h"
#include "router/capture/packet_parser.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {

PacketQueue::PacketQueue()
    : joiner_([this](const CapturedPacket& datagram, const InterfaceRole& output) {
        runs_.push_back({datagram, output});
      }) {}

bool PacketQueue::add_packet(const CapturedPacket& packet, InterfaceRole output) {
  const ByteView ip_bytes = packet.get_ip_bytes();
  const IpPayload payload = find_ip_payload(ip_bytes);
  // Only the ingress router knows that these entered the network and were not made inside it. Their
  // path therefore ends there.
  if (is_multicast(ip_bytes) || (payload.fragment_offset != 0 && has_ports(payload.protocol))) {
    if (!packet.is_entering()) return true;
    if (is_router(output.neighbor)) output.neighbor = kNoRouter;
  } else if (payload.is_fragment && !has_ports(payload.protocol) && !packet.is_entering() &&
             ip_bytes[0] >> 4 == 4) {
    joiner_.add_fragment(packet, output);
    return true;
  }

  if (!packet.aggregate) {
    runs_.push_back({packet, output});
    return true;
  }
  const std::optional<Segments> segments = compute_segments(ip_bytes, *packet.aggregate);
  if (!segments) return false;
  if (segments->count > 1) add_segments(packet, output, 0, segments->count - 1, segments->ip_size);
  add_segments(packet, output, segments->count - 1, 1, segments->last_ip_size);
  return true;
}

void PacketQueue::add_segments(const CapturedPacket& packet, const InterfaceRole& output,
                               uint32_t first_index, uint32_t count, uint32_t ip_size) {
  runs_.push_back({packet, output, count});
  const std::span<uint8_t> headers = runs_.back().packet.get_ip_bytes();
  set_ip_size(headers, ip_size);
  advance_segment_identity(headers, first_index, *packet.aggregate);
}

size_t PacketQueue::read_packets(std::span<Packet> packets) {
  size_t packet_count = 0;
  size_t segment_count = 0;
  while (packet_count < packets.size() && segment_count < kMaxSegmentsPerRead && has_packets()) {
    auto& [packet, output, count] = runs_[run_index_];
    packets[packet_count++] = {.time_us = packet.time_us,
                               .data = packet.bytes.data(),
                               .size = packet.size,
                               .link_type = kLinkTypeMpls,
                               .previous = packet.input.neighbor,
                               .next = output.neighbor,
                               .input_port = packet.input.port,
                               .output_port = output.port,
                               .is_reentering = packet.input.is_scrubber || packet.is_reentering,
                               .is_diverted = output.is_scrubber};
    if (--count == 0) {
      ++run_index_;
      continue;
    }
    segment_bytes_[segment_count] = packet.bytes;
    packets[packet_count - 1].data = segment_bytes_[segment_count++].data();
    advance_segment_identity(packet.get_ip_bytes(), 1, *packet.aggregate);
  }
  return packet_count;
}

void PacketQueue::clear() {
  runs_.clear();
  run_index_ = 0;
}

}  // namespace flowstitch::router

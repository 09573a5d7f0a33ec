#include "router/live/link_counters.h"

#include <optional>
#include <utility>

#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {
namespace {

void add_link_packets(uint64_t packet_count, uint64_t byte_count, bool has_initial_ttl,
                      LinkTraffic& traffic) {
  traffic.packet_count += packet_count;
  traffic.byte_count += byte_count;
  if (has_initial_ttl) traffic.initial_ttl_count += packet_count;
}

// An aggregate whose segments are unknown counts as one packet. Its arrival is a capture drop.
void add_link_segments(const CapturedPacket& packet, bool has_initial_ttl, LinkTraffic& traffic) {
  const ByteView ip_bytes = packet.get_ip_bytes();
  const std::optional<Segments> segments =
      packet.aggregate ? compute_segments(ip_bytes, *packet.aggregate) : std::nullopt;
  if (!segments) return add_link_packets(1, get_ip_size(ip_bytes), has_initial_ttl, traffic);
  const uint64_t count = segments->count;
  add_link_packets(count, (count - 1) * segments->ip_size + segments->last_ip_size, has_initial_ttl,
                   traffic);
}

}  // namespace

inline LinkReading& LinkCounters::get_link(RouterId neighbor) {
  if (neighbor >= links_.size()) [[unlikely]]
    links_.resize(size_t{neighbor} + 1);
  return links_[neighbor];
}

void LinkCounters::add_plain_packets(std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    const ByteView ip_bytes(packet.data, packet.size);
    const uint32_t size = get_ip_size(ip_bytes);
    const uint32_t ttl = get_ip_ttl(ip_bytes);
    if (is_router(packet.previous))
      add_link_packets(1, size, is_initial_ttl(ttl), get_link(packet.previous).received);
    if (is_router(packet.next))
      add_link_packets(1, size, is_initial_ttl(ttl - 1), get_link(packet.next).sent);
  }
}

void LinkCounters::add_arrival(const CapturedPacket& received) {
  if (!is_router(received.input.neighbor)) return;
  const ByteView ip_bytes = received.get_ip_bytes();
  const bool has_context =
      !is_multicast(ip_bytes) && find_ip_payload(ip_bytes).fragment_offset == 0;
  const bool has_initial_ttl =
      has_context && received.get_outer_ttl() == 0 && is_initial_ttl(get_ip_ttl(ip_bytes));
  add_link_segments(received, has_initial_ttl, get_link(received.input.neighbor).received);
}

void LinkCounters::add_plain_departure(const CapturedPacket& received, RouterId next) {
  if (!is_router(next)) return;
  const uint32_t ttl = get_ip_ttl(received.get_ip_bytes());
  add_link_segments(received, is_initial_ttl(ttl - 1), get_link(next).sent);
}

void LinkCounters::add_departure(const CapturedPacket& sent, RouterId next) {
  const ByteView ip_bytes = sent.get_ip_bytes();
  if (!is_router(next) || (sent.input_index == 0 && is_link_local(ip_bytes))) return;
  // A neighbor that does not know this SRv6 endpoint yet reads the outer header.
  const bool has_initial_ttl =
      is_initial_ttl(get_ip_ttl(ip_bytes)) || is_initial_ttl(sent.get_outer_ttl());
  add_link_segments(sent, has_initial_ttl, get_link(next).sent);
}

std::vector<LinkReading> LinkCounters::take_readings() {
  std::vector<LinkReading> readings;
  for (size_t neighbor = 0; neighbor < links_.size(); ++neighbor) {
    const LinkReading link = std::exchange(links_[neighbor], {});
    if (link.sent.packet_count + link.received.packet_count > 0)
      readings.push_back({static_cast<RouterId>(neighbor), link.sent, link.received});
  }
  return readings;
}

}  // namespace flowstitch::router

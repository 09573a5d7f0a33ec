#include "router/live/link_counters.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "router/capture/ip_payload.h"
#include "router/live/segmentation.h"

namespace flowstitch::router {
namespace {

// An aggregate whose segments are unknown counts as one packet. Its arrival is a capture drop.
LinkTraffic measure_link_traffic(const CapturedPacket& packet) {
  const ByteView ip_bytes = packet.get_ip_bytes();
  const uint32_t size = get_ip_size(ip_bytes);
  const Segments segments =
      (packet.aggregate ? compute_segments(ip_bytes, *packet.aggregate) : std::nullopt)
          .value_or(Segments{1, size, size});
  const uint64_t count = segments.count;
  // A network card may filter multicast.
  return {count, (count - 1) * segments.ip_size + segments.last_ip_size,
          is_multicast(ip_bytes) ? 0 : count};
}

void add_link_traffic(const LinkTraffic& added, bool is_compared, LinkTraffic& total) {
  total.packet_count += added.packet_count;
  total.byte_count += added.byte_count;
  if (is_compared) total.compared_packet_count += added.compared_packet_count;
}

}  // namespace

inline LinkReading& LinkCounters::get_link(RouterId neighbor) {
  if (neighbor >= links_.size()) [[unlikely]]
    links_.resize(size_t{neighbor} + 1);
  return links_[neighbor];
}

// A delay can move a packet only into the next epoch, so clock skew alone matters at the start.
inline bool LinkCounters::is_interior(int64_t time_us) {
  if (time_us < epoch_start_us_ || time_us >= epoch_start_us_ + timing_.epoch_us) [[unlikely]]
    epoch_start_us_ = timing_.get_start_us(timing_.get_epoch(time_us));
  const int64_t offset_us = time_us - epoch_start_us_;
  return offset_us >= 2 * timing_.clock_error_us &&
         offset_us < timing_.epoch_us - timing_.get_guard_us();
}

void LinkCounters::add_plain_packets(std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    const LinkTraffic traffic{1, get_ip_size({packet.data, packet.size}), 1};
    if (is_router(packet.previous))
      add_link_traffic(traffic, true, get_link(packet.previous).received);
    if (is_router(packet.next))
      add_link_traffic(traffic, is_interior(packet.time_us), get_link(packet.next).sent);
  }
}

void LinkCounters::add_arrival(const CapturedPacket& received) {
  if (!is_router(received.input.neighbor)) return;
  add_link_traffic(measure_link_traffic(received), true,
                   get_link(received.input.neighbor).received);
}

void LinkCounters::add_departure(const CapturedPacket& sent, RouterId next) {
  if (!is_router(next)) return;
  add_link_traffic(measure_link_traffic(sent), is_interior(sent.time_us), get_link(next).sent);
}

void LinkCounters::add_originated_packet(const CapturedPacket& sent, RouterId next) {
  if (is_router(next) && is_interior(sent.time_us))
    get_link(next).sent.compared_packet_count += measure_link_traffic(sent).compared_packet_count;
}

std::vector<LinkReading> LinkCounters::get_totals() const {
  std::vector<LinkReading> totals = taken_totals_;
  for (size_t neighbor = 0; neighbor < links_.size(); ++neighbor) {
    const LinkReading& link = links_[neighbor];
    if (link.sent == LinkTraffic{} && link.received == LinkTraffic{}) continue;
    auto total = std::ranges::find(totals, neighbor, &LinkReading::neighbor);
    if (total == totals.end()) total = totals.insert(total, {static_cast<RouterId>(neighbor)});
    add_link_traffic(link.sent, true, total->sent);
    add_link_traffic(link.received, true, total->received);
  }
  return totals;
}

std::vector<LinkReading> LinkCounters::take_readings() {
  taken_totals_ = get_totals();
  std::vector<LinkReading> readings;
  for (size_t neighbor = 0; neighbor < links_.size(); ++neighbor) {
    const LinkReading link = std::exchange(links_[neighbor], {});
    if (link.sent != LinkTraffic{} || link.received != LinkTraffic{})
      readings.push_back({static_cast<RouterId>(neighbor), link.sent, link.received});
  }
  return readings;
}

}  // namespace flowstitch::router

#include "router/live/tunnel_tracker.h"

#include <cstdlib>
#include <utility>

#include "common/flow/tunnel_protocols.h"
#include "router/live/packet_history.h"

namespace flowstitch::router {

TunnelTracker::Sighting TunnelTracker::create_sighting(const CapturedPacket& packet,
                                                       bool is_departure) {
  return {packet.buffer_tag,
          packet.cpu,
          packet.time_us,
          is_departure,
          packet.aggregate.has_value(),
          summarize_packet(packet.get_ip_bytes())};
}

// The kernel also reuses a buffer for unrelated packets.
bool TunnelTracker::may_contain(const Sighting& outer, const Sighting& inner) {
  constexpr uint32_t kMinOverheadBytes = 20;
  constexpr uint32_t kMaxOverheadBytes = 400;
  if (outer.is_departure != inner.is_departure || !is_tunnel_protocol(outer.summary.key.protocol) ||
      std::abs(outer.time_us - inner.time_us) > kDepartureTimeoutUs) {
    return false;
  }
  // Reassembly, and GRO on the tunnel interface, join several outer packets.
  if (outer.summary.is_fragment || (inner.is_aggregate && !inner.is_departure)) return true;
  return outer.summary.ip_size >= inner.summary.ip_size + kMinOverheadBytes &&
         outer.summary.ip_size <= inner.summary.ip_size + kMaxOverheadBytes;
}

void TunnelTracker::add_outer_arrival(const CapturedPacket& outer, bool is_skipped) {
  Sighting& slot = find_slot(outer.buffer_tag) = create_sighting(outer, false);
  slot.is_skipped = is_skipped;
}

bool TunnelTracker::follows_skipped_arrival(const CapturedPacket& sent) {
  const Sighting& slot = find_slot(sent.buffer_tag);
  if (!slot.is_skipped || slot.buffer_tag != sent.buffer_tag ||
      std::abs(sent.time_us - slot.time_us) > kDepartureTimeoutUs) {
    return false;
  }
  return may_be_translated_packet(slot.summary, summarize_packet(sent.get_ip_bytes()));
}

bool TunnelTracker::add_inner_arrival(const CapturedPacket& inner) {
  bool& is_from_router = is_from_router_[inner.input_index];
  Sighting& slot = find_slot(inner.buffer_tag);
  if (slot.buffer_tag != inner.buffer_tag) return is_from_router;
  const Sighting outer = std::exchange(slot, {});
  if (may_contain(outer, create_sighting(inner, false)))
    is_from_router = add_remote_end(outer.summary.key.src_addr, outer.summary.key.ip_version);
  return is_from_router;
}

void TunnelTracker::add_inner_departure(const CapturedPacket& inner) {
  find_slot(inner.buffer_tag) = last_inner_departure_ = create_sighting(inner, true);
}

bool TunnelTracker::add_outer_departure(const CapturedPacket& outer) {
  const Sighting sighting = create_sighting(outer, true);
  const PacketSummary& summary = sighting.summary;
  if (summary.fragment_offset != 0) return are_fragments_of_one_datagram(last_outer_, summary);
  // A fragment may have a new buffer.
  Sighting& slot = summary.is_fragment ? last_inner_departure_ : find_slot(outer.buffer_tag);
  if (summary.is_fragment ? slot.cpu != outer.cpu : slot.buffer_tag != outer.buffer_tag)
    return false;
  if (!may_contain(sighting, std::exchange(slot, {}))) return false;
  last_inner_departure_ = {};
  last_outer_ = summary;
  add_remote_end(summary.key.dst_addr, summary.key.ip_version);
  return true;
}

bool TunnelTracker::add_remote_end(const IpAddress& address, uint8_t ip_version) {
  if (endpoints_.contains_address(ByteView(address).first(ip_version == 4 ? 4 : address.size())))
    return true;
  prefixes_.add_tunnel_peer(address, ip_version);
  return false;
}

}  // namespace flowstitch::router

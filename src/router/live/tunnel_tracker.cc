#include "router/live/tunnel_tracker.h"

#include <cstdlib>
#include <utility>

#include "common/flow/tunnel_protocols.h"
#include "router/live/local_servers.h"
#include "router/live/packet_history.h"

namespace flowstitch::router {
namespace {

constexpr uint16_t kEspInUdpPort = 4500;  // RFC 3948.
constexpr size_t kMaxConsumedKeyCount = 4096;

ByteView get_key_address(const IpAddress& address, uint8_t ip_version) {
  return ByteView(address).first(ip_version == 4 ? 4 : address.size());
}

}  // namespace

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
bool TunnelTracker::may_contain(const Sighting& outer, const Sighting& inner) const {
  constexpr uint32_t kMinOverheadBytes = 20;
  constexpr uint32_t kMaxOverheadBytes = 400;
  if (outer.is_departure != inner.is_departure || !is_tunnel_protocol(outer.summary.key.protocol) ||
      std::abs(outer.time_us - inner.time_us) > kDepartureTimeoutUs) {
    return false;
  }
  const FlowKey& key = outer.summary.key;
  if (inner.is_on_bridge && key.protocol == IPPROTO_UDP && !monitor_.is_tunnel_port(key.dst_port))
    return false;
  // Reassembly, and GRO on the tunnel interface, join several outer packets.
  if (outer.summary.is_fragment || (inner.is_aggregate && !inner.is_departure)) return true;
  return outer.summary.ip_size >= inner.summary.ip_size + kMinOverheadBytes &&
         outer.summary.ip_size <= inner.summary.ip_size + kMaxOverheadBytes;
}

void TunnelTracker::add_outer_arrival(const CapturedPacket& outer, bool is_skipped) {
  Sighting& slot = find_slot(outer.buffer_tag) = create_sighting(outer, false);
  slot.is_skipped = is_skipped;
  if (slot.summary.is_fragment && slot.summary.fragment_offset == 0)
    find_first_fragment(slot.summary) = slot.summary;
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
  Sighting outer = std::exchange(slot, {});
  // Reassembly keeps the buffer of the fragment that arrives last, which may have no ports.
  const PacketSummary& first_fragment = find_first_fragment(outer.summary);
  if (are_fragments_of_one_datagram(first_fragment, outer.summary)) outer.summary = first_fragment;
  Sighting sighting = create_sighting(inner, false);
  sighting.is_on_bridge = monitor_.find_tunnel_kind(inner.input_index) == TunnelKind::kTunnelMaster;
  if (may_contain(outer, sighting)) is_from_router = add_remote_end(outer);
  return is_from_router;
}

void TunnelTracker::add_inner_departure(const CapturedPacket& inner, int output_index) {
  const TunnelKind kind = monitor_.find_tunnel_kind(output_index);
  if (kind == TunnelKind::kNone) return;
  last_inner_departure_ = create_sighting(inner, true);
  last_inner_departure_.is_on_bridge = kind == TunnelKind::kTunnelMaster;
  find_slot(inner.buffer_tag) = last_inner_departure_;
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
  add_remote_end(sighting);
  return true;
}

bool TunnelTracker::add_remote_end(const Sighting& outer) {
  const FlowKey& key = outer.summary.key;
  FlowKey inbound = outer.is_departure ? reverse_flow_key(key) : key;
  if (endpoints_.contains_address(get_key_address(inbound.src_addr, key.ip_version))) return true;
  // VXLAN and similar tunnels send to one port in both directions, and from any port.
  if (monitor_.is_tunnel_port(key.dst_port)) {
    inbound.src_port = key.dst_port;
    inbound.dst_port = 0;
    prefixes_.add_tunnel_peer(inbound);
    inbound.dst_port = key.dst_port;
  }
  add_local_port_peer(inbound, outer.summary.is_fragment);
  return false;
}

void TunnelTracker::add_local_port_peer(FlowKey inbound, bool is_fragment) {
  inbound.src_port = 0;
  prefixes_.add_tunnel_peer(inbound);
  inbound.dst_port = 0;
  if (is_fragment) prefixes_.add_tunnel_peer(inbound);
}

void TunnelTracker::add_consumed_packet(const PacketSummary& summary) {
  const FlowKey& key = summary.key;
  const bool is_ipsec =
      key.protocol == IPPROTO_ESP || (key.protocol == IPPROTO_UDP && key.dst_port == kEspInUdpPort);
  const bool may_reach_program =
      monitor_.has_program_tunnel() && key.dst_port != 0 &&
      (key.protocol == IPPROTO_TCP ||
       (key.protocol == IPPROTO_UDP && !monitor_.is_tunnel_port(key.dst_port)));
  if (!is_ipsec && !may_reach_program) return;
  if (!summary.is_fragment && prefixes_.matches_tunnel_key(key)) return;
  if (consumed_keys_.size() < kMaxConsumedKeyCount) consumed_keys_[key] |= summary.is_fragment;
}

void TunnelTracker::confirm_consumed_packets() {
  if (consumed_keys_.empty()) return;
  LocalServers servers;
  for (const auto& [key, is_fragment] : std::exchange(consumed_keys_, {})) {
    if (servers.receives_key(key)) add_local_port_peer(key, is_fragment);
  }
}

}  // namespace flowstitch::router

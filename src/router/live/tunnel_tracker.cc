#include "router/live/tunnel_tracker.h"

#include <cstdlib>
#include <utility>

#include "common/flow/tunnel_protocols.h"
#include "router/live/local_sockets.h"
#include "router/live/packet_history.h"

namespace flowstitch::router {
namespace {

constexpr uint16_t kEspInUdpPort = 4500;  // RFC 3948.
constexpr size_t kMaxLocalKeyCount = 4096;

ByteView get_key_address(const IpAddress& address, uint8_t ip_version) {
  return ByteView(address).first(ip_version == 4 ? 4 : address.size());
}

// Returns the key of the later fragments.
FlowKey remove_ports(FlowKey key) {
  key.src_port = key.dst_port = 0;
  return key;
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
  if (is_fragment) prefixes_.add_tunnel_peer(remove_ports(inbound));
}

void TunnelTracker::add_local_traffic(const FlowKey& inbound, LocalTraffic traffic) {
  const bool is_udp = inbound.protocol == IPPROTO_UDP;
  const bool is_ipsec =
      inbound.protocol == IPPROTO_ESP || (is_udp && inbound.dst_port == kEspInUdpPort);
  const bool may_reach_program =
      monitor_.has_program_tunnel() && inbound.dst_port != 0 &&
      (inbound.protocol == IPPROTO_TCP || (is_udp && !monitor_.is_tunnel_port(inbound.dst_port)));
  if (!is_ipsec && !may_reach_program) return;
  if (!traffic.has_fragment && prefixes_.matches_tunnel_key(inbound)) return;
  if (local_traffic_.size() >= kMaxLocalKeyCount) return;
  LocalTraffic& total = local_traffic_[inbound];
  total.has_fragment |= traffic.has_fragment;
  total.has_arrival |= traffic.has_arrival;
}

void TunnelTracker::add_originated_packet(const CapturedPacket& sent) {
  if (!monitor_.has_program_tunnel() || is_multicast(sent.get_ip_bytes())) return;
  const PacketSummary summary = summarize_packet(sent.get_ip_bytes());
  // A kernel tunnel sends from any port.
  if (summary.key.protocol == IPPROTO_UDP && monitor_.is_tunnel_port(summary.key.dst_port)) return;
  add_local_traffic(reverse_flow_key(summary.key), {.has_fragment = summary.is_fragment});
}

void TunnelTracker::confirm_local_packets() {
  if (local_traffic_.empty()) return;
  LocalDelivery delivery;
  const LocalSockets sockets;
  for (const auto& [key, traffic] : std::exchange(local_traffic_, {})) {
    const std::optional<FlowKey> delivered = delivery.find_delivered_key(key);
    if (!delivered) continue;
    // A UDP socket without an arrival may only be waiting for the reply to one request.
    if (key.protocol == IPPROTO_ESP || (traffic.has_arrival && sockets.has_server(*delivered))) {
      add_local_port_peer(key, traffic.has_fragment);
    } else if (sockets.has_connection(*delivered) &&
               connections_.size() < LocalSockets::kMaxConnectionCount) {
      connections_[key] = {*delivered};
      prefixes_.add_tunnel_peer(key);
      if (traffic.has_fragment) prefixes_.add_tunnel_peer(remove_ports(key));
    }
  }
}

void TunnelTracker::expire_connections() {
  if (connections_.empty()) return;
  const LocalSockets sockets;
  prefixes_.erase_connections();
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    auto& [key, connection] = *entry;
    const bool is_closed = !sockets.has_connection(connection.delivered_key);
    if (std::exchange(connection.is_closed, is_closed) && is_closed) {
      entry = connections_.erase(entry);
    } else {
      prefixes_.add_tunnel_peer(key);
      ++entry;
    }
  }
}

}  // namespace flowstitch::router

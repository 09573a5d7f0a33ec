#include "router/live/tunnel_endpoints.h"

#include <algorithm>
#include <string_view>

#include "common/flow/tunnel_protocols.h"
#include "router/capture/ip_payload.h"

namespace flowstitch::router {
namespace {

size_t get_address_suffix(std::string_view address) {
  return static_cast<uint8_t>(address[address.size() - 2]) << 8 |
         static_cast<uint8_t>(address.back());
}

}  // namespace

void TunnelEndpoints::set_addresses(std::vector<std::string> addresses) {
  addresses_ = std::move(addresses);
  std::ranges::sort(addresses_);
  suffixes_.reset();
  for (const std::string& address : addresses_) suffixes_.set(get_address_suffix(address));
}

bool TunnelEndpoints::contains_address(ByteView address) const {
  const std::string_view bytes(reinterpret_cast<const char*>(address.data()), address.size());
  return suffixes_[get_address_suffix(bytes)] &&
         std::binary_search(addresses_.begin(), addresses_.end(), bytes);
}

bool TunnelEndpoints::contains_source(ByteView packet) const {
  if (!has_ip_header(packet)) return false;
  const ByteView addresses = get_ip_addresses(packet);
  return contains_address(addresses.first(addresses.size() / 2));
}

bool TunnelEndpoints::is_tunnel_packet(ByteView packet) const {
  if (!has_source(packet)) return false;
  const ByteView addresses = get_ip_addresses(packet);
  const IpPayload payload = find_ip_payload(packet);
  return contains_address(addresses.last(addresses.size() / 2)) && !payload.has_routing_header &&
         is_tunnel_protocol(payload.protocol);
}

ByteView TunnelEndpoints::skip_srv6_headers(ByteView packet) const {
  while (has_source(packet) && packet[0] >> 4 == 6 && !is_tunnel_packet(packet)) {
    const IpPayload payload = find_ip_payload(packet);
    if (!is_ip_in_ip(payload.protocol) || payload.fragment_offset != 0) break;
    packet = payload.bytes;
  }
  return packet;
}

}  // namespace flowstitch::router

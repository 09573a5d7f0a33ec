#include "router/live/local_sockets.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
// The kernel's headers omit the definitions of those above only in this order.
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <sstream>
#include <string_view>

#include "common/flow/tunnel_protocols.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {
namespace {

std::string encode_key_address(const IpAddress& address, uint8_t ip_version) {
  return {address.begin(), address.begin() + (ip_version == 4 ? 4 : 16)};
}

uint8_t get_address_family(const FlowKey& key) { return key.ip_version == 4 ? AF_INET : AF_INET6; }

// Returns the attribute types of the source and the destination address.
std::pair<int, int> get_tuple_address_types(const FlowKey& key) {
  if (key.ip_version == 4) return {CTA_IP_V4_SRC, CTA_IP_V4_DST};
  return {CTA_IP_V6_SRC, CTA_IP_V6_DST};
}

std::string encode_tuple(const FlowKey& key) {
  const auto [source_type, destination_type] = get_tuple_address_types(key);
  const std::string addresses =
      encode_attribute(source_type, encode_key_address(key.src_addr, key.ip_version)) +
      encode_attribute(destination_type, encode_key_address(key.dst_addr, key.ip_version));
  const std::string transport =
      encode_attribute(CTA_PROTO_NUM, encode_netlink_value(key.protocol)) +
      encode_attribute(CTA_PROTO_SRC_PORT, encode_netlink_value(htons(key.src_port))) +
      encode_attribute(CTA_PROTO_DST_PORT, encode_netlink_value(htons(key.dst_port)));
  return encode_attribute(NLA_F_NESTED | CTA_TUPLE_IP, addresses) +
         encode_attribute(NLA_F_NESTED | CTA_TUPLE_PROTO, transport);
}

// Returns `key` with the addresses and ports of `tuple`.
FlowKey decode_tuple(std::string_view tuple, FlowKey key) {
  const auto [source_type, destination_type] = get_tuple_address_types(key);
  const std::string_view addresses = find_attribute(tuple, CTA_TUPLE_IP);
  const std::string_view transport = find_attribute(tuple, CTA_TUPLE_PROTO);
  key.src_addr = read_netlink_value<IpAddress>(find_attribute(addresses, source_type));
  key.dst_addr = read_netlink_value<IpAddress>(find_attribute(addresses, destination_type));
  key.src_port = ntohs(read_netlink_value<uint16_t>(find_attribute(transport, CTA_PROTO_SRC_PORT)));
  key.dst_port = ntohs(read_netlink_value<uint16_t>(find_attribute(transport, CTA_PROTO_DST_PORT)));
  return key;
}

}  // namespace

LocalSockets::LocalSockets() {
  // An end has the address, a colon and the port, in hexadecimal.
  const auto parse_port = [](const std::string& end) {
    return static_cast<uint16_t>(std::stoi(end.substr(end.find(':') + 1), nullptr, 16));
  };
  for (const std::string table : {"udp", "udp6", "tcp", "tcp6"}) {
    const uint8_t protocol = table.starts_with("udp") ? IPPROTO_UDP : IPPROTO_TCP;
    std::ifstream file("/proc/thread-self/net/" + table);
    std::string line;
    std::getline(file, line);  // The column names.
    // Listening sockets come first.
    for (size_t connection_count = 0;
         connection_count < kMaxConnectionCount && std::getline(file, line);) {
      std::string number;
      std::string local_end;
      std::string remote_end;
      int state = 0;
      if (!(std::istringstream(line) >> number >> local_end >> remote_end >> std::hex >> state))
        break;
      if (protocol == IPPROTO_UDP || state == TCP_LISTEN) {
        server_ports_.emplace(protocol, parse_port(local_end));
        continue;
      }
      ++connection_count;
      if (state != TCP_TIME_WAIT)
        connection_ports_.emplace(parse_port(local_end), parse_port(remote_end));
    }
  }
}

bool LocalSockets::has_connection(const FlowKey& key) const {
  return key.protocol == IPPROTO_TCP ? connection_ports_.contains({key.dst_port, key.src_port})
                                     : has_server(key);
}

LocalDelivery::LocalDelivery() : addresses_(list_routable_addresses()), routes_(NETLINK_ROUTE) {
  // A request would load the modules of connection tracking.
  int connection_count = 0;
  std::ifstream("/proc/sys/net/netfilter/nf_conntrack_count") >> connection_count;
  if (connection_count > 0) connections_.emplace(NETLINK_NETFILTER);
}

std::optional<FlowKey> LocalDelivery::find_delivered_key(const FlowKey& key) {
  if (!has_local_destination(key)) return std::nullopt;
  const FlowKey delivered = translate_key(key);
  return has_local_destination(delivered) ? std::optional(delivered) : std::nullopt;
}

// The lookup omits the addresses of a VRF, and addresses_ omits `local` routes.
bool LocalDelivery::has_local_destination(const FlowKey& key) {
  const std::string address = encode_key_address(key.dst_addr, key.ip_version);
  if (std::ranges::binary_search(addresses_, address)) return true;
  bool is_local = false;
  const rtmsg request{.rtm_family = get_address_family(key),
                      .rtm_dst_len = static_cast<uint8_t>(8 * address.size())};
  routes_.send_request(
      RTM_GETROUTE, NLM_F_ACK, request, encode_attribute(RTA_DST, address),
      [&](const rtmsg& route, std::string_view) { is_local = route.rtm_type == RTN_LOCAL; });
  return is_local;
}

FlowKey LocalDelivery::translate_key(const FlowKey& key) {
  FlowKey translated = key;
  if (!connections_) return translated;
  // The kernel finds a connection by the tuple of either direction.
  const int error = connections_->send_request(
      NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, NLM_F_ACK, nfgenmsg{get_address_family(key)},
      encode_attribute(NLA_F_NESTED | CTA_TUPLE_ORIG, encode_tuple(key)),
      [&](const nfgenmsg&, std::string_view attributes) {
        const FlowKey original = decode_tuple(find_attribute(attributes, CTA_TUPLE_ORIG), key);
        const FlowKey reply = decode_tuple(find_attribute(attributes, CTA_TUPLE_REPLY), key);
        translated = reverse_flow_key(original == key ? reply : original);
      });
  if (error != 0 && error != ENOENT) connections_.reset();
  return translated;
}

}  // namespace flowstitch::router

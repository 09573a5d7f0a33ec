#include "router/live/kernel_interfaces.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/socket.h>
// The kernel's headers omit the definitions of those above only in this order.
#include <linux/if_tunnel.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <set>
#include <string_view>
#include <utility>

#include "common/base/error.h"
#include "router/live/netlink.h"

namespace flowstitch::router {
namespace {

constexpr auto kTunnelDrivers = std::to_array<std::string_view>(
    {"bareudp", "geneve", "gre", "gretap", "ip6gre", "ip6gretap", "ip6tnl", "ipip", "sit", "tun",
     "vti", "vti6", "vxlan", "wireguard", "xfrm"});

// The attribute with the UDP destination port, by driver. That of GRE and IP-in-IP is for FOU.
constexpr auto kTunnelPortAttributes =
    std::to_array<std::pair<std::string_view, int>>({{"bareudp", IFLA_BAREUDP_PORT},
                                                     {"geneve", IFLA_GENEVE_PORT},
                                                     {"gre", IFLA_GRE_ENCAP_DPORT},
                                                     {"gretap", IFLA_GRE_ENCAP_DPORT},
                                                     {"ip6gre", IFLA_GRE_ENCAP_DPORT},
                                                     {"ip6gretap", IFLA_GRE_ENCAP_DPORT},
                                                     {"ip6tnl", IFLA_IPTUN_ENCAP_DPORT},
                                                     {"ipip", IFLA_IPTUN_ENCAP_DPORT},
                                                     {"sit", IFLA_IPTUN_ENCAP_DPORT},
                                                     {"vxlan", IFLA_VXLAN_PORT}});

bool is_routable_address(int family, std::string_view bytes) {
  if (family == AF_INET) return !bytes.empty() && bytes[0] != IN_LOOPBACKNET;
  const auto ipv6 = read_netlink_value<in6_addr>(bytes);
  return family == AF_INET6 && !IN6_IS_ADDR_LOOPBACK(&ipv6) && !IN6_IS_ADDR_LINKLOCAL(&ipv6);
}

std::string find_text_attribute(std::string_view attributes, int type) {
  return std::string(read_netlink_text(find_attribute(attributes, type)));
}

KernelInterface parse_link(const ifinfomsg& link, std::string_view attributes) {
  const std::string_view details = find_attribute(attributes, IFLA_LINKINFO);
  const auto counts =
      read_netlink_value<rtnl_link_stats64>(find_attribute(attributes, IFLA_STATS64));
  KernelInterface interface = {
      .name = find_text_attribute(attributes, IFLA_IFNAME),
      .kind = find_text_attribute(details, IFLA_INFO_KIND),
      .link_address = std::string(find_attribute(attributes, IFLA_ADDRESS)),
      .alias = find_text_attribute(attributes, IFLA_IFALIAS),
      .master_index = read_netlink_value<int>(find_attribute(attributes, IFLA_MASTER)),
      .is_ethernet = link.ifi_type == ARPHRD_ETHER,
      .is_loopback = (link.ifi_flags & IFF_LOOPBACK) != 0,
      .is_bond_member = find_text_attribute(details, IFLA_INFO_SLAVE_KIND) == "bond",
      .is_bridge_port = find_text_attribute(details, IFLA_INFO_SLAVE_KIND) == "bridge",
      .is_up = (link.ifi_flags & IFF_UP) != 0,
      .has_had_no_carrier =
          read_netlink_value<uint8_t>(find_attribute(attributes, IFLA_CARRIER)) == 0 &&
          read_netlink_value<uint32_t>(find_attribute(attributes, IFLA_CARRIER_UP_COUNT)) == 0,
      .received_count = counts.rx_packets,
      .transmitted_count = counts.tx_packets,
      .dropped_count = counts.rx_dropped + counts.rx_nohandler};
  if (interface.kind == "vlan" && find_attribute(attributes, IFLA_LINK_NETNSID).empty()) {
    interface.vlan_parent_index = read_netlink_value<int>(find_attribute(attributes, IFLA_LINK));
    interface.vlan_id = read_netlink_value<uint16_t>(
        find_attribute(find_attribute(details, IFLA_INFO_DATA), IFLA_VLAN_ID));
  }
  if ((interface.kind == "macvlan" || interface.kind == "macvtap") &&
      find_attribute(attributes, IFLA_LINK_NETNSID).empty()) {
    interface.macvlan_parent_index = read_netlink_value<int>(find_attribute(attributes, IFLA_LINK));
  }
  if ((interface.kind == "ipvlan" || interface.kind == "ipvtap") &&
      find_attribute(attributes, IFLA_LINK_NETNSID).empty()) {
    interface.ipvlan_parent_index = read_netlink_value<int>(find_attribute(attributes, IFLA_LINK));
  }
  for (const auto& [kind, type] : kTunnelPortAttributes) {
    if (kind != interface.kind) continue;
    interface.tunnel_port = ntohs(read_netlink_value<uint16_t>(
        find_attribute(find_attribute(details, IFLA_INFO_DATA), type)));
  }
  const std::string_view xdp = find_attribute(attributes, IFLA_XDP);
  // A veth counts all frames.
  interface.has_uncounted_xdp =
      interface.kind != "veth" && (!find_attribute(xdp, IFLA_XDP_DRV_PROG_ID).empty() ||
                                   !find_attribute(xdp, IFLA_XDP_HW_PROG_ID).empty());
  return interface;
}

}  // namespace

bool KernelInterface::is_tunnel() const { return std::ranges::count(kTunnelDrivers, kind) > 0; }

KernelInterfaces list_kernel_interfaces() {
  KernelInterfaces interfaces;
  const int error = NetlinkSocket(NETLINK_ROUTE)
                        .send_request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}, "",
                                      [&](const ifinfomsg& link, std::string_view attributes) {
                                        interfaces[link.ifi_index] = parse_link(link, attributes);
                                      });
  if (error != 0) throw Error("cannot list interfaces: {}", strerror(error));
  return interfaces;
}

std::set<int> find_flowtable_interfaces(const KernelInterfaces& interfaces) {
  std::set<int> indexes;
  // The only other type is NFTA_DEVICE_PREFIX, which older headers lack.
  const auto add_device = [&](int type, std::string_view payload) {
    const std::string_view text = read_netlink_text(payload);
    for (const auto& [index, interface] : interfaces) {
      if (type == NFTA_DEVICE_NAME ? interface.name == text : interface.name.starts_with(text))
        indexes.insert(index);
    }
  };
  // The request fails on a kernel without nftables.
  NetlinkSocket(NETLINK_NETFILTER)
      .send_request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETFLOWTABLE, NLM_F_DUMP, nfgenmsg{}, "",
                    [&](const nfgenmsg&, std::string_view attributes) {
                      const std::string_view hook = find_attribute(attributes, NFTA_FLOWTABLE_HOOK);
                      visit_attributes(find_attribute(hook, NFTA_FLOWTABLE_HOOK_DEVS), add_device);
                    });
  return indexes;
}

std::set<int> find_xdp_interfaces(const KernelInterfaces& interfaces) {
  std::set<int> indexes;
  for (const auto& [index, interface] : interfaces) {
    if (interface.is_up && interface.has_uncounted_xdp) indexes.insert(index);
  }
  return add_upper_interfaces(interfaces, std::move(indexes));
}

std::set<int> add_upper_interfaces(const KernelInterfaces& interfaces, std::set<int> indexes) {
  for (size_t count = 0; count != indexes.size();) {
    count = indexes.size();
    for (const auto& [index, interface] : interfaces) {
      if (indexes.contains(interface.vlan_parent_index) ||
          indexes.contains(interface.macvlan_parent_index) ||
          indexes.contains(interface.ipvlan_parent_index)) {
        indexes.insert(index);
      }
      if (indexes.contains(index) && interface.master_index != 0)
        indexes.insert(interface.master_index);
    }
  }
  return indexes;
}

std::vector<std::string> list_routable_addresses() {
  std::set<std::string> addresses;
  const auto add_address = [&](const ifaddrmsg& header, std::string_view attributes) {
    // With a peer, IFA_ADDRESS is the peer's.
    std::string_view bytes = find_attribute(attributes, IFA_LOCAL);
    if (bytes.empty()) bytes = find_attribute(attributes, IFA_ADDRESS);
    if (is_routable_address(header.ifa_family, bytes)) addresses.emplace(bytes);
  };
  // getifaddrs would also list all interfaces, which takes much longer.
  const int error = NetlinkSocket(NETLINK_ROUTE)
                        .send_request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}, "", add_address);
  if (error != 0) throw Error("cannot list addresses: {}", strerror(error));
  return {addresses.begin(), addresses.end()};
}

bool is_srv6_enabled() {
  int value = 0;
  std::ifstream("/proc/sys/net/ipv6/conf/all/seg6_enabled") >> value;
  return value != 0;
}

}  // namespace flowstitch::router

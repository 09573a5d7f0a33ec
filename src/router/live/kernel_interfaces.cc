#include "router/live/kernel_interfaces.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <memory>
#include <set>
#include <string_view>

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

constexpr auto kTunnelDrivers = std::to_array<std::string_view>(
    {"bareudp", "geneve", "gre", "gretap", "ip6gre", "ip6gretap", "ip6tnl", "ipip", "sit", "tun",
     "vti", "vti6", "vxlan", "wireguard", "xfrm"});

void add_routable_address(const sockaddr& address, std::set<std::string>& addresses) {
  if (address.sa_family == AF_INET) {
    const in_addr& ipv4 = reinterpret_cast<const sockaddr_in&>(address).sin_addr;
    if (ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) return;
    addresses.emplace(reinterpret_cast<const char*>(&ipv4), sizeof(ipv4));
  } else if (address.sa_family == AF_INET6) {
    const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
    if (IN6_IS_ADDR_LOOPBACK(&ipv6) || IN6_IS_ADDR_LINKLOCAL(&ipv6)) return;
    addresses.emplace(reinterpret_cast<const char*>(&ipv6), sizeof(ipv6));
  }
}

}  // namespace

KernelInterfaces list_kernel_interfaces() {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) throw Error("cannot list interfaces: {}", strerror(errno));
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, freeifaddrs);
  std::map<int, KernelInterface> interfaces;
  std::set<std::string> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr) add_routable_address(*entry->ifa_addr, addresses);
    // Only an interface's own entry has statistics. It has no address on a layer 3 interface.
    const auto* statistics = static_cast<const rtnl_link_stats*>(entry->ifa_data);
    if (statistics == nullptr) continue;
    const auto* address = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    const int index = address != nullptr ? address->sll_ifindex
                                         : static_cast<int>(if_nametoindex(entry->ifa_name));
    if (index == 0) continue;
    const bool is_up = (entry->ifa_flags & IFF_UP) != 0;
    interfaces[index] = {
        .name = entry->ifa_name,
        .is_ethernet = address != nullptr && address->sll_hatype == ARPHRD_ETHER,
        .is_ignored = (entry->ifa_flags & (IFF_LOOPBACK | IFF_SLAVE)) != 0,
        .is_up = is_up,
        .may_have_traffic = is_up || statistics->tx_packets > 0 || statistics->rx_packets > 0};
  }
  return {std::move(interfaces), {addresses.begin(), addresses.end()}};
}

InterfaceDriver query_interface_driver(int socket_descriptor, const std::string& name) {
  ethtool_drvinfo information{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&information);
  if (ioctl(socket_descriptor, SIOCETHTOOL, &request) != 0) return InterfaceDriver::kOther;
  const std::string_view driver = information.driver;
  if (driver == "vrf") return InterfaceDriver::kVrf;
  if (driver == "ifb") return InterfaceDriver::kIntermediate;
  return std::ranges::count(kTunnelDrivers, driver) > 0 ? InterfaceDriver::kTunnel
                                                        : InterfaceDriver::kOther;
}

bool is_srv6_enabled() {
  int value = 0;
  std::ifstream("/proc/sys/net/ipv6/conf/all/seg6_enabled") >> value;
  return value != 0;
}

}  // namespace flowstitch::router

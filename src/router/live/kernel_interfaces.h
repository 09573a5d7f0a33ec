// Lists the network interfaces of the caller's namespace.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace flowstitch::router {

struct KernelInterface {
  std::string name;
  std::string kind;  // The type in `ip link add`; empty for a network card.
  std::string link_address;
  std::string alias;
  int vlan_parent_index = 0;  // 0 unless it is a VLAN interface whose parent is in this namespace.
  uint16_t vlan_id = 0;
  int macvlan_parent_index = 0;  // The same for a macvlan or macvtap interface.
  int ipvlan_parent_index = 0;   // The same for an ipvlan or ipvtap interface.
  int master_index = 0;
  uint16_t tunnel_port = 0;  // The UDP port to which a tunnel sends, if all its peers share one.
  // An XDP program runs in the driver or on the card, which may not count the frames that it takes.
  bool has_uncounted_xdp = false;
  bool is_ethernet = false;
  bool is_loopback = false;
  bool is_bond_member = false;
  bool is_bridge_port = false;
  bool is_up = false;
  bool has_had_no_carrier = false;  // Since it was created.
  uint64_t received_count = 0;      // The driver's counts of frames.
  uint64_t transmitted_count = 0;
  uint64_t dropped_count = 0;  // On arrival, before or after the ingress filters.

  bool may_have_traffic() const {
    return (is_up && !has_had_no_carrier) || received_count > 0 || transmitted_count > 0;
  }
  bool is_tunnel() const;
};

using KernelInterfaces = std::map<int, KernelInterface>;  // By interface index.

// Throws Error.
KernelInterfaces list_kernel_interfaces();
// Returns `indexes` and those of all interfaces above them.
std::set<int> add_upper_interfaces(const KernelInterfaces& interfaces, std::set<int> indexes);
// Returns the indexes of the devices of all nftables flowtables; none without nftables.
std::set<int> find_flowtable_interfaces(const KernelInterfaces& interfaces);
// Returns the indexes of the interfaces that are up and have has_uncounted_xdp, and of all above
// those.
std::set<int> find_xdp_interfaces(const KernelInterfaces& interfaces);
// Returns 4 or 16 bytes for each, sorted and distinct. Throws Error.
std::vector<std::string> list_routable_addresses();

bool is_srv6_enabled();

}  // namespace flowstitch::router

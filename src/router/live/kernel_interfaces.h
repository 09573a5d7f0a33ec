// Lists the network interfaces of the caller's namespace.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace flowstitch::router {

struct KernelInterface {
  std::string name;
  std::string kind;  // The type in `ip link add`; empty for a network card.
  std::string link_address;
  int vlan_parent_index = 0;  // 0 unless it is a VLAN interface whose parent is in this namespace.
  uint16_t vlan_id = 0;
  int macvlan_parent_index = 0;  // The same for a macvlan or macvtap interface.
  int master_index = 0;
  bool is_ethernet = false;
  bool is_loopback = false;
  bool is_bond_member = false;
  bool is_up = false;
  uint64_t received_count = 0;  // The driver's counts of frames.
  uint64_t transmitted_count = 0;
  uint64_t dropped_count = 0;  // On arrival, before or after the ingress filters.

  bool may_have_traffic() const { return is_up || received_count > 0 || transmitted_count > 0; }
  bool is_tunnel() const;
};

using KernelInterfaces = std::map<int, KernelInterface>;  // By interface index.

// Throws Error.
KernelInterfaces list_kernel_interfaces();
// Returns 4 or 16 bytes for each, sorted and distinct. Throws Error.
std::vector<std::string> list_routable_addresses();

bool is_srv6_enabled();

}  // namespace flowstitch::router

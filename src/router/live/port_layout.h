// Determines at which interfaces, and by which link addresses, each named port is counted.
#pragma once

#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "router/live/interface_map.h"
#include "router/live/port_counter_maps.h"

inline auto operator<=>(const PortKey& left, const PortKey& right) {
  return std::tie(left.interface_index, left.direction, left.vlan_ids) <=>
         std::tie(right.interface_index, right.direction, right.vlan_ids);
}

inline auto operator<=>(const PortMacvlanKey& left, const PortMacvlanKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) <=> 0;
}

inline auto operator<=>(const PortIpv6Address& left, const PortIpv6Address& right) {
  return std::memcmp(&left, &right, sizeof(left)) <=> 0;
}

namespace flowstitch::router {

// A frame counts for one port: that of the interface which has its local link address, or, for a
// macvlan with neither a port nor a neighboring router, that of the macvlan's parent.
struct PortLayout {
  struct Binding {
    PortBinding value{};
    PortInterface interface {};  // The one that the interface map gives the port.
    bool may_have_traffic = false;
  };

  struct Macvlan {
    bool belongs_to_port = false;
    bool may_have_traffic = false;
  };

  std::map<PortKey, Binding> bindings;
  std::map<PortMacvlanKey, Macvlan> macvlans;
  // The keys without a binding, because they also carry an ipvlan that the map counts elsewhere.
  std::set<PortKey> shared_keys;
  // The ports whose counts may be too low: with a shared key, above an XDP program or a flowtable,
  // or on the unbound one of an 802.1Q and an 802.1ad interface with the same key.
  std::set<uint64_t> uncounted_port_ids;
};

uint64_t compute_port_id(const std::string& name);

PortInterfaceName make_interface_name(const std::string& name);

// As find_flowtable_interfaces.
using FlowtableFinder = std::function<std::set<int>(const KernelInterfaces&)>;

// Calls `find_flowtables` only if a flowtable could bypass a port.
PortLayout compute_port_layout(const InterfaceMap& map, const KernelInterfaces& interfaces,
                               const FlowtableFinder& find_flowtables);

}  // namespace flowstitch::router

#include "router/live/port_layout.h"

#include <linux/if_ether.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <vector>

namespace flowstitch::router {
namespace {

// A port is counted beneath its VLAN interfaces, which a flowtable bypasses. It is also counted
// beneath a bond for transmission, because the members have the queues.
std::vector<PortKey> list_port_keys(const KernelInterfaces& interfaces, int interface_index) {
  constexpr int kVlanIdBitCount = 12;
  uint32_t vlan_ids = 0;
  for (int shift = 0; shift < 2 * kVlanIdBitCount; shift += kVlanIdBitCount) {
    const KernelInterface& interface = interfaces.at(interface_index);
    if (interface.vlan_id == 0 || !interfaces.contains(interface.vlan_parent_index)) break;
    vlan_ids |= uint32_t{interface.vlan_id} << shift;
    interface_index = interface.vlan_parent_index;
  }
  std::vector<PortKey> keys = {{static_cast<uint32_t>(interface_index), kPortReceives, vlan_ids}};
  if (interfaces.at(interface_index).kind != "bond") {
    keys.push_back({static_cast<uint32_t>(interface_index), kPortTransmits, vlan_ids});
    return keys;
  }
  for (const auto& [index, interface] : interfaces) {
    if (interface.master_index == interface_index)
      keys.push_back({static_cast<uint32_t>(index), kPortTransmits, vlan_ids});
  }
  return keys;
}

void add_port_bindings(const KernelInterfaces& interfaces, int interface_index, uint64_t port_id,
                       PortLayout& layout) {
  const KernelInterface& interface = interfaces.at(interface_index);
  const auto master = interfaces.find(interface.master_index);
  const bool is_bridged = master != interfaces.end() && master->second.kind == "bridge";
  for (const PortKey& key : list_port_keys(interfaces, interface_index)) {
    const KernelInterface& device = interfaces.at(static_cast<int>(key.interface_index));
    PortLayout::Binding binding{{port_id},
                                {interface_index, make_interface_name(interface.name)},
                                interface.may_have_traffic()};
    if (is_bridged || interface.link_address != device.link_address)
      binding.value.flags = kPortAcceptsOtherHosts;
    if (!layout.bindings.emplace(key, binding).second && binding.may_have_traffic)
      layout.uncounted_port_ids.insert(port_id);
  }
}

void add_macvlan_address(const KernelInterfaces& interfaces, const KernelInterface& macvlan,
                         bool belongs_to_port, PortLayout& layout) {
  // The kernel drops what arrives for a macvlan that is down.
  if (belongs_to_port && !macvlan.is_up) return;
  for (const PortKey& key : list_port_keys(interfaces, macvlan.macvlan_parent_index)) {
    const auto binding = layout.bindings.find(key);
    if (binding == layout.bindings.end()) continue;
    PortMacvlanKey macvlan_key{key};
    std::memcpy(macvlan_key.link_address, macvlan.link_address.data(),
                std::min<size_t>(macvlan.link_address.size(), ETH_ALEN));
    // Of the macvlans with one address, only one can be up.
    if (macvlan.is_up || !layout.macvlans.contains(macvlan_key))
      layout.macvlans[macvlan_key] = {belongs_to_port, macvlan.may_have_traffic()};
    binding->second.value.flags |= kPortHasMacvlans;
  }
}

// Returns kNoPort if `interface_index` is 0.
PortIndex find_interface_port(const InterfaceMap& map, const KernelInterfaces& interfaces,
                              int interface_index) {
  const auto entry = interfaces.find(interface_index);
  return entry == interfaces.end() ? kNoPort : map.find_kernel_role(entry->second).port;
}

// A flowtable takes the packets of a bridge, or of a PPPoE session, from the Ethernet interface
// beneath it. The kernel does not state which one that is for a session.
void add_flowtable_ports(const KernelInterfaces& interfaces, const FlowtableFinder& find_flowtables,
                         PortLayout& layout) {
  std::optional<std::set<int>> flowtable_indexes;
  for (const auto& [key, binding] : layout.bindings) {
    const int index = static_cast<int>(key.interface_index);
    const std::string& kind = interfaces.at(index).kind;
    if (kind != "bridge" && kind != "ppp") continue;
    if (!flowtable_indexes)
      flowtable_indexes = add_upper_interfaces(interfaces, find_flowtables(interfaces));
    const auto is_beneath = [&](int lower_index) {
      const auto lower = interfaces.find(lower_index);
      return lower != interfaces.end() &&
             (kind == "ppp" ? lower->second.is_ethernet : lower->second.master_index == index);
    };
    if (std::ranges::any_of(*flowtable_indexes, is_beneath))
      layout.uncounted_port_ids.insert(binding.value.port_id);
  }
}

}  // namespace

uint64_t compute_port_id(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }

PortInterfaceName make_interface_name(const std::string& name) {
  PortInterfaceName padded{};
  name.copy(padded.text, sizeof(padded.text) - 1);
  return padded;
}

PortLayout compute_port_layout(const InterfaceMap& map, const KernelInterfaces& interfaces,
                               const FlowtableFinder& find_flowtables) {
  PortLayout layout;
  std::map<int, bool> macvlan_memberships;  // By interface index: whether it has its parent's port.
  const std::set<int> xdp_indexes = find_xdp_interfaces(interfaces);
  for (const auto& [index, interface] : interfaces) {
    const InterfaceRole role = map.find_kernel_role(interface);
    if (role.port != kNoPort && xdp_indexes.contains(index))
      layout.uncounted_port_ids.insert(compute_port_id(map.port_names[role.port]));
    const bool is_ipvlan = interface.ipvlan_parent_index != 0;
    const PortIndex parent_port = find_interface_port(
        map, interfaces,
        is_ipvlan ? interface.ipvlan_parent_index : interface.macvlan_parent_index);
    const bool has_parent_port =
        role.port == parent_port || (role.port == kNoPort && role.neighbor == kNoRouter);
    if (parent_port != kNoPort && !is_ipvlan) macvlan_memberships[index] = has_parent_port;
    // An ipvlan has the link address of its parent, so their frames cannot be separated.
    if (parent_port != kNoPort && is_ipvlan && !has_parent_port && interface.is_up) {
      layout.uncounted_port_ids.insert(compute_port_id(map.port_names[parent_port]));
      for (const PortKey& key : list_port_keys(interfaces, interface.ipvlan_parent_index))
        layout.shared_keys.insert(key);
    }
    if (role.port != kNoPort && role.port != parent_port)
      add_port_bindings(interfaces, index, compute_port_id(map.port_names[role.port]), layout);
  }
  for (const PortKey& key : layout.shared_keys) layout.bindings.erase(key);
  add_flowtable_ports(interfaces, find_flowtables, layout);
  for (const auto& [index, belongs_to_port] : macvlan_memberships)
    add_macvlan_address(interfaces, interfaces.at(index), belongs_to_port, layout);
  return layout;
}

}  // namespace flowstitch::router

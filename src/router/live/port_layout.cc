#include "router/live/port_layout.h"

#include <linux/if_ether.h>
#include <xxhash.h>

#include <algorithm>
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
    PortLayout::Binding binding{{port_id}, {interface_index}, interface.may_have_traffic()};
    interface.name.copy(binding.interface.name.text, sizeof(PortInterfaceName) - 1);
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

}  // namespace

uint64_t compute_port_id(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }

PortLayout compute_port_layout(const InterfaceMap& map, const KernelInterfaces& interfaces) {
  PortLayout layout;
  std::map<int, bool> macvlan_memberships;  // By interface index: whether it has its parent's port.
  for (const auto& [index, interface] : interfaces) {
    const InterfaceRole role = map.find_kernel_role(interface);
    const auto parent = interfaces.find(interface.macvlan_parent_index);
    const PortIndex parent_port =
        parent == interfaces.end() ? kNoPort : map.find_kernel_role(parent->second).port;
    if (parent_port != kNoPort) {
      macvlan_memberships[index] =
          role.port == parent_port || (role.port == kNoPort && role.neighbor == kNoRouter);
    }
    if (role.port != kNoPort && role.port != parent_port)
      add_port_bindings(interfaces, index, compute_port_id(map.port_names[role.port]), layout);
  }
  for (const auto& [index, belongs_to_port] : macvlan_memberships)
    add_macvlan_address(interfaces, interfaces.at(index), belongs_to_port, layout);
  return layout;
}

}  // namespace flowstitch::router

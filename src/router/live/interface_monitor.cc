#include "router/live/interface_monitor.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/time.h"

namespace flowstitch::router {
namespace {

// Scans without a notification retry failed filters and find changes that had none.
constexpr int64_t kScanIntervalUs = kSecondUs;
constexpr int64_t kRemovedInterfaceLifetimeUs = 10 * kSecondUs;
// Each check takes several system calls, during which no packet is read.
constexpr size_t kUnpromptedChecksPerScan = 8;
// The filters that a scan does not attach within this time wait until the rings have been read.
constexpr int64_t kMaxAttachTimeUs = 10 * kMillisecondUs;
// The kernel takes this memory only for unread notifications. A new interface causes about 20 KiB.
constexpr int kNotificationBufferBytes = 64 << 20;

}  // namespace

InterfaceMonitor::InterfaceMonitor(InterfaceMap map, const CaptureProgram& program,
                                   bool uses_classic_tc)
    : map_(std::move(map)),
      program_(program),
      uses_classic_tc_(uses_classic_tc),
      notification_socket_(
          socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (bind(notification_socket_.get(), reinterpret_cast<const sockaddr*>(&address),
           sizeof(address)) != 0) {
    throw Error("cannot subscribe to interface changes: {}", strerror(errno));
  }
  // If this fails, an overflow is more likely, and is a gap.
  setsockopt(notification_socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kNotificationBufferBytes,
             sizeof(kNotificationBufferBytes));
  scan_interfaces(list_kernel_interfaces(), 0);
  update_port_names();
  if (has_attach_error_) {
    throw Error("live capture cannot start until every interface accepts the filter or is ignored");
  }
  read_notifications();  // Those of the new filters. The first maintain_filters call scans again.
}

bool InterfaceMonitor::maintain_filters(int64_t now_us) {
  const Notifications notifications = read_notifications();
  const bool was_complete = !has_attach_error_ && !notifications.has_unverifiable_interface;
  // A failed attempt causes notifications itself, so only the interval triggers the next one.
  if (has_attach_error_ ? has_elapsed(now_us, scan_us_, kScanIntervalUs)
                        : notifications.has_change || scan_us_ == 0) {
    has_change_ |= notifications.has_change;
    is_listing_outdated_ = true;
    return scan_interfaces(list_kernel_interfaces(), now_us) && was_complete;
  }
  if (!listing_.valid() && has_elapsed(now_us, scan_us_, kScanIntervalUs)) {
    listing_ = std::async(std::launch::async, list_kernel_interfaces);
    is_listing_outdated_ = false;
  }
  if (!listing_.valid() || listing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return was_complete;
  const KernelInterfaces kernel_interfaces = listing_.get();
  return (is_listing_outdated_ || scan_interfaces(kernel_interfaces, now_us)) && was_complete;
}

InterfaceMonitor::Notifications InterfaceMonitor::read_notifications() {
  Notifications notifications;
  while (true) {
    // Each notification is one datagram, of which only the start is needed.
    struct {
      nlmsghdr header;
      union {
        ifinfomsg link;
        tcmsg traffic_control;
      };
    } message{};
    if (recv(notification_socket_.get(), &message, sizeof(message), 0) < 0) {
      if (errno == EAGAIN) return notifications;
      if (errno != ENOBUFS) throw Error("cannot read interface changes: {}", strerror(errno));
      notifications.has_unverifiable_interface = true;
      for (auto& [index, interface] : interfaces_) interface.needs_check = true;
    }
    static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
    const auto entry = interfaces_.find(message.link.ifi_index);
    const int type = message.header.nlmsg_type;
    // A bridge announces the loss of a port with its own family.
    if (type == RTM_DELLINK && message.link.ifi_family != AF_BRIDGE) {
      notifications.has_unverifiable_interface |=
          entry == interfaces_.end() || std::exchange(entry->second.has_link_deletion, true) ||
          entry->second.has_tc_deletion;
    }
    if (entry != interfaces_.end()) {
      entry->second.needs_check = true;
      entry->second.has_tc_deletion |= type == RTM_DELTFILTER || type == RTM_DELQDISC;
    }
    notifications.has_change = true;
  }
}

// Returns false if an interface that may have sent a packet was without its filter.
bool InterfaceMonitor::scan_interfaces(const KernelInterfaces& kernel_interfaces, int64_t now_us) {
  scan_us_ = now_us;
  has_attach_error_ = false;
  for (auto& [index, interface] : interfaces_) {
    if (interface.removed_us || kernel_interfaces.contains(index)) continue;
    interface.removed_us = now_us;
    interface.filters.clear();  // tcx would follow the interface into another namespace.
  }
  std::erase_if(interfaces_, [&](const auto& entry) {
    return now_us - entry.second.removed_us.value_or(now_us) > kRemovedInterfaceLifetimeUs;
  });

  schedule_checks();
  cached_roles_.fill({});

  update_roles(kernel_interfaces, now_us);
  const bool has_tunnel =
      is_srv6_enabled() || std::ranges::any_of(kernel_interfaces, [](const auto& entry) {
        return entry.second.is_tunnel() && entry.second.is_up;
      });
  for (const auto& [index, kernel_interface] : kernel_interfaces) {
    if (!interfaces_[index].role.is_captured()) continue;
    for (int parent = kernel_interface.vlan_parent_index; kernel_interfaces.contains(parent);
         parent = kernel_interfaces.at(parent).vlan_parent_index) {
      interfaces_[parent].carries_captured_vlan = true;
    }
  }
  update_tunnel_kinds(kernel_interfaces);
  const bool is_start = now_us == 0;
  const std::vector<int> unfiltered_indexes = update_filters(
      kernel_interfaces, is_start ? INT64_MAX : read_clock_us(CLOCK_MONOTONIC) + kMaxAttachTimeUs);
  tunnel_endpoints_ = has_tunnel ? list_routable_addresses() : std::vector<std::string>{};
  if (unfiltered_indexes.empty() || is_start) return true;
  // An interface that is still unused now that it has the filter has lost nothing.
  const KernelInterfaces current_interfaces = list_kernel_interfaces();
  return std::ranges::all_of(unfiltered_indexes, [&](int index) {
    return current_interfaces.contains(index) && !current_interfaces.at(index).may_have_traffic();
  });
}

void InterfaceMonitor::check_filters(int interface_index, Interface& interface) {
  if (!std::ranges::all_of(interface.filters, &FilterAttachment::is_attached)) {
    // If it has been deleted since the listing, read_notifications decides about a gap.
    std::array<char, IF_NAMESIZE> name{};
    if (if_indextoname(interface_index, name.data()) == nullptr && errno == ENXIO) return;
    log_warning("the capture filter of interface {} was removed", interface.name);
    interface.filters.clear();
  }
  interface.has_tc_deletion = false;
}

std::vector<int> InterfaceMonitor::update_filters(const KernelInterfaces& kernel_interfaces,
                                                  int64_t deadline_us) {
  const auto uses_tcx = [](const Interface& interface) {
    return std::ranges::any_of(interface.filters, &FilterAttachment::uses_tcx);
  };
  std::vector<int> indexes;
  size_t tcx_count = 0;
  for (const auto& [index, kernel_interface] : kernel_interfaces) {
    Interface& interface = interfaces_[index];
    if (std::exchange(interface.needs_check, false)) check_filters(index, interface);
    if (count_needed_filters(interface) == 0) {
      interface.filters.clear();
    } else if (interface.filters.size() != count_needed_filters(interface)) {
      indexes.push_back(index);
      continue;
    }
    tcx_count += uses_tcx(interface);
  }
  // The links and the busiest interfaces get the faster hook, and get it first.
  std::ranges::stable_sort(indexes, std::greater(), [&](int index) {
    const KernelInterface& counts = kernel_interfaces.at(index);
    const RouterId neighbor = interfaces_[index].role.neighbor;
    return std::pair(is_router(neighbor), counts.received_count + counts.transmitted_count);
  });
  std::vector<int> unfiltered_indexes;
  for (const int index : indexes) {
    Interface& interface = interfaces_[index];
    if (!interface.was_ignored) unfiltered_indexes.push_back(index);
    if (index != indexes.front() && read_clock_us(CLOCK_MONOTONIC) > deadline_us) {
      scan_us_ = 0;
      continue;
    }
    attach_filters(index, kernel_interfaces.at(index).is_ethernet,
                   choose_hook(uses_classic_tc_, tcx_count), interface);
    interface.was_ignored = false;
    tcx_count += uses_tcx(interface);
  }
  return unfiltered_indexes;
}

void InterfaceMonitor::update_tunnel_kinds(const KernelInterfaces& kernel_interfaces) {
  // A removed interface keeps its kind for the packets that are still queued.
  std::erase_if(tunnel_kinds_, [&](const auto& entry) {
    return kernel_interfaces.contains(entry.first) || !interfaces_.contains(entry.first);
  });
  const auto set_kind = [&](int index, TunnelKind kind) {
    const InterfaceRole role = look_up_role(index).role;
    if (role.is_captured() && !is_router(role.neighbor)) tunnel_kinds_[index] = kind;
  };
  for (const auto& [index, interface] : kernel_interfaces) {
    if (!interface.is_tunnel()) continue;
    // The program behind a tun interface copies each packet into another buffer.
    if (interface.kind == "tun") {
      interfaces_[index].is_program_tunnel |=
          interface.is_up && (look_up_role(index).role.is_captured() || has_captured_master(index));
      continue;
    }
    interfaces_[index].tunnel_port = interface.tunnel_port;
    set_kind(index, TunnelKind::kTunnel);
    set_kind(interface.master_index, TunnelKind::kTunnelMaster);
  }
  tunnel_ports_.clear();
  has_program_tunnel_ = false;
  for (const auto& [index, interface] : interfaces_) {
    if (interface.tunnel_port != 0) tunnel_ports_.insert(interface.tunnel_port);
    has_program_tunnel_ |= interface.is_program_tunnel;
  }
}

void InterfaceMonitor::schedule_checks() {
  for (size_t count = 0; count < std::min(kUnpromptedChecksPerScan, interfaces_.size()); ++count) {
    auto entry = interfaces_.upper_bound(last_checked_index_);
    if (entry == interfaces_.end()) entry = interfaces_.begin();
    entry->second.needs_check = true;
    last_checked_index_ = entry->first;
  }
}

void InterfaceMonitor::update_roles(const KernelInterfaces& kernel_interfaces, int64_t now_us) {
  InterfaceMap map = map_.resolve_roles(kernel_interfaces);
  for (const auto& [index, kernel_interface] : kernel_interfaces)
    update_role(map, kernel_interface, now_us, interfaces_[index]);
  std::ranges::sort(map.alias_errors);
  for (const std::string& error : map.alias_errors) {
    if (!std::ranges::binary_search(alias_errors_, error)) log_error("{}", error);
  }
  alias_errors_ = std::move(map.alias_errors);
  scanned_port_names_ = std::move(map.port_names);
}

void InterfaceMonitor::update_port_names() {
  if (port_names_ == scanned_port_names_) return;
  port_names_ = scanned_port_names_;
  port_indexes_.clear();
  for (const std::string& name : port_names_) port_indexes_.emplace(name, port_indexes_.size());
  for (auto& [index, interface] : interfaces_) {
    const auto port = port_indexes_.find(interface.port_name);
    interface.role.port = port == port_indexes_.end() ? kNoPort : port->second;
    interface.previous_role.port = kNoPort;
  }
  cached_roles_.fill({});
}

void InterfaceMonitor::update_role(const InterfaceMap& map, const KernelInterface& kernel_interface,
                                   int64_t now_us, Interface& interface) {
  InterfaceRole role = map.find_kernel_role(kernel_interface);
  interface.port_name = map.port_names[role.port];
  const auto port = port_indexes_.find(interface.port_name);
  role.port = interface.role.port;  // The port is no part of a packet's context.
  if (!interface.name.empty() && role != interface.role) {
    // A new map applies from now on, but the kernel has changed at an unknown time.
    const bool is_map_change = interface.name == kernel_interface.name &&
                               interface.master_index == kernel_interface.master_index;
    interface.previous_role = is_map_change ? interface.role : InterfaceRole{};
    interface.previous_since_us = std::exchange(interface.role_since_us, now_us);
    interface.was_ignored = interface.previous_role.kind == InterfaceRole::Kind::kIgnored;
  }
  if (port != port_indexes_.end()) role.port = port->second;
  interface.name = kernel_interface.name;
  interface.role = role;
  interface.master_index = kernel_interface.master_index;
  interface.removed_us.reset();
  interface.has_link_deletion = false;
  interface.carries_captured_vlan = false;
}

size_t InterfaceMonitor::count_needed_filters(const Interface& interface) {
  if (interface.role.is_captured() || interface.role.kind == InterfaceRole::Kind::kUnlisted)
    return 2;
  return interface.carries_captured_vlan ? 1 : 0;
}

void InterfaceMonitor::attach_filters(int interface_index, bool is_ethernet, FilterHook hook,
                                      Interface& interface) {
  const auto attach_program = [&](const std::string& name, bool is_egress) {
    const FilterLocation location{interface_index, is_egress, kCaptureFilterHandle};
    interface.filters.emplace_front(location, program_.find_program(name)).attach_filter(hook);
  };
  interface.filters.clear();
  try {
    if (count_needed_filters(interface) == 1) {
      attach_program("count_ingress_frames", false);
    } else {
      const std::string prefix = is_ethernet ? "capture_ethernet" : "capture_layer3";
      attach_program(prefix + "_egress", true);
      attach_program(prefix + "_ingress", false);
    }
    interface.attach_error.clear();
    log_info("capturing on interface {}", interface.name);
  } catch (const Error& error) {
    if (std::exchange(interface.attach_error, error.what()) != error.what()) {
      log_error("cannot capture on interface {}: {}", interface.name, error.what());
    }
    interface.filters.clear();
    has_attach_error_ = true;
  }
}

InterfaceMonitor::CachedRole InterfaceMonitor::look_up_role(int interface_index) const {
  const auto entry = interfaces_.find(interface_index);
  if (entry == interfaces_.end()) return {interface_index};
  return {interface_index, entry->second.role, entry->second.role_since_us};
}

InterfaceRole InterfaceMonitor::find_previous_role(int interface_index, int64_t time_us) const {
  const Interface& interface = interfaces_.at(interface_index);
  return time_us < interface.previous_since_us ? InterfaceRole{} : interface.previous_role;
}

bool InterfaceMonitor::carries_captured_vlan(int interface_index) const {
  const auto entry = interfaces_.find(interface_index);
  return entry != interfaces_.end() && entry->second.carries_captured_vlan;
}

bool InterfaceMonitor::has_captured_master(int interface_index) const {
  const auto entry = interfaces_.find(interface_index);
  return entry != interfaces_.end() && look_up_role(entry->second.master_index).role.is_captured();
}

bool InterfaceMonitor::has_filters(int interface_index) const {
  const auto entry = interfaces_.find(interface_index);
  return entry != interfaces_.end() && !entry->second.filters.empty();
}

void InterfaceMonitor::log_unlisted_interface(int interface_index) {
  const auto entry = interfaces_.find(interface_index);
  if (entry != interfaces_.end() && !std::exchange(entry->second.is_use_logged, true)) {
    log_error("interface {} has no neighbor in the interface map; its packets are capture drops",
              entry->second.name);
  }
}

}  // namespace flowstitch::router

#include "router/live/interface_monitor.h"

#include <ifaddrs.h>
#include <linux/if_packet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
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

struct KernelInterface {
  std::string name;
  bool is_ethernet = false;
  bool is_ignored = false;  // Loopback, or a member of a bond.
  bool may_have_sent = true;
};

// By interface index.
std::map<int, KernelInterface> list_kernel_interfaces() {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) throw Error("cannot list interfaces: {}", strerror(errno));
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, freeifaddrs);
  std::map<int, KernelInterface> interfaces;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    // Only an interface's own entry has statistics. It has no address on a layer 3 interface.
    const auto* statistics = static_cast<const rtnl_link_stats*>(entry->ifa_data);
    if (statistics == nullptr) continue;
    const auto* address = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    const int index = address != nullptr ? address->sll_ifindex
                                         : static_cast<int>(if_nametoindex(entry->ifa_name));
    if (index == 0) continue;
    interfaces[index] = {
        .name = entry->ifa_name,
        .is_ethernet = address != nullptr && address->sll_hatype == ARPHRD_ETHER,
        .is_ignored = (entry->ifa_flags & (IFF_LOOPBACK | IFF_SLAVE)) != 0,
        .may_have_sent = (entry->ifa_flags & IFF_UP) != 0 || statistics->tx_packets > 0};
  }
  return interfaces;
}

}  // namespace

InterfaceMonitor::InterfaceMonitor(InterfaceMap map, const CaptureProgram& program)
    : map_(std::move(map)),
      program_(program),
      notification_socket_(
          socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (bind(notification_socket_.get(), reinterpret_cast<const sockaddr*>(&address),
           sizeof(address)) != 0) {
    throw Error("cannot subscribe to interface changes: {}", strerror(errno));
  }
  scan_interfaces(0);
  if (has_attach_error_) {
    detach_filters();
    throw Error("live capture cannot start until every interface accepts the filter or is ignored");
  }
  read_notifications();  // Those of the new filters. The first maintain_filters call scans again.
}

bool InterfaceMonitor::maintain_filters(int64_t now_us) {
  const Notifications notifications = read_notifications();
  // A failed attempt causes notifications itself, so only the interval triggers the next one.
  const bool is_scan_due = (notifications.has_change && !has_attach_error_) ||
                           has_elapsed(now_us, scan_us_, kScanIntervalUs);
  const bool was_complete = !has_attach_error_ && !notifications.has_unverifiable_interface;
  return (!is_scan_due || scan_interfaces(now_us)) && was_complete;
}

InterfaceMonitor::Notifications InterfaceMonitor::read_notifications() {
  Notifications notifications;
  std::set<int> tc_deletion_indexes;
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
    } else if (message.header.nlmsg_type == RTM_DELLINK) {
      const auto entry = interfaces_.find(message.link.ifi_index);
      notifications.has_unverifiable_interface |= entry == interfaces_.end() ||
                                                  entry->second.removed_us ||
                                                  tc_deletion_indexes.contains(entry->first);
    } else if (message.header.nlmsg_type == RTM_DELTFILTER ||
               message.header.nlmsg_type == RTM_DELQDISC) {
      tc_deletion_indexes.insert(message.traffic_control.tcm_ifindex);
    }
    notifications.has_change = true;
  }
}

// Returns false if an interface that may have sent a packet was without its filter.
bool InterfaceMonitor::scan_interfaces(int64_t now_us) {
  scan_us_ = now_us;
  has_attach_error_ = false;
  const auto kernel_interfaces = list_kernel_interfaces();
  for (auto& [index, interface] : interfaces_) {
    if (!interface.removed_us && !kernel_interfaces.contains(index)) interface.removed_us = now_us;
  }
  std::erase_if(interfaces_, [&](const auto& entry) {
    return now_us - entry.second.removed_us.value_or(now_us) > kRemovedInterfaceLifetimeUs;
  });

  std::vector<int> unfiltered_indexes;
  for (const auto& [index, kernel_interface] : kernel_interfaces) {
    Interface& interface = interfaces_[index];
    const InterfaceRole role = kernel_interface.is_ignored
                                   ? InterfaceRole{InterfaceRole::Kind::kIgnored}
                                   : map_.find_role(kernel_interface.name);
    if (!interface.name.empty() && role != interface.role) interface.role_since_us = now_us;
    interface.name = kernel_interface.name;
    interface.role = role;
    interface.removed_us.reset();
    if (role.kind == InterfaceRole::Kind::kIgnored) {
      if (std::exchange(interface.program_id, 0) != 0) detach_capture_filter(index);
    } else if (interface.program_id == 0 || query_capture_filter(index) != interface.program_id) {
      attach_filter(index, kernel_interface.is_ethernet, interface);
      unfiltered_indexes.push_back(index);
    }
  }
  if (unfiltered_indexes.empty()) return true;
  // An interface that is still unused now that it has the filter has lost nothing.
  const auto current_interfaces = list_kernel_interfaces();
  return std::ranges::all_of(unfiltered_indexes, [&](int index) {
    return current_interfaces.contains(index) && !current_interfaces.at(index).may_have_sent;
  });
}

void InterfaceMonitor::attach_filter(int interface_index, bool is_ethernet, Interface& interface) {
  if (std::exchange(interface.program_id, 0) != 0) {
    log_warning("the capture filter of interface {} was removed", interface.name);
  }
  try {
    interface.program_id = program_.attach_filter(interface_index, is_ethernet);
    interface.attach_error.clear();
    log_info("capturing on interface {}", interface.name);
  } catch (const Error& error) {
    if (std::exchange(interface.attach_error, error.what()) != error.what()) {
      log_error("cannot capture on interface {}: {}", interface.name, error.what());
    }
    has_attach_error_ = true;
  }
}

void InterfaceMonitor::detach_filters() {
  for (const auto& [index, interface] : interfaces_) {
    if (interface.program_id != 0 && query_capture_filter(index) == interface.program_id) {
      detach_capture_filter(index);
    }
  }
}

std::optional<RouterId> InterfaceMonitor::find_neighbor(int interface_index, int64_t time_us) {
  const auto entry = interfaces_.find(interface_index);
  if (entry == interfaces_.end() || time_us < entry->second.role_since_us) return {};
  Interface& interface = entry->second;
  if (interface.role.kind == InterfaceRole::Kind::kCaptured) return interface.role.neighbor;
  if (!std::exchange(interface.is_use_logged, true)) {
    log_error("interface {} has no neighbor in the interface map; its packets are capture drops",
              interface.name);
  }
  return {};
}

}  // namespace flowstitch::router

#pragma once

#include <array>
#include <cstdint>
#include <future>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common/base/file_descriptor.h"
#include "router/live/capture_program.h"
#include "router/live/filter_attachment.h"
#include "router/live/interface_map.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {

// Whether the kernel encapsulates the packets of an interface that is mapped to `external`.
enum class TunnelKind : uint8_t {
  kNone,
  kTunnel,
  kTunnelMaster,  // A bridge that has a tunnel among its ports.
};

// Keeps the capture filters on every interface of the network namespace that is not ignored, while
// interfaces and filters come and go. Destruction detaches the filters.
class InterfaceMonitor {
 public:
  // `program` must outlive the monitor. Throws Error if a filter cannot be attached.
  InterfaceMonitor(InterfaceMap map, const CaptureProgram& program, bool uses_classic_tc);

  // Applies the kernel's pending change notifications. Returns false if a packet may have used
  // an interface without its filters since the previous call.
  bool maintain_filters(int64_t now_us);

  // The role of an interface at `time_us`; kUnlisted if it is unknown.
  InterfaceRole find_role(int interface_index, int64_t time_us) {
    const CachedRole& cached = find_cached_role(interface_index);
    if (time_us < cached.since_us) [[unlikely]]
      return find_previous_role(interface_index, time_us);
    return cached.role;
  }
  // The same, but kUnlisted if the role has changed after `time_us`.
  InterfaceRole find_unchanged_role(int interface_index, int64_t time_us) {
    const CachedRole& cached = find_cached_role(interface_index);
    return time_us < cached.since_us ? InterfaceRole{} : cached.role;
  }

  TunnelKind find_tunnel_kind(int interface_index) const {
    const auto entry = tunnel_kinds_.find(interface_index);
    return entry == tunnel_kinds_.end() ? TunnelKind::kNone : entry->second;
  }

  // True if it is the KernelInterface::tunnel_port of an interface.
  bool is_tunnel_port(uint16_t port) const { return tunnel_ports_.contains(port); }
  // True if a tun or tap interface is captured, behind which a program may handle a tunnel.
  bool has_program_tunnel() const { return has_program_tunnel_; }

  // Logs once for each interface.
  void log_unlisted_interface(int interface_index);

  // True if it is the parent of a captured VLAN interface.
  bool carries_captured_vlan(int interface_index) const;
  // True if it is a port of a captured bridge.
  bool has_captured_master(int interface_index) const;
  // True if its frames are in CaptureRing::load_frame_count.
  bool has_filters(int interface_index) const;
  // True if the kernel has reported a change since the previous call.
  bool take_change() { return std::exchange(has_change_, false); }

  // Applies at the next maintain_filters call.
  void set_map(InterfaceMap map) {
    map_ = std::move(map);
    scan_us_ = 0;
    has_change_ = true;
  }
  // InterfaceRole::port indexes these names. An interface whose port they lack keeps its former one
  // until update_port_names replaces them by those of the latest scan.
  const std::vector<std::string>& get_port_names() const { return port_names_; }
  void update_port_names();
  // The host's addresses if it has a tunnel interface or SRv6, otherwise none.
  const std::vector<std::string>& get_tunnel_endpoints() const { return tunnel_endpoints_; }

 private:
  struct Interface {
    std::string name;
    InterfaceRole role;
    int64_t role_since_us = 0;
    // For the packets that were queued when a new map changed the role. Otherwise kUnlisted.
    InterfaceRole previous_role;
    int64_t previous_since_us = 0;
    std::string port_name;
    bool was_ignored = false;  // By an earlier map, and so its lack of filters has lost nothing.
    std::optional<int64_t> removed_us;  // The entry stays for the packets that are still queued.
    bool carries_captured_vlan = false;
    int master_index = 0;
    uint16_t tunnel_port = 0;
    bool is_program_tunnel = false;  // It has been a captured tun or tap interface that is up.
    // The egress filter is attached first and detached last, because without it every arrival
    // looks discarded.
    std::list<FilterAttachment> filters;
    bool needs_check = false;        // Its filters may have changed.
    bool has_tc_deletion = false;    // Of a filter or qdisc, since the last check.
    bool has_link_deletion = false;  // The notification may follow the scan that sets removed_us.
    std::string attach_error;
    bool is_use_logged = false;
  };

  struct CachedRole {
    int interface_index = 0;
    InterfaceRole role;
    int64_t since_us = 0;
  };

  struct Notifications {
    bool has_change = false;
    bool has_unverifiable_interface = false;  // One that is gone may have lacked its filter.
  };

  Notifications read_notifications();
  bool scan_interfaces(const KernelInterfaces& kernel_interfaces, int64_t now_us);
  CachedRole look_up_role(int interface_index) const;
  const CachedRole& find_cached_role(int interface_index) {
    CachedRole& cached = cached_roles_[static_cast<size_t>(interface_index) % cached_roles_.size()];
    if (cached.interface_index != interface_index) [[unlikely]]
      cached = look_up_role(interface_index);
    return cached;
  }
  InterfaceRole find_previous_role(int interface_index, int64_t time_us) const;
  void update_roles(const KernelInterfaces& kernel_interfaces, int64_t now_us);
  void update_role(const InterfaceMap& map, const KernelInterface& kernel_interface, int64_t now_us,
                   Interface& interface);
  // Returns the indexes of the interfaces that lacked their filters.
  std::vector<int> update_filters(const KernelInterfaces& kernel_interfaces, int64_t deadline_us);
  void update_tunnel_kinds(const KernelInterfaces& kernel_interfaces);
  static void check_filters(int interface_index, Interface& interface);
  void schedule_checks();
  static size_t count_needed_filters(const Interface& interface);
  void attach_filters(int interface_index, bool is_ethernet, FilterHook hook, Interface& interface);

  InterfaceMap map_;
  std::vector<std::string> port_names_;
  std::unordered_map<std::string, PortIndex> port_indexes_;  // The inverse of port_names_.
  std::vector<std::string> scanned_port_names_;
  std::vector<std::string> alias_errors_;  // Each is logged once while it lasts.
  const CaptureProgram& program_;
  const bool uses_classic_tc_;
  FileDescriptor notification_socket_;
  std::map<int, Interface> interfaces_;  // By interface index.
  std::array<CachedRole, 1024> cached_roles_{};
  std::map<int, TunnelKind> tunnel_kinds_;  // By interface index.
  // These two summarize `interfaces_`, including the removed ones.
  std::set<uint16_t> tunnel_ports_;
  bool has_program_tunnel_ = false;
  std::vector<std::string> tunnel_endpoints_;
  int last_checked_index_ = 0;
  bool has_attach_error_ = false;
  bool has_change_ = false;
  int64_t scan_us_ = 0;  // 0 if a scan is due at once.
  // For the next scan without a notification. With 1,000 interfaces, listing them takes as long as
  // a ring may last.
  std::future<KernelInterfaces> listing_;
  bool is_listing_outdated_ = false;
};

}  // namespace flowstitch::router

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "router/live/counter_comparison.h"
#include "router/live/filter_attachment.h"
#include "router/live/interface_map.h"
#include "router/live/port_histories.h"
#include "router/live/port_layout.h"
#include "router/live/port_program.h"

namespace flowstitch::router {

struct PortCounterOptions {
  std::string directory;  // For the pinned objects. Its parent is on a bpf file system.
  InterfaceMap interfaces;
  Timing timing;
  bool uses_classic_tc = false;
  uint64_t router_key = 0;  // For adopt_renamed_port_counters.
  CaptureClock clock;
};

// The kernel's counters of the named ports, which keep counting after this object is destroyed. The
// functions throw Error.
class PortCounters {
 public:
  // Continues the counters of an earlier process, or starts new ones.
  explicit PortCounters(PortCounterOptions options);

  // `map` must have the same port names. Applies at the next check.
  void set_interface_map(const InterfaceMap& map) { options_.interfaces = map; }

  // Adapts the counters to `interfaces`, and samples the drivers' counters. Verifies every filter
  // if `has_change`. finish_check must follow once has_unseen_frames is false, or after
  // kMaxHookDelayUs.
  void start_check(const KernelInterfaces& interfaces, int64_t listed_us, bool has_change);
  bool has_unseen_frames() const;
  void finish_check();

  // These two include the ports that the map no longer has, until their epochs are saved.
  bool has_ports() const { return !histories_.list_port_ids().empty(); }
  // Returns a reading of each port, up to now if `epoch` has not ended.
  std::vector<PortReading> read_epoch(Epoch epoch) const { return histories_.read_epoch(epoch); }

  // The first epoch that the kernel still holds, and that no process has marked as saved.
  Epoch get_first_unsaved_epoch() const;
  // Also marks all earlier epochs. May be called from one other thread.
  void mark_epoch_saved(Epoch epoch);

 private:
  // One direction of an interface on which ports are counted.
  struct Device {
    std::set<uint64_t> port_ids;
    std::optional<FilterAttachment> filter;
    CounterComparison comparison;
    std::string attach_error;
  };

  void update_clock();
  void update_devices(const PortLayout& layout);
  // If `is_after_outage`, the interfaces may have changed long before this check. These three add
  // the ports that may have counted another port's traffic to `miscounted_port_ids`.
  void report_unlisted_interfaces(const KernelInterfaces& interfaces,
                                  std::set<uint64_t>& miscounted_port_ids);
  void release_bindings(const PortLayout& layout, const KernelInterfaces& interfaces,
                        bool is_after_outage, std::set<uint64_t>& miscounted_port_ids);
  void update_macvlans(const PortLayout& layout, std::set<uint64_t>& miscounted_port_ids);
  void update_bindings(const PortLayout& layout);
  void report_uncounted_ports(const PortLayout& layout, bool is_after_outage);
  void update_interface_names(const KernelInterfaces& interfaces);
  void update_local_addresses();
  void maintain_filter(const PortKey& key, const KernelInterface& interface, Device& device);
  uint64_t count_seen_frames(const PortKey& key) const;
  void add_gap_since_check(uint64_t port_id);

  PortCounterOptions options_;
  PortProgram program_;
  PortCounterState& state_;
  BpfMap<PortKey, PortDevice> device_map_;
  BpfMap<PortKey, CounterComparison> check_map_;
  BpfMap<PortKey, PortBinding> binding_map_;
  BpfMap<PortKey, PortInterface> bound_interface_map_;
  BpfMap<PortMacvlanKey, uint32_t> macvlan_map_;
  BpfMap<PortIpv6Address, uint32_t> local_address_map_;
  BpfMap<int, PortInterfaceName> interface_name_map_;
  BpfMap<PortInterface, uint32_t> unlisted_interface_map_;
  PortHistories histories_;
  std::map<PortKey, PortLayout::Binding> bindings_;  // binding_map_ and bound_interface_map_.
  std::map<PortMacvlanKey, bool> macvlans_;          // A copy of macvlan_map_.
  std::set<PortIpv6Address> local_addresses_;        // The keys of local_address_map_.
  std::map<int, std::string> interface_names_;       // A copy of interface_name_map_.
  std::map<PortKey, Device> devices_;                // Has the keys of device_map_.
  std::set<uint64_t> uncounted_port_ids_;            // Of the previous check's layout.
  bool is_first_check_ = true;
};

}  // namespace flowstitch::router

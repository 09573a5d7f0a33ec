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
class PinnedPortCounters {
 public:
  // Continues the counters of an earlier process, or starts new ones. No port that this process
  // adds is counted from before `process_start_us`.
  PinnedPortCounters(PortCounterOptions options, int64_t process_start_us);

  // Adapts the counters to `map`, a result of resolve_roles for `interfaces`, and samples the
  // drivers' counters. Verifies every filter if `has_change`. finish_check must follow once
  // has_unseen_frames is false, or after kMaxHookDelayUs.
  void start_check(const InterfaceMap& map, const KernelInterfaces& interfaces, int64_t listed_us,
                   bool has_change);
  bool has_unseen_frames() const;
  void finish_check();

  // These are described in PortCounters.
  bool has_ports() const { return !histories_.list_port_ids().empty(); }
  std::vector<PortReading> read_epoch(Epoch epoch) const { return histories_.read_epoch(epoch); }
  Epoch get_first_unsaved_epoch() const;
  void mark_epoch_saved(Epoch epoch);

 private:
  // One direction of an interface on which ports are counted.
  struct Device {
    std::set<uint64_t> port_ids;
    std::optional<FilterAttachment> filter;
    CounterComparison comparison;
    std::string attach_error;
    bool is_new = false;  // The current check has added it.
  };

  // What one check has changed.
  struct Changes {
    bool is_after_outage = false;  // The interfaces may have changed long before this check.
    std::set<uint64_t> added_port_ids;
    std::set<uint64_t> miscounted_port_ids;  // They may have counted another port's traffic.
    std::set<PortKey> moved_keys;  // The map has given them another port, which misses no frame.
    std::set<PortKey> unchecked_keys;  // Their port lacks the frames so far, if there were any.
  };

  void update_clock();
  void update_devices(const PortLayout& layout);
  void report_unlisted_interfaces(const InterfaceMap& map, const KernelInterfaces& interfaces,
                                  Changes& changes);
  void release_bindings(const PortLayout& layout, const KernelInterfaces& interfaces,
                        Changes& changes);
  void update_macvlans(const PortLayout& layout, Changes& changes);
  void update_bindings(const PortLayout& layout, Changes& changes);
  void report_uncounted_ports(const InterfaceMap& map, const PortLayout& layout,
                              const Changes& changes);
  void report_unchecked_keys(const Changes& changes);
  void update_interface_names(const KernelInterfaces& interfaces);
  void update_local_addresses();
  void maintain_filters(const KernelInterfaces& interfaces, bool has_change);
  void maintain_filter(int index, const KernelInterface& interface, FilterHook hook,
                       Device& device);
  uint64_t count_seen_frames(const PortKey& key) const;
  void add_gap_since_check(uint64_t port_id);

  const PortCounterOptions options_;
  const int64_t process_start_us_;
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

#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "common/base/time.h"
#include "router/live/counter_comparison.h"
#include "router/live/filter_attachment.h"
#include "router/live/interface_map.h"
#include "router/live/port_program.h"

inline auto operator<=>(const PortKey& left, const PortKey& right) {
  return std::tie(left.interface_index, left.direction, left.vlan_ids) <=>
         std::tie(right.interface_index, right.direction, right.vlan_ids);
}

namespace flowstitch::router {

struct PortCounterOptions {
  std::string directory;  // For the pinned objects. Its parent is on a bpf file system.
  InterfaceMap interfaces;
  Timing timing;
  bool uses_classic_tc = false;
};

// What a port's counter counted in [begin_us, end_us).
struct PortReading {
  std::string name;
  PortTraffic received{};
  PortTraffic transmitted{};
  int64_t begin_us = 0;
  int64_t end_us = 0;
  int64_t counted_us = 0;  // The part of the interval in which no traffic bypassed the counter.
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

  // Returns a reading of each port, up to now if `epoch` has not ended.
  std::vector<PortReading> read_epoch(Epoch epoch) const;

  // The first epoch that the kernel still holds, and that no process has marked as saved.
  Epoch get_first_unsaved_epoch() const;
  // Also marks all earlier epochs. May be called from one other thread.
  void mark_epoch_saved(Epoch epoch);

 private:
  struct Gap {
    Epoch epoch = 0;
    int64_t begin_us = 0;
    int64_t end_us = 0;
  };

  struct History {
    int64_t created_us = 0;
    std::array<Gap, kPortEpochCount>
        gaps;  // By epoch modulo the size. Each spans all of its epoch.
  };

  // One direction of an interface on which ports are counted.
  struct Device {
    std::set<uint64_t> port_ids;
    std::optional<FilterAttachment> filter;
    CounterComparison comparison;
    std::string attach_error;
  };

  void update_ports(int64_t now_us);
  void update_clock();
  void update_bindings(const KernelInterfaces& interfaces);
  void bind_port(const KernelInterfaces& interfaces, int interface_index, uint64_t port_id,
                 std::set<PortKey>& keys);
  void maintain_filter(const PortKey& key, const KernelInterface& interface, Device& device);
  uint64_t count_seen_frames(const PortKey& key) const;
  void add_gap(uint64_t port_id, int64_t begin_us, int64_t end_us);
  void add_gap_since_check(uint64_t port_id);
  Epoch get_oldest_epoch() const;

  PortCounterOptions options_;
  PortProgram program_;
  PortCounterState& state_;
  BpfMap<PortKey, PortDevice> device_map_;
  BpfMap<PortKey, CounterComparison> check_map_;
  BpfMap<PortKey, PortBinding> binding_map_;
  BpfMap<uint64_t, PortEpochCounters> counter_map_;
  BpfMap<uint64_t, History> history_map_;
  std::vector<uint64_t> port_ids_;           // By PortIndex - 1.
  std::map<PortKey, PortBinding> bindings_;  // A copy of binding_map_.
  std::map<PortKey, Device> devices_;        // Has the keys of device_map_.
};

}  // namespace flowstitch::router

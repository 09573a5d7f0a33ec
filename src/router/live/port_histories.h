#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "router/live/capture_clock.h"
#include "router/live/port_program.h"

namespace flowstitch::router {

// What a port's counter counted in [begin_us, end_us).
struct PortReading {
  std::string name;
  PortTraffic received{};
  PortTraffic transmitted{};
  int64_t begin_us = 0;
  int64_t end_us = 0;
  int64_t counted_us = 0;  // The part of the interval in which no traffic bypassed the counter.
};

// The name, the counts and the uncounted time of each port, in the maps of a PortProgram. The
// functions throw Error.
class PortHistories {
 public:
  struct Gap {
    Epoch epoch = 0;
    int64_t begin_us = 0;
    int64_t end_us = 0;
  };

  // The value of `histories`.
  struct History {
    int64_t created_us = 0;
    std::array<Gap, kPortEpochCount>
        gaps;  // By epoch modulo the size. Each spans all of its epoch.
  };

  // `program` must outlive this object.
  PortHistories(const PortProgram& program, const Timing& timing, CaptureClock clock);

  // In both, `names` is InterfaceMap::port_names. Returns the ids of the new ports, which are
  // counted from `created_us` on.
  std::set<uint64_t> add_ports(const std::vector<std::string>& names, int64_t created_us);
  // Other ports end at `removed_us`, and stay until a call finds their last epoch saved.
  void remove_other_ports(const std::vector<std::string>& names, Epoch first_unsaved_epoch,
                          int64_t removed_us);
  std::set<uint64_t> list_port_ids() const;

  void add_gap(uint64_t port_id, int64_t begin_us, int64_t end_us);
  void add_gap_since_creation(uint64_t port_id);
  // Makes the time from the start of `first_epoch` until now a gap without counts.
  void discard_counts(const std::set<uint64_t>& port_ids, Epoch first_epoch);
  // Deletes what is dated after the epoch of `now_us`. It can lose concurrent counts.
  void discard_future(int64_t now_us);

  bool has_counts(Epoch epoch) const;
  // Returns a reading of each port, up to now if `epoch` has not ended. Removed ports come last.
  std::vector<PortReading> read_epoch(Epoch epoch) const;
  Epoch get_oldest_epoch() const;

 private:
  struct Port {
    uint64_t id = 0;
    PortName name{};
  };

  void clear_counters(uint64_t port_id, Epoch first_epoch);

  Timing timing_;
  CaptureClock clock_;
  BpfMap<uint64_t, PortEpochCounters> counter_map_;
  BpfMap<uint64_t, History> history_map_;
  BpfMap<uint64_t, PortName> name_map_;
  std::vector<Port> ports_;  // Those of the latest `names` come first, in that order.
};

}  // namespace flowstitch::router

#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "router/live/pinned_port_counters.h"

namespace flowstitch::router {

// The counters of a router's named ports. It loads their programs only once there is a port,
// because the tracepoints slow all traffic of the host. Thread-safe. The functions throw Error.
class PortCounters {
 public:
  // Continues the counters of an earlier process, if it has left any.
  explicit PortCounters(PortCounterOptions options);

  // Applies `new_map`, if there is one, and compares the counters with `interfaces`, which were
  // listed at `listed_us`. Verifies every filter if `has_change`. Blocks for up to kMaxHookDelayUs,
  // and for as long as the changes take. Calls must not overlap.
  void check_counters(const KernelInterfaces& interfaces, int64_t listed_us, bool has_change,
                      std::optional<InterfaceMap> new_map = {});

  // These two include the ports that the map no longer has, until their epochs are saved.
  bool has_ports() const;
  // Returns a reading of each port, up to now if `epoch` has not ended.
  std::vector<PortReading> read_epoch(Epoch epoch) const;

  // The first epoch that the kernel still holds, and that no process has marked as saved.
  Epoch get_first_unsaved_epoch() const;
  // Also marks all earlier epochs.
  void mark_epoch_saved(Epoch epoch);

 private:
  // Logs an error if it fails.
  void open_first_counters(const KernelInterfaces& interfaces, int64_t listed_us);
  void finish_check(std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  PortCounterOptions options_;
  const int64_t start_us_;
  std::optional<PinnedPortCounters> counters_;
  std::string open_error_;
};

}  // namespace flowstitch::router

#pragma once

#include <map>

#include "testbed/cluster/cluster.h"

namespace flowstitch::testbed {

// Begins and ends the faults of this host's processes at their times.
class FaultInjector {
 public:
  FaultInjector(const Scenario& scenario, Cluster& cluster, bool has_external_partitions)
      : scenario_(scenario), cluster_(cluster), has_external_partitions_(has_external_partitions) {}

  // Applies what is due at scenario time `time_us`.
  void apply_due_faults(int64_t time_us, uint16_t leader_index);

  // The end of the last fault that ends by the last report's deadline. The run awaits no other.
  int64_t get_end_us() const;
  int64_t get_max_lag_us() const { return max_lag_us_; }

 private:
  const Scenario& scenario_;
  Cluster& cluster_;
  bool has_external_partitions_;
  size_t next_index_ = 0;
  std::multimap<int64_t, Scenario::Fault> active_faults_;  // By end time.
  int64_t max_lag_us_ = 0;
};

}  // namespace flowstitch::testbed

#pragma once

#include <array>
#include <map>
#include <vector>

#include "testbed/cluster/cluster.h"

namespace flowstitch::testbed {

// Times are in milliseconds, summed over all cores except for kDiskBusy. Sizes are in KiB.
enum UsageCounter : uint8_t {
  // The first kProcessRoleCount counters are the CPU times of this testbed's nodes, by ProcessRole.
  kTestbedCpu = kProcessRoleCount,
  kHostBusy,
  kHostIdle,
  kHostIoWait,
  kHostSteal,
  // These are of the busiest disk or network interface.
  kDiskBusy,
  kDiskWritten,
  kNetworkSent,
  kNetworkReceived,
  kUsageCounterCount
};

using UsageCounters = std::array<int64_t, kUsageCounterCount>;

// What a host used between the end of the previous interval and `end_us`.
struct UsageInterval {
  int64_t end_us = 0;
  UsageCounters counters{};
};

// Samples /proc ten times per second after the end of each epoch that has a timeline.
class UsageMonitor {
 public:
  explicit UsageMonitor(const Scenario& scenario) : scenario_(scenario) {}

  // Takes a sample if one is due at scenario time `time_us`.
  void take_due_sample(const Cluster& cluster, int64_t time_us);
  // The first interval only marks the begin of the second.
  const std::vector<UsageInterval>& get_intervals() const { return intervals_; }

 private:
  // The growth of a counter of a process or device since the last sample, or 0 at first.
  int64_t advance_total(size_t counter, const std::string& source, int64_t total);
  void sample_processor(UsageCounters& counters);
  void sample_devices(UsageCounters& counters);

  const Scenario& scenario_;
  int64_t next_sample_us_ = INT64_MIN;
  std::map<std::pair<size_t, std::string>, int64_t> totals_;
  std::vector<UsageInterval> intervals_;
};

}  // namespace flowstitch::testbed

#pragma once

#include <map>
#include <string>
#include <vector>

#include "testbed/cluster/cluster.h"

namespace flowstitch::testbed {

// Resident sizes exclude the replay rings.
struct RoleUsage {
  double cpu_seconds = 0;  // Since launch, including processes that were killed.
  uint64_t total_resident_bytes = 0;
  uint64_t max_resident_bytes = 0;   // Of one process, including its mapped files.
  uint64_t max_anonymous_bytes = 0;  // Of one process.
};

struct ResourceSample {
  int64_t time_us = 0;
  std::map<std::string, RoleUsage> roles;  // This process has the role "testbed".
};

// Samples /proc.
class ResourceMonitor {
 public:
  void take_sample(const Cluster& cluster, int64_t time_us);
  const std::vector<ResourceSample>& get_samples() const { return samples_; }

 private:
  void sample_process(const std::string& role, pid_t process_id, uint64_t ring_bytes,
                      ResourceSample& sample);

  std::map<std::pair<std::string, pid_t>, double> cpu_seconds_;
  std::vector<ResourceSample> samples_;
};

}  // namespace flowstitch::testbed

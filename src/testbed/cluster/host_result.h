#pragma once

#include "testbed/cluster/resource_monitor.h"
#include "testbed/cluster/usage_monitor.h"
#include "testbed/oracle/oracle.h"

namespace flowstitch::testbed {

// What one host has measured and checked in a run.
struct HostResult {
  std::string run_id;
  std::string host;
  int64_t start_us = 0;                           // Unix time of the first epoch.
  std::map<std::string, ProcessRole> node_roles;  // By the name that the API gives a node.
  std::vector<std::string> failures;              // Of processes and requests.

  // Has the acknowledgements of this host's routers. Only an observer's has reports.
  Observations observations;
  std::optional<PartResult> part;
  std::vector<std::string> row_revisions;  // Of the rows that it read or counted, by epoch index.

  std::vector<ResourceSample> resource_samples;
  std::vector<UsageInterval> usage_intervals;
  uint64_t packet_count = 0;
  int64_t max_replay_lag_us = 0;
  int64_t max_fault_lag_us = 0;
  int64_t startup_us = 0;        // From its launch until its routers recorded.
  int64_t verdict_delay_us = 0;  // From the last epoch's end until it had checked its part.

  bool has_role(ProcessRole role) const {
    return std::ranges::any_of(node_roles, [&](const auto& node) { return node.second == role; });
  }
};

// The file is CBOR in a Zstandard frame. Only the build that wrote it needs to read it.
void save_host_result(const std::string& path, const HostResult& result);
// Throws InputError.
HostResult load_host_result(const std::string& path);

// Writes the end of each log of `cluster` to one file, within 256 KiB per server and 4 KiB per
// router.
void save_log_tails(const std::string& path, const Cluster& cluster);

}  // namespace flowstitch::testbed

// The descriptions of a run: cluster.json, summary.json and the table on standard output.
#pragma once

#include "testbed/cluster/host_result.h"
#include "testbed/oracle/offline_plan.h"

namespace flowstitch::testbed {

struct RunSummary {
  int64_t start_us = 0;  // Unix time of the first epoch.
  Observations observations;
  RunVerdict verdict;                          // Has no epochs if the check was skipped.
  std::vector<OfflineResult> offline_results;  // By epoch index; may be empty.
  std::vector<HostResult> hosts;               // Their observations have been moved.
};

std::string format_cluster_json(const Deployment& deployment, const Cluster& cluster,
                                int64_t start_us);
std::string format_summary_json(const Scenario& scenario, const RunSummary& summary);
std::string format_summary_table(const Scenario& scenario, const RunSummary& summary);

}  // namespace flowstitch::testbed

// Runs an export against the collectors' HTTP API.
#pragma once

#include "common/api_client/client.h"
#include "common/base/time.h"

namespace flowstitch::client {

struct ExportJob {
  std::string destination;
  ApiRequest period;  // Only its time range parameters are used.
  uint32_t observation_domain_id = 1;
  double datagrams_per_second = 15'000;
  std::string state_directory;  // If set, nothing is sent twice and revisions are followed.
  bool is_continuous = false;   // Needs state_directory.
  int64_t revision_window_minutes = 60;
};

// Returns when the period is exported or, for a continuous job, on SIGINT or SIGTERM.
void run_export_job(const ApiClient& client, const ExportJob& job);

}  // namespace flowstitch::client

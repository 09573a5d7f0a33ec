// Runs an export against the collectors' HTTP API.
#pragma once

#include "client/follow/epoch_follower.h"

namespace flowstitch::client {

struct ExportJob {
  std::string destination;
  FollowOptions follow;  // Without a state directory, the period is exported once, in full.
  uint32_t observation_domain_id = 1;
  double datagrams_per_second = 15'000;
};

// Returns when the period is exported or, for a continuous job, on SIGINT or SIGTERM.
void run_export_job(const ApiClient& client, const ExportJob& job);

}  // namespace flowstitch::client

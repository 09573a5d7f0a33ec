#pragma once

#include "collector/api/api_context.h"
#include "collector/versions/version_service.h"

namespace flowstitch::collector {

struct ReplicaStatus {
  uint32_t reachable_peer_count = 0;  // Of the other replicas of the shard.
  bool is_catching_up = false;
  uint64_t stored_bytes = 0;
  uint64_t max_stored_bytes = 0;  // 0 if unlimited.
  std::string write_error;        // Empty while the replica can write.
};

// All members are thread-safe and outlive the routes.
struct StatusSources {
  const VersionService& versions;
  std::function<ReplicaStatus()> get_replica_status;
  // Returns the body of another collector's /v1/replica. Throws Error after a short timeout.
  std::function<std::string(uint16_t collector_index)> fetch_replica_status;
};

// /healthz, /v1/status, /v1/replica and /v1/versions.
ApiRoutes make_status_routes(const ApiContext& context, const StatusSources& sources);

}  // namespace flowstitch::collector

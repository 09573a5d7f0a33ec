#pragma once

#include "collector/api/api_context.h"
#include "collector/api/revision_routes.h"
#include "collector/api/timeline_routes.h"
#include "collector/replication/replica_health.h"
#include "collector/versions/version_service.h"
#include "common/clock/clock_agreement.h"

namespace flowstitch::collector {

// All members are thread-safe and outlive the routes.
struct StatusSources {
  const VersionService& versions;
  std::function<ReplicaHealth()> get_replica_health;
  // Returns the body of another collector's /v1/replica. Throws Error after a short timeout.
  std::function<std::string(uint16_t collector_index)> fetch_replica_status;
  const RevisionServer& revisions;
  const Timeline& timeline;
  const ClockAgreement& clock_agreement;
};

// /healthz, /v1/status, /v1/replica and /v1/versions.
ApiRoutes make_status_routes(const ApiContext& context, const StatusSources& sources);

}  // namespace flowstitch::collector

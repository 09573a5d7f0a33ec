#pragma once

#include <functional>
#include <memory>

#include "collector/api/status_routes.h"
#include "common/net/node_runtime.h"

namespace flowstitch::collector {

// Starts the HTTP API of collector `index` and the services behind it. They run on their own
// threads until the result is destroyed. The result is a state machine only to supply metrics.
// The arguments must outlive it, and blocked calls of the stores must return for it to stop.
std::unique_ptr<StateMachine> start_collector_api(
    const Deployment& deployment, uint16_t index, NodeRuntime& runtime, ObjectStore& store,
    ObjectStore& misdated_store, const VersionService& versions,
    std::function<ReplicaHealth()> get_replica_health);

}  // namespace flowstitch::collector

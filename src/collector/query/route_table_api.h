// The HTTP API for route tables.
#pragma once

#include <functional>

#include "collector/api/api_context.h"

namespace flowstitch::collector {

// `context.routes` must be set. `has_upgraded_replicas` says whether the other replicas of this
// shard are known to run a release that stores route tables.
ApiRoutes make_route_table_routes(const ApiContext& context,
                                  std::function<bool()> has_upgraded_replicas);

}  // namespace flowstitch::collector

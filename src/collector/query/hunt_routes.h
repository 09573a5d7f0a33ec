#pragma once

#include "collector/api/api_context.h"
#include "collector/merge/merge_service.h"
#include "collector/query/query_limits.h"

namespace flowstitch::collector {

// POST /v1/hunts, which runs many searches in one scan, and its route for other shards.
ApiRoutes make_hunt_routes(const ApiContext& context, MergeService& merge_service,
                           const QueryLimits& limits, const QueryLimits& shard_limits);

}  // namespace flowstitch::collector

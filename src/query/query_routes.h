#pragma once

#include "api/api_context.h"
#include "merge/merge_service.h"

namespace flowstitch {

struct QueryLimits;

// /v1/flows, /v1/records and /v1/epochs. `context` and `merge_service` must outlive the routes.
ApiRoutes make_query_routes(const ApiContext& context, MergeService& merge_service,
                            const QueryLimits& limits);

// The same with up to 8 threads per query, at a priority below ingest and merge.
ApiRoutes make_query_routes(const ApiContext& context, MergeService& merge_service);

}  // namespace flowstitch

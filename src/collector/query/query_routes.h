#pragma once

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

struct QueryLimits;

// /v1/flows, /v1/records and /v1/epochs. The first three arguments must outlive the routes.
ApiRoutes make_query_routes(const ApiContext& context, const CoverageProvider& coverage,
                            MergeService& merge_service, const QueryLimits& limits);

// The same with up to 8 threads per query, at a priority below ingest and merge.
ApiRoutes make_query_routes(const ApiContext& context, const CoverageProvider& coverage,
                            MergeService& merge_service);

}  // namespace flowstitch::collector

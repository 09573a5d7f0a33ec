// What coverage needs from other collectors, and the routes that provide it.
#pragma once

#include <stop_token>

#include "collector/api/api_context.h"
#include "collector/coverage/period_service.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Implements MergedByteCounter::CountFunction.
uint64_t count_cluster_bytes(const ApiContext& context, MergeService& merge_service, Epoch epoch,
                             const std::stop_token& stop);

// Implements PeerSummaryFunction.
pb::CoverageSummaryList fetch_peer_summaries(const ApiContext& context, const EpochRange& range,
                                             SummaryUnit unit);

// /v1/shard/merged-bytes and /v1/shard/summaries.
ApiRoutes make_coverage_peer_routes(const ApiContext& context, MergeService& merge_service,
                                    PeriodService& periods);

}  // namespace flowstitch::collector

// What coverage needs from other collectors, and the routes that provide it.
#pragma once

#include <atomic>
#include <stop_token>

#include "collector/api/api_context.h"
#include "collector/coverage/period_service.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Implements MergedByteCounter::CountFunction.
uint64_t count_cluster_bytes(const ApiContext& context, MergeService& merge_service, Epoch epoch,
                             const std::stop_token& stop);

// Thread-safe.
class PeerSummaryClient {
 public:
  // Returns the response body of one collector, or throws Error.
  using FetchFunction = std::function<std::string(uint16_t collector_index, const ApiRequest&)>;

  PeerSummaryClient(uint16_t collector_index, FetchFunction fetch_from_replica)
      : collector_index_(collector_index), fetch_from_replica_(std::move(fetch_from_replica)) {}

  // Implements PeerSummaryFunction.
  pb::CoverageSummaryList fetch_summaries(const EpochRange& range);

 private:
  const uint16_t collector_index_;
  const FetchFunction fetch_from_replica_;
  std::atomic<size_t> preferred_replica_ = 0;  // The last one that had summaries.
};

// /v1/shard/merged-bytes and /v1/shard/summaries.
ApiRoutes make_coverage_peer_routes(const ApiContext& context, MergeService& merge_service,
                                    PeriodService& periods);

}  // namespace flowstitch::collector

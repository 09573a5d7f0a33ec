// Checks that the other shards hold as many batches as this shard's manifests name. A manifest is
// uploaded after its batches are saved, so a shard that has fewer has lost some.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <stop_token>

#include "collector/api/api_context.h"
#include "collector/api/shard_retention.h"
#include "collector/coverage/period_service.h"

namespace flowstitch::collector {

inline constexpr const char* kSummariesPath = "/v1/shard/summaries";
inline constexpr const char* kBatchCountsParameter = "batch_counts";

// Answers the other shards. Thread-safe.
class BatchCounter {
 public:
  BatchCounter(ObjectStore& store, PeriodService& periods) : store_(store), periods_(periods) {}

  // The result has only batch_counts. Throws UnavailableError.
  pb::CoverageSummaryList count_batches(const EpochRange& range);

 private:
  struct BatchCount {
    uint64_t digest = 0;
    uint32_t count = 0;
  };

  uint32_t count_stored_batches(const EpochDigest& stored);

  ObjectStore& store_;
  PeriodService& periods_;
  std::mutex mutex_;
  std::map<Epoch, BatchCount> counts_;  // Of the epochs that had no summary.
};

// Updates the ExternalEvidence of `periods` for the ascending `epochs`, and returns whether that
// outdates any of them. Throws UnavailableError.
bool check_remote_batches(const ApiContext& context, PeriodService& periods,
                          std::span<const EpochFigures> epochs, const std::stop_token& stop = {});

// Checks all reported epochs, for the requests that must not wait for another shard.
Step make_batch_check_step(const ApiContext& context, PeriodService& periods,
                           const RetentionMonitor& retention);

}  // namespace flowstitch::collector

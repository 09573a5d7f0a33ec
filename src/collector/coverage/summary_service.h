#pragma once

#include <chrono>
#include <functional>
#include <stop_token>

#include "collector/coverage/report_service.h"
#include "collector/coverage/summary_cache.h"
#include "collector/pipeline/pipeline.h"

namespace flowstitch::collector {

// A report is final after this many epochs, even if a router has sent no manifest.
inline constexpr Epoch kAwaitedEpochCount = 10;

// How long one request waits for merged bytes, over all of its epochs.
struct MergeWait {
  std::chrono::microseconds duration{};
  std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::now() + duration;
};

// A report is due within 2 s, so it waits only briefly. A query needs the merge anyway.
inline constexpr std::chrono::milliseconds kReportMergeWait{500};
inline constexpr std::chrono::seconds kQueryMergeWait{5};

inline bool awaits_merged_bytes(const pb::CoverageSummary& summary) {
  return summary.has_byte_counts() && !summary.byte_counts().has_merged_byte_count();
}

// Gives reports without their paths. It caches them, and adds the merged bytes once they have been
// counted. Thread-safe; calls block and throw UnavailableError without a quorum.
class SummaryService {
 public:
  // Sums the merged flows of all shards. Blocks, and throws UnavailableError.
  using ByteCounter = std::function<uint64_t(Epoch, const std::stop_token&)>;

  SummaryService(ReportService& reports, ObjectStore& store, Pipeline& pipeline,
                 ByteCounter count_merged_bytes);

  // The pipeline must run this step, so that no report depends on the duration of a merge or on
  // another shard.
  Step make_byte_count_step();
  // The pipeline must run this step for request_summary and find_summary.
  Step make_requested_report_step();

  // Returns nullptr until the report is published.
  CoverageSummaryPointer get_summary(Epoch epoch, const MergeWait& wait = {kReportMergeWait});
  // Lets the pipeline cache the current summary, and does not wait for it.
  void request_summary(Epoch epoch);
  // The same for the merged bytes.
  void request_byte_count(Epoch epoch);
  // Waits for no report or merge. Unless the current summary is cached, it requests that from the
  // pipeline, and returns ReportService::find_earlier_summary or nullptr.
  CoverageSummaryPointer find_summary(Epoch epoch);
  CoverageSummaryPointer summarize_report(const EpochReport& report);

  // The latest epoch whose report is published.
  Epoch find_latest_epoch();
  // The reports of earlier epochs are final even if a router has sent no manifest.
  Epoch get_first_awaited_epoch() const;

  SummaryCache& get_cache() { return cache_; }
  // Returns `summary` with current merged bytes, or without any if they have not been counted yet.
  CoverageSummaryPointer update_merged_bytes(const CoverageSummaryPointer& summary,
                                             const MergeWait& wait);

 private:
  CoverageSummaryPointer publish_summary(const EpochSnapshotPointer& snapshot);
  CoverageSummaryPointer apply_finality(const CoverageSummaryPointer& summary) const;
  StepResult count_bytes(const StepTask& task);
  // Empty if the predecessor of `epoch` is not listed: it is empty, or no longer changes.
  std::optional<uint64_t> find_previous_digest(Epoch epoch) const;
  bool has_current_bytes(const pb::CoverageSummary& summary) const;

  ReportService& reports_;
  ObjectStore& store_;
  SummaryCache cache_;
  Pipeline& pipeline_;
  const ByteCounter count_merged_bytes_;
};

}  // namespace flowstitch::collector

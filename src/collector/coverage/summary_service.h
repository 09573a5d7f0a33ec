#pragma once

#include "collector/coverage/merged_byte_counter.h"
#include "collector/coverage/report_service.h"
#include "collector/coverage/summary_cache.h"

namespace flowstitch::collector {

// How long one request waits for merged bytes, over all of its epochs.
struct MergeWait {
  MergedByteCounter::Clock::duration duration{};
  MergedByteCounter::Clock::time_point deadline = MergedByteCounter::Clock::now() + duration;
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
  SummaryService(ReportService& reports, ObjectStore& store,
                 MergedByteCounter::CountFunction count_merged_bytes);

  // Returns nullptr until the report is published.
  CoverageSummaryPointer get_summary(Epoch epoch, const MergeWait& wait = {kReportMergeWait});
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

  ReportService& reports_;
  ObjectStore& store_;
  SummaryCache cache_;
  MergedByteCounter byte_counter_;
};

}  // namespace flowstitch::collector

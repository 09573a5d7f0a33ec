#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "collector/coverage/manifest_analysis.h"
#include "collector/coverage/path_selection.h"

namespace flowstitch::collector {

inline constexpr uint32_t kCoverageSummaryFormatVersion = 4;
inline constexpr size_t kMaxReportThreadCount = 8;

// Whether `summary` was computed from the objects of `snapshot` on which a report depends.
bool describes_snapshot(const pb::CoverageSummary& summary, const EpochSnapshot& snapshot);

// A lower bound for every path, listed or not.
inline double get_min_coverage(const pb::CoverageSummary& summary) {
  return std::min(summary.min_listed_coverage(), summary.unlisted_path_coverage());
}

// The coverage of every path of one epoch. Immutable and thread-safe.
class EpochReport {
 public:
  // Takes from `previous`, which may be null, the parts whose inputs have not changed. It must have
  // the same `config`.
  EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
              const EpochHistoryPointer& history, const ExternalEvidence* evidence = nullptr,
              const EpochReport* previous = nullptr);

  // Otherwise a report of `snapshot` can take nothing from this one.
  bool has_reusable_parts(const EpochSnapshot& snapshot) const {
    return paths_->keeps_path_results() || analysis_->describes_snapshot(snapshot);
  }

  // It has no merged_byte_count, which SummaryService adds.
  const pb::CoverageSummary& get_summary() const { return summary_; }
  // The report of the flows outside the summary's floods. Null if it has none.
  const std::shared_ptr<const EpochReport>& get_report_without_floods() const {
    return without_floods_;
  }
  const ManifestAnalysis& get_analysis() const { return *analysis_; }
  const EpochRecordings& get_recordings() const { return analysis_->recordings; }
  const ListedPaths& get_paths() const { return *paths_; }
  const std::vector<RouterId>& get_edge_routers() const {
    return paths_->get_routes().get_edge_routers();
  }

  // The result of compute_pair_bounds for the edge routers. The last one is cached.
  std::shared_ptr<const PairMatrix> get_pair_bounds(size_t group_size = 1) const;

 private:
  EpochReport(std::shared_ptr<const ManifestAnalysis> analysis, const CoverageConfig& config,
              const EpochSnapshot& snapshot, const EpochHistoryPointer& history,
              const EpochReport* previous);

  // That of `previous`, if it is still current.
  static std::shared_ptr<const ManifestAnalysis> analyze_manifests(const CoverageConfig& config,
                                                                   const EpochSnapshot& snapshot,
                                                                   const ExternalEvidence* evidence,
                                                                   const EpochReport* previous);
  void add_floods(const CoverageConfig& config, const EpochSnapshot& snapshot,
                  const EpochHistoryPointer& history, const EpochReport* previous);
  void add_measurements(const EpochHistory& history);

  std::shared_ptr<const ManifestAnalysis> analysis_;
  std::shared_ptr<const ListedPaths> paths_;  // Refers to analysis_.
  pb::CoverageSummary summary_;
  std::shared_ptr<const EpochReport> without_floods_;
  mutable std::mutex pair_bounds_mutex_;
  mutable size_t pair_group_size_ = 0;
  mutable std::shared_ptr<const PairMatrix> pair_bounds_;
};

using EpochReportPointer = std::shared_ptr<const EpochReport>;

}  // namespace flowstitch::collector

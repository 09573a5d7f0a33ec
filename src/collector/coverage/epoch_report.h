#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_selection.h"
#include "collector/coverage/walk_bounds.h"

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
  EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
              const EpochHistoryPointer& history, const ExternalEvidence* evidence = nullptr);

  // It has no merged_byte_count, which SummaryService adds.
  const pb::CoverageSummary& get_summary() const { return summary_; }
  const EpochRecordings& get_recordings() const { return recordings_; }
  const ListedPaths& get_paths() const { return *paths_; }
  const std::vector<RouterId>& get_edge_routers() const {
    return paths_->get_routes().get_edge_routers();
  }

  // The result of compute_pair_bounds for the edge routers. The first call computes it.
  const PairMatrix& get_pair_bounds() const;

  // Evaluates and visits the paths to the edge router `egress`.
  void visit_paths(RouterId egress, const PathVisitor& visit_path) const {
    visit_selected_paths(*paths_, {.egress = egress}, visit_path);
  }

 private:
  void add_measurements(const EpochSnapshot& snapshot, const AuditSample& sample,
                        const EpochHistory& history, const ExternalEvidence* evidence);
  std::map<RouterId, double> add_silent_routers(std::span<const RouterCounters> counters,
                                                const ExternalEvidence& evidence);
  WalkInputs get_walk_inputs() const {
    return {timing_, summary_.epoch(), recordings_, link_losses_, thread_count_};
  }

  Timing timing_;
  size_t thread_count_;
  EpochRecordings recordings_;
  std::vector<LinkLoss> link_losses_;
  std::optional<ListedPaths> paths_;
  pb::CoverageSummary summary_;
  mutable std::once_flag pair_bounds_flag_;
  mutable PairMatrix pair_bounds_;
};

using EpochReportPointer = std::shared_ptr<const EpochReport>;

}  // namespace flowstitch::collector

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_enumerator.h"
#include "collector/coverage/path_evaluation.h"
#include "collector/coverage/walk_bounds.h"

namespace flowstitch::collector {

inline constexpr uint32_t kCoverageSummaryFormatVersion = 3;
inline constexpr size_t kMaxReportThreadCount = 8;

// Whether `summary` was computed from the objects of `snapshot` on which a report depends.
bool describes_snapshot(const pb::CoverageSummary& summary, const EpochSnapshot& snapshot);

// Whether `snapshot` has a manifest or a fence for every active router. That decides when to
// publish a report, but does not prove that the epoch is complete.
bool has_all_manifests(const CoverageConfig& config, const EpochSnapshot& snapshot);

// A lower bound for every path, listed or not.
inline double get_min_coverage(const pb::CoverageSummary& summary) {
  return std::min(summary.min_listed_coverage(), summary.unlisted_path_coverage());
}

class PathClassifier;

// The coverage of every path of one epoch. Immutable and thread-safe.
class EpochReport {
 public:
  using Visitor = std::function<void(const RoutedPath& path, double coverage)>;

  EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
              const EpochHistoryPointer& history, const ExternalEvidence* evidence = nullptr);

  // It has no merged_byte_count, which SummaryService adds.
  const pb::CoverageSummary& get_summary() const { return summary_; }
  const EpochRecordings& get_recordings() const { return recordings_; }
  const PathEnumerator& get_paths() const { return paths_; }
  const std::vector<RouterId>& get_edge_routers() const { return paths_.get_edge_routers(); }

  // The least coverage of the listed paths between two edge routers; empty if there is none.
  std::optional<double> get_pair_coverage(RouterId ingress, RouterId egress) const;
  // The result of compute_pair_bounds for the edge routers. The first call computes it.
  const PairMatrix& get_pair_bounds() const;

  // The least coverage of the paths to the edge router `egress`.
  double get_egress_coverage(RouterId egress) const;

  // `evaluator` belongs to the calling thread, and uses get_recordings().
  double compute_path_coverage(const RoutedPath& path, PathEvaluator& evaluator) const;
  // Evaluates and visits the paths to the edge router `egress`.
  void visit_paths(RouterId egress, const Visitor& visit_path) const;

 private:
  struct EgressTotals;

  void add_measurements(const EpochSnapshot& snapshot, const AuditSample& sample,
                        const EpochHistory& history, const ExternalEvidence* evidence);
  std::map<RouterId, double> add_silent_routers(std::span<const RouterCounters> counters,
                                                const ExternalEvidence& evidence);
  void evaluate_paths(const AuditSample& sample);
  WalkInputs get_walk_inputs() const {
    return {timing_, summary_.epoch(), recordings_, link_losses_, thread_count_};
  }
  // `pair_weights` is indexed by ingress. Threads may call it for different egress routers at once.
  EgressTotals evaluate_egress(RouterId egress, std::span<const double> pair_weights,
                               PathClassifier& classifier);
  void summarize_paths(const std::vector<EgressTotals>& totals);

  Timing timing_;
  size_t thread_count_;
  size_t max_exact_class_count_;
  EpochRecordings recordings_;
  std::vector<LinkLoss> link_losses_;
  PathEnumerator paths_;
  PairMatrix pair_coverages_;  // Indexed by egress and ingress; infinite without a path.
  pb::CoverageSummary summary_;
  mutable std::once_flag pair_bounds_flag_;
  mutable PairMatrix pair_bounds_;
};

using EpochReportPointer = std::shared_ptr<const EpochReport>;

}  // namespace flowstitch::collector

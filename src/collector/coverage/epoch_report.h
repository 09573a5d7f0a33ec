#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_enumerator.h"

namespace flowstitch::collector {

inline constexpr uint32_t kCoverageSummaryFormatVersion = 1;
inline constexpr uint64_t kMaxPathCount = 100'000'000;
inline constexpr size_t kMaxReportThreadCount = 8;

// Equal for snapshots that have the same manifests, routing histories and fences.
uint64_t compute_report_revision(const EpochSnapshot& snapshot);

// Whether `snapshot` has a routing history, and a manifest or a fence for every router.
bool has_all_report_inputs(const EpochSnapshot& snapshot, size_t router_count);

// A lower bound for all traffic, which may have taken unknown paths if the history is incomplete.
inline double get_min_coverage(const pb::CoverageSummary& summary) {
  return summary.incomplete_history_reason().empty() ? summary.min_path_coverage() : 0;
}

// The coverage of every path of one epoch. Immutable and thread-safe.
class EpochReport {
 public:
  using Visitor = std::function<void(const RoutedPath& path, double coverage)>;

  // Throws Error if an egress router has more than its equal share of kMaxPathCount paths.
  EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
              const EpochHistoryPointer& history);

  const pb::CoverageSummary& get_summary() const { return summary_; }
  const EpochRecordings& get_recordings() const { return recordings_; }
  const std::vector<RouterId>& get_edge_routers() const { return paths_.get_edge_routers(); }

  // The least coverage of the paths between two edge routers; empty if there is no path.
  std::optional<double> get_pair_coverage(RouterId ingress, RouterId egress) const;

  // The least coverage of the paths to the edge router `egress`.
  double get_egress_coverage(RouterId egress) const;

  // Visits the paths to the edge router `egress`.
  void visit_paths(RouterId egress, const Visitor& visit_path) const;

 private:
  struct EgressCoverage {
    std::vector<double> path_coverages;  // In the order of enumeration.
    std::vector<double> pair_coverages;  // Indexed by ingress; infinite without a path.
  };

  struct EgressTotals;

  // Threads may call it for different egress routers at once.
  EgressTotals evaluate_egress(RouterId egress);
  void summarize_paths(const std::vector<EgressTotals>& totals);

  EpochRecordings recordings_;
  PathEnumerator paths_;
  std::vector<EgressCoverage> egresses_;  // Indexed by RouterId.
  pb::CoverageSummary summary_;
};

using EpochReportPointer = std::shared_ptr<const EpochReport>;

}  // namespace flowstitch::collector

// The coverage of the paths that an epoch's routing history contains.
#pragma once

#include <cmath>
#include <optional>
#include <vector>

#include "collector/coverage/path_evaluation.h"

namespace flowstitch::collector {

struct IngressWeight {
  RouterId ingress = 0;
  float flow_count = 0;  // A power of 2, or 0.
};

// The sampled flows, by egress router.
using PairWeights = std::vector<std::vector<IngressWeight>>;

struct PathTotals {
  double path_count = 0;
  double full_path_count = 0;
  double evaluated_path_count = 0;  // One by one, and not taken from the previous revision.
  double weight_sum = 0;
  // These sums add the mean over each pair's paths times the pair's weight.
  double coverage_sum = 0;
  // By gap index. They are estimates beyond PathLimits::max_explained_segment_count.
  std::vector<double> loss_sums;
  std::vector<double> lossy_path_counts;

  void add_totals(const PathTotals& other);
};

// Immutable and thread-safe.
class ListedPaths {
 public:
  // `recordings` must outlive this object. `previous` may be null; otherwise it has the same paths,
  // and supplies the kept results of those on which no router's recordings differ.
  ListedPaths(const CoverageConfig& config, Epoch epoch, const EpochRecordings& recordings,
              EpochRoutes routes, const PairWeights& weights, const ListedPaths* previous);

  const EpochRoutes& get_routes() const { return routes_; }
  const ContextIndex& get_index() const { return index_; }
  const PathTotals& get_totals() const { return totals_; }
  // True while a manifest is missing.
  bool keeps_path_results() const { return !path_results_.empty(); }
  size_t get_thread_count() const { return thread_count_; }

  // The least coverage of the paths between two edge routers; empty if there is none.
  std::optional<double> get_pair_coverage(RouterId ingress, RouterId egress) const {
    const double coverage = pair_coverages_[egress][ingress];
    return std::isinf(coverage) ? std::nullopt : std::optional(coverage);
  }
  // The least coverage of the paths to the edge router `egress`.
  double get_egress_coverage(RouterId egress) const { return egress_coverages_[egress]; }
  double get_min_coverage() const { return std::ranges::min(egress_coverages_); }

  // `evaluator` belongs to the calling thread, and uses get_index().
  double compute_path_coverage(const RoutedPath& path, PathEvaluator& evaluator) const {
    const bool is_pair_full = pair_coverages_[path.routers.back()][path.routers.front()] == 1;
    return is_pair_full ? 1 : evaluator.evaluate_path(path).coverage;
  }

 private:
  class EgressEvaluator;

  size_t thread_count_;
  EpochRoutes routes_;
  ContextIndex index_;
  // Indexed by egress and ingress; infinite without a path.
  std::vector<std::vector<double>> pair_coverages_;
  std::vector<double> egress_coverages_;  // 1 for the other routers.
  PathTotals totals_;
  // By egress, in the order of the enumeration. Empty for an egress with too many paths.
  std::vector<std::vector<PathCoverage>> path_results_;
};

}  // namespace flowstitch::collector

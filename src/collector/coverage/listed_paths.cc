#include "collector/coverage/listed_paths.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "collector/coverage/path_classes.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

// The egress routers are summed in this many parts, so that all replicas round alike.
constexpr size_t kEgressPartCount = 64;
// From about this many paths to an egress per router of the network, classes are faster.
constexpr size_t kMaxEnumeratedPathsPerRouter = 64;
// Limits the exact classes of all egress routers together.
constexpr size_t kMaxExactClassCountPerReport = 4'000'000;

}  // namespace

void PathTotals::add_totals(const PathTotals& other) {
  path_count += other.path_count;
  full_path_count += other.full_path_count;
  weight_sum += other.weight_sum;
  coverage_sum += other.coverage_sum;
  std::ranges::transform(loss_sums, other.loss_sums, loss_sums.begin(), std::plus());
  std::ranges::transform(lossy_path_counts, other.lossy_path_counts, lossy_path_counts.begin(),
                         std::plus());
}

// Each thread has one.
class ListedPaths::EgressEvaluator {
 public:
  EgressEvaluator(const ListedPaths& listed, const PathLimits& limits)
      : routes_(listed.routes_),
        index_(listed.index_),
        max_path_count_(limits.max_enumerated_path_count.value_or(
            std::max(limits.max_exact_class_count,
                     kMaxEnumeratedPathsPerRouter * routes_.get_router_count()))),
        max_exact_class_count_(
            std::min(limits.max_exact_class_count,
                     kMaxExactClassCountPerReport / (routes_.get_edge_routers().size() + 1))),
        paths_(routes_),
        evaluator_(index_) {}

  // Adds to `totals`, and returns the least coverage by ingress.
  std::vector<double> evaluate_egress(RouterId egress, std::span<const IngressWeight> weights,
                                      PathTotals& totals) {
    paths_.select_egress(egress);
    path_counts_.assign(routes_.get_router_count(), 0);
    size_t path_count = 0;
    const bool can_enumerate = paths_.visit_paths([&](const RoutedPath& path) {
      ++path_counts_[path.routers.front()];
      return ++path_count <= max_path_count_;
    });
    std::vector<PathClass> classes;
    if (!can_enumerate) {
      classes = classify_paths(index_, paths_, max_exact_class_count_);
      std::ranges::fill(path_counts_, 0);
      for (const PathClass& paths : classes) path_counts_[paths.ingress] += paths.path_count;
    }
    weigh_paths(weights);

    std::vector<double> min_coverages(routes_.get_router_count(), HUGE_VAL);
    const auto add_paths = [&](RouterId ingress, double count, double min_coverage,
                               double mean_coverage, std::span<const PathLoss> losses) {
      min_coverages[ingress] = std::min(min_coverages[ingress], min_coverage);
      totals.path_count += count;
      if (min_coverage == 1) totals.full_path_count += count;
      const double weight = count * path_weights_[ingress];
      coverage_sums_[ingress] += count * mean_coverage;
      for (const auto& [gap_index, share] : losses) {
        totals.lossy_path_counts[gap_index] += count;
        totals.loss_sums[gap_index] += weight * share;
      }
    };
    for (const PathClass& paths : classes) {
      add_paths(paths.ingress, paths.path_count, paths.min_coverage, paths.mean_coverage,
                paths.losses);
    }
    if (can_enumerate) {
      paths_.visit_paths([&](const RoutedPath& path) {
        const double coverage = evaluator_.compute_coverage(path);
        add_paths(path.routers.front(), 1, coverage, coverage, evaluator_.list_losses());
        return true;
      });
    }
    // This order of operations gives exactly weight_sum if every path is fully covered.
    for (const RouterId ingress : routes_.get_edge_routers()) {
      if (path_counts_[ingress] == 0) continue;
      totals.weight_sum += pair_weights_[ingress];
      totals.coverage_sum +=
          pair_weights_[ingress] * (coverage_sums_[ingress] / path_counts_[ingress]);
    }
    return min_coverages;
  }

 private:
  void weigh_paths(std::span<const IngressWeight> weights) {
    // All pairs share one more flow, so that a pair without sampled flows still counts.
    pair_weights_.assign(path_counts_.size(), 1 / std::pow(routes_.get_edge_routers().size(), 2));
    for (const auto& [ingress, flow_count] : weights) pair_weights_[ingress] += flow_count;
    path_weights_.resize(path_counts_.size());
    for (size_t ingress = 0; ingress < path_counts_.size(); ++ingress) {
      path_weights_[ingress] = pair_weights_[ingress] / std::max(path_counts_[ingress], 1.0);
    }
    coverage_sums_.assign(path_counts_.size(), 0);
  }

  const EpochRoutes& routes_;
  const ContextIndex& index_;
  const size_t max_path_count_;
  const size_t max_exact_class_count_;
  PathEnumerator paths_;
  PathEvaluator evaluator_;
  // These are indexed by ingress.
  std::vector<double> path_counts_;
  std::vector<double> pair_weights_;
  std::vector<double> path_weights_;
  std::vector<double> coverage_sums_;
};

ListedPaths::ListedPaths(const CoverageConfig& config, Epoch epoch,
                         const EpochRecordings& recordings, EpochRoutes routes,
                         const PairWeights& weights)
    : thread_count_(config.thread_count),
      routes_(std::move(routes)),
      index_(recordings, routes_.list_start_times_us(), config.timing.get_end_us(epoch),
             thread_count_),
      pair_coverages_(config.router_count),
      egress_coverages_(config.router_count, 1) {
  totals_.loss_sums.resize(index_.get_unassigned_gap_index() + 1);
  totals_.lossy_path_counts = totals_.loss_sums;
  std::deque<EgressEvaluator> evaluators;
  while (evaluators.size() < thread_count_) evaluators.emplace_back(*this, config.path_limits);
  const std::vector<RouterId>& egresses = routes_.get_edge_routers();
  std::vector<PathTotals> parts(std::min(kEgressPartCount, egresses.size()));
  run_tasks(parts.size(), {thread_count_}, [&](size_t part, size_t thread_index) {
    PathTotals totals = totals_;
    for (size_t index = part; index < egresses.size(); index += parts.size()) {
      const RouterId egress = egresses[index];
      pair_coverages_[egress] =
          evaluators[thread_index].evaluate_egress(egress, weights[egress], totals);
      egress_coverages_[egress] = std::ranges::min(pair_coverages_[egress]);
    }
    parts[part] = std::move(totals);
  });
  for (const PathTotals& part : parts) totals_.add_totals(part);
}

}  // namespace flowstitch::collector

#include "collector/coverage/listed_paths.h"

#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "collector/coverage/path_classes.h"
#include "collector/coverage/suffix_tree.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

// The egress routers are summed in this many parts, so that all replicas round alike.
constexpr size_t kEgressPartCount = 64;

// Limits the memory of the results that are kept for a late manifest to 256 MB.
constexpr size_t kMaxKeptPathCount = 110'000'000;

// The defaults of PathLimits. From about 64 suffixes per router of the network, classes
// are faster than an enumeration.
constexpr size_t kMaxSuffixesPerRouter = 64;
constexpr size_t kMaxExactClassCount = 32'768;
constexpr size_t kMaxExactClassCountPerReport = 4'000'000;
constexpr size_t kMaxExplainedSegmentsPerRouter = 4;
constexpr size_t kMaxExplainedSegmentsPerReport = 6'000'000;

std::vector<bool> find_changed_routers(const EpochRecordings& former,
                                       const EpochRecordings& current) {
  std::vector<bool> is_changed;
  for (const RouterRecording& router : current.routers) {
    const RouterRecording& former_router = former.routers[is_changed.size()];
    is_changed.push_back(router.context_keys != former_router.context_keys ||
                         router.recordings != former_router.recordings);
  }
  return is_changed;
}

// Lays the items' probabilities end to end, and draws one point from each unit interval. Equal
// distances between the points would select the same ingress routers again in a regular topology.
class StratifiedSampler {
 public:
  explicit StratifiedSampler(uint64_t seed) : seed_(seed) { draw_point(); }

  // Returns the number of items for which the next one stands. Its expectation is 1.
  double draw_item(double probability) {
    if (probability >= 1) return 1;
    double point_count = 0;
    for (position_ += probability; point_ < position_; draw_point()) ++point_count;
    return point_count == 0 ? 0 : point_count / probability;
  }

 private:
  void draw_point() {
    const uint64_t bits = XXH3_64bits_withSeed(&interval_, sizeof(interval_), seed_);
    point_ = static_cast<double>(interval_++) + static_cast<double>(bits >> 11) * 0x1p-53;
  }

  const uint64_t seed_;
  uint64_t interval_ = 0;
  double position_ = 0;
  double point_ = 0;
};

}  // namespace

void PathTotals::add_totals(const PathTotals& other) {
  path_count += other.path_count;
  full_path_count += other.full_path_count;
  evaluated_path_count += other.evaluated_path_count;
  weight_sum += other.weight_sum;
  coverage_sum += other.coverage_sum;
  std::ranges::transform(loss_sums, other.loss_sums, loss_sums.begin(), std::plus());
  std::ranges::transform(lossy_path_counts, other.lossy_path_counts, lossy_path_counts.begin(),
                         std::plus());
}

// Each thread has one.
class ListedPaths::EgressEvaluator {
 public:
  EgressEvaluator(ListedPaths& listed, const PathLimits& limits, const ListedPaths* previous,
                  const std::vector<bool>& is_changed)
      : routes_(listed.routes_),
        index_(listed.index_),
        path_results_(listed.path_results_),
        previous_(previous),
        is_changed_(is_changed) {
    const size_t router_count = routes_.get_router_count();
    const size_t egress_count = std::max<size_t>(routes_.get_edge_routers().size(), 1);
    max_suffix_count_ = limits.max_suffix_count.value_or(
        std::max(kMaxExactClassCount, kMaxSuffixesPerRouter * router_count));
    max_exact_class_count_ = limits.max_exact_class_count.value_or(
        std::min(kMaxExactClassCount, kMaxExactClassCountPerReport / egress_count));
    max_explained_segment_count_ = limits.max_explained_segment_count.value_or(
        std::max(kMaxExplainedSegmentsPerRouter * router_count,
                 kMaxExplainedSegmentsPerReport / egress_count));
    for (uint32_t time = 0; previous != nullptr && time < previous->index_.get_time_count();
         ++time) {
      const int64_t time_us = previous->index_.get_time_us(time);
      time_indexes_.push_back(index_.find_times(time_us, time_us + 1).begin);
    }
  }

  // Adds to `totals`, and returns the least coverage by ingress.
  std::vector<double> evaluate_egress(RouterId egress, std::span<const IngressWeight> weights,
                                      PathTotals& totals) {
    paths_.select_egress(egress);
    // All pairs share one more flow, so that a pair without sampled flows still counts.
    pairs_.assign(routes_.get_router_count(),
                  {.weight = 1 / std::pow(routes_.get_edge_routers().size(), 2)});
    for (const auto& [ingress, flow_count] : weights) pairs_[ingress].weight += flow_count;
    if (tree_.build_tree(paths_, max_suffix_count_)) {
      evaluate_paths(totals);
      explain_paths(totals);
    } else {
      evaluate_classes(totals);
    }
    std::vector<double> min_coverages;
    min_coverages.reserve(pairs_.size());
    for (const Pair& pair : pairs_) {
      min_coverages.push_back(pair.min_coverage);
      if (pair.path_count == 0) continue;
      totals.path_count += pair.path_count;
      totals.full_path_count += pair.full_path_count;
      totals.weight_sum += pair.weight;
      totals.coverage_sum += pair.weight * (pair.coverage_sum / pair.path_count);
    }
    return min_coverages;
  }

 private:
  struct Pair {
    double weight = 0;
    double path_count = 0;
    double full_path_count = 0;
    double coverage_sum = 0;
    double min_coverage = HUGE_VAL;

    double get_path_weight() const { return weight / path_count; }
    void add_paths(double count, double least_coverage, double mean_coverage) {
      path_count += count;
      full_path_count += least_coverage == 1 ? count : 0;
      coverage_sum += count * mean_coverage;
      min_coverage = std::min(min_coverage, least_coverage);
    }
  };

  void evaluate_classes(PathTotals& totals) {
    const std::vector<PathClass> classes = classify_paths(index_, paths_, max_exact_class_count_);
    for (const PathClass& paths : classes) {
      pairs_[paths.ingress].add_paths(paths.path_count, paths.min_coverage, paths.mean_coverage);
    }
    for (const PathClass& paths : classes) {
      const double weight = paths.path_count * pairs_[paths.ingress].get_path_weight();
      for (const auto& [gap_index, share] : paths.losses) {
        totals.lossy_path_counts[gap_index] += paths.path_count;
        totals.loss_sums[gap_index] += weight * share;
      }
    }
  }

  void evaluate_paths(PathTotals& totals) {
    const RouterId egress = paths_.get_egress();
    const bool has_former_results =
        previous_ != nullptr && !previous_->path_results_[egress].empty();
    size_t former_count = 0;
    // A path's worst time is one of its own critical times, which both revisions have.
    const auto get_former_result = [&](size_t path_index) {
      ++former_count;
      PathCoverage result = previous_->path_results_[egress][path_index];
      result.worst_time = time_indexes_[result.worst_time];
      return result;
    };
    results_.clear();
    lossy_paths_.clear();
    lossy_segment_count_ = 0;
    const auto add_path = [&](const EvaluatedPath& path) {
      const double coverage = results_.emplace_back(path.result).coverage;
      pairs_[path.ingress].add_paths(1, coverage, coverage);
      if (coverage == 1) return;
      lossy_paths_.push_back(path);
      lossy_segment_count_ += path.result.segment_count + 1;
    };
    tree_.evaluate_paths(has_former_results ? is_changed_ : all_routers_, get_former_result,
                         add_path);
    totals.evaluated_path_count += static_cast<double>(results_.size() - former_count);
    if (!path_results_.empty() &&
        results_.size() * routes_.get_edge_routers().size() <= kMaxKeptPathCount) {
      path_results_[egress] = results_;
    }
  }

  // Finds the causes on all lossy paths or, if they have too many segments, on a stratified sample.
  // Half of that is uniform, for the path counts, and half is in proportion to the weighted loss.
  void explain_paths(PathTotals& totals) {
    if (lossy_paths_.empty()) return;
    double total_loss = 0;
    for (const Pair& pair : pairs_) {
      if (pair.path_count > 0)
        total_loss += pair.weight * (1 - pair.coverage_sum / pair.path_count);
    }
    const auto path_count = static_cast<double>(lossy_paths_.size());
    const double sampled_share = static_cast<double>(max_explained_segment_count_) /
                                 static_cast<double>(lossy_segment_count_);
    const double half_sample_size = std::max(sampled_share * path_count / 2, 1.0);
    const double min_probability = sampled_share >= 1 ? 1 : half_sample_size / path_count;
    const double probability_per_loss = total_loss > 0 ? half_sample_size / total_loss : 0;
    StratifiedSampler sampler(paths_.get_egress());
    double sampled_loss = 0;
    weighted_losses_.clear();
    for (const EvaluatedPath& path : lossy_paths_) {
      const auto [coverage, worst_time, segment_count] = path.result;
      const double weight = pairs_[path.ingress].get_path_weight();
      const double represented_count =
          sampler.draw_item(min_probability + probability_per_loss * weight * (1 - coverage));
      if (represented_count == 0) continue;
      for (const auto& [gap_index, share] :
           loss_finder_.find_path_losses(tree_.get_path(path.suffix_index), worst_time)) {
        totals.lossy_path_counts[gap_index] += represented_count;
        weighted_losses_.push_back({gap_index, weight * share * represented_count});
        sampled_loss += weighted_losses_.back().share;
      }
    }
    const double scale = sampled_share >= 1 || sampled_loss == 0 ? 1 : total_loss / sampled_loss;
    for (const auto& [gap_index, loss] : weighted_losses_)
      totals.loss_sums[gap_index] += scale * loss;
  }

  const EpochRoutes& routes_;
  const ContextIndex& index_;
  std::vector<std::vector<PathCoverage>>& path_results_;
  const ListedPaths* previous_;
  const std::vector<bool>& is_changed_;  // Since previous_.
  const std::vector<bool> all_routers_ = std::vector(routes_.get_router_count(), true);
  std::vector<uint32_t> time_indexes_;  // Of the critical times of previous_.
  size_t max_suffix_count_;
  size_t max_exact_class_count_;
  size_t max_explained_segment_count_;
  PathEnumerator paths_{routes_};
  SuffixTree tree_{index_};
  LossFinder loss_finder_{index_};

  // Of the current egress router.
  std::vector<Pair> pairs_;  // Indexed by ingress.
  std::vector<PathCoverage> results_;
  std::vector<EvaluatedPath> lossy_paths_;
  size_t lossy_segment_count_ = 0;  // Each path counts as one more segment.
  std::vector<PathLoss> weighted_losses_;
};

ListedPaths::ListedPaths(const CoverageConfig& config, Epoch epoch,
                         const EpochRecordings& recordings, EpochRoutes routes,
                         const PairWeights& weights, const ListedPaths* previous)
    : thread_count_(config.thread_count),
      routes_(std::move(routes)),
      index_(recordings, routes_.list_start_times_us(), config.timing.get_end_us(epoch),
             thread_count_),
      pair_coverages_(config.router_count),
      egress_coverages_(config.router_count, 1) {
  totals_.loss_sums.resize(index_.get_unassigned_gap_index() + 1);
  totals_.lossy_path_counts = totals_.loss_sums;
  if (std::ranges::count(recordings.gaps, pb::Gap::NO_MANIFEST, &pb::Gap::reason) > 0) {
    path_results_.resize(config.router_count);
  }
  if (previous != nullptr && !previous->keeps_path_results()) previous = nullptr;
  const std::vector<bool> is_changed =
      previous ? find_changed_routers(previous->index_.get_recordings(), recordings)
               : std::vector<bool>();
  std::deque<EgressEvaluator> evaluators;
  while (evaluators.size() < thread_count_)
    evaluators.emplace_back(*this, config.path_limits, previous, is_changed);
  const std::vector<RouterId>& egresses = routes_.get_edge_routers();
  std::vector<PathTotals> parts(std::min(kEgressPartCount, egresses.size()));
  run_tasks(parts.size(), {thread_count_}, [&](size_t part, size_t thread_index) {
    PathTotals totals = totals_;
    for (size_t index = part; index < egresses.size(); index += parts.size()) {
      config.check_cancellation();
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

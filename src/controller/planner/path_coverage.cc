#include "controller/planner/path_coverage.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr double kUnreachable = std::numeric_limits<double>::infinity();

// For each node, the least coverage of the paths from it to an egress, or from an ingress to it.
class LeastCoverages {
 public:
  LeastCoverages() = default;
  LeastCoverages(const ContextGraph& graph, const PathGroup& group, std::span<const double> widths,
                 Direction direction)
      : is_upstream_(direction == Direction::kUpstream),
        coverages_(group.get_node_count(), kUnreachable),
        steps_(group.get_node_count()) {
    const auto relax_step = [&](const PathStep& step, PathNode from, PathNode to) {
      const double coverage = coverages_[from] + widths[step.id];
      if (coverage >= coverages_[to]) return;
      coverages_[to] = coverage;
      steps_[to] = &step;
    };
    if (is_upstream_) {
      std::fill_n(coverages_.begin(), graph.get_router_count(), 0);
      for (const PathStep& step : group.steps) relax_step(step, step.tail, step.head);
    } else {
      for (const PathNode node : group.egress_nodes) coverages_[node] = 0;
      for (auto step = group.steps.rbegin(); step != group.steps.rend(); ++step)
        relax_step(*step, step->head, step->tail);
    }
  }

  // Stores the worst path that ends or begins at `node` in `path`, if its coverage is less.
  void update_worst_path(PathNode node, CoveredPath& path) const {
    if (coverages_[node] >= path.coverage) return;
    path = {coverages_[node]};
    for (const PathStep* step = steps_[node]; step != nullptr;
         step = steps_[is_upstream_ ? step->tail : step->head]) {
      path.contexts.push_back(step->id);
    }
    if (is_upstream_) std::ranges::reverse(path.contexts);
  }

 private:
  bool is_upstream_ = false;
  std::vector<double> coverages_;
  std::vector<const PathStep*> steps_;  // The adjacent step of that path; null at its other end.
};

}  // namespace

double compute_min_coverage(const ContextGraph& graph, std::span<const double> widths) {
  return compute_min_coverages(graph, widths, widths).first;
}

std::pair<double, double> compute_min_coverages(const ContextGraph& graph,
                                                std::span<const double> first_widths,
                                                std::span<const double> second_widths) {
  using Pair = double __attribute__((vector_size(2 * sizeof(double))));
  const auto get_minimum = [](Pair left, Pair right) { return left < right ? left : right; };
  const auto search_group = [&](const PathGroup& group) {
    std::vector<Pair> prefixes(graph.get_router_count(), Pair{0, 0});
    prefixes.resize(group.get_node_count(), Pair{kUnreachable, kUnreachable});
    for (const auto [id, tail, head] : group.steps) {
      const Pair widths = {first_widths[id], second_widths[id]};
      prefixes[head] = get_minimum(prefixes[head], prefixes[tail] + widths);
    }
    Pair minimum = {1, 1};
    for (const PathNode node : group.egress_nodes) minimum = get_minimum(minimum, prefixes[node]);
    return std::pair<double, double>(double{minimum[0]}, double{minimum[1]});
  };
  std::pair<double, double> minimums(1, 1);
  for (const auto& [first, second] : map_path_groups(graph, search_group)) {
    minimums = {std::min(minimums.first, first), std::min(minimums.second, second)};
  }
  return minimums;
}

std::vector<CoveredPath> find_worst_paths(const ContextGraph& graph, std::span<const double> widths,
                                          double threshold, size_t max_count) {
  // The worst path from each router, then the worst path to each router.
  std::vector<CoveredPath> paths(2 * graph.get_router_count(), {threshold});
  const auto search_group = [&](const PathGroup& group) {
    const LeastCoverages prefixes(graph, group, widths, Direction::kUpstream);
    for (size_t index = 0; index < group.targets.size(); ++index) {
      prefixes.update_worst_path(group.egress_nodes[index],
                                 paths[graph.get_router_count() + group.targets[index]]);
    }
    return LeastCoverages(graph, group, widths, Direction::kDownstream);
  };
  for (const LeastCoverages& suffixes : map_path_groups(graph, search_group)) {
    for (const RouterId source : graph.get_endpoints().edge_routers)
      suffixes.update_worst_path(source, paths[source]);
  }
  std::erase_if(paths, [](const CoveredPath& path) { return path.contexts.empty(); });
  std::ranges::sort(paths, {},
                    [](const CoveredPath& path) { return std::tie(path.coverage, path.contexts); });
  paths.erase(std::ranges::unique(paths, {}, &CoveredPath::contexts).begin(), paths.end());
  paths.resize(std::min(paths.size(), max_count));
  return paths;
}

std::vector<double> compute_soft_minimum_gradient(const ContextGraph& graph,
                                                  std::span<const double> widths, double cap,
                                                  double scale) {
  std::vector<double> factors(widths.size());
  visit_indexes(graph.get_threads(), widths.size(),
                [&](size_t id) { factors[id] = std::exp(-widths[id] / scale); });
  // The result has one more element, which is the weight of all paths.
  const auto weigh_group = [&](const PathGroup& group) {
    std::vector<double> weights(widths.size() + 1);
    std::vector<double> prefix_sums(graph.get_router_count(), 1);
    prefix_sums.resize(group.get_node_count());
    for (const auto [id, tail, head] : group.steps)
      prefix_sums[head] += prefix_sums[tail] * factors[id];
    std::vector<double> suffix_sums(group.get_node_count());
    for (const PathNode node : group.egress_nodes) {
      suffix_sums[node] = 1;
      weights.back() += prefix_sums[node];
    }
    for (auto step = group.steps.rbegin(); step != group.steps.rend(); ++step) {
      const double weight = factors[step->id] * suffix_sums[step->head];
      suffix_sums[step->tail] += weight;
      weights[step->id] += weight * prefix_sums[step->tail];
    }
    return weights;
  };
  std::vector<double> gradient =
      combine_parts(graph.get_threads(), map_path_groups(graph, weigh_group), std::plus());
  const double weight_sum = gradient.back() + std::exp(-cap / scale);
  gradient.pop_back();
  for (double& weight : gradient) weight /= weight_sum;
  return gradient;
}

}  // namespace flowstitch::controller

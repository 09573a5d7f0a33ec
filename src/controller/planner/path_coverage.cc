#include "controller/planner/path_coverage.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr double kUnreachable = std::numeric_limits<double>::infinity();

// The least coverage from each vertex to one target.
class SuffixCoverage {
 public:
  SuffixCoverage(const ContextGraph& graph, std::span<const double> widths)
      : graph_(graph),
        widths_(widths),
        coverages_(graph.get_vertex_count()),
        first_contexts_(graph.get_vertex_count()) {}

  void set_target(RouterId target) {
    egress_ = graph_.get_egress_vertex(target);
    std::ranges::fill(coverages_, kUnreachable);
    coverages_[egress_] = 0;
    for (const ContextId id : graph_.list_contexts_toward(target)) {
      const ContextArc arc = graph_.get_arc(id);
      const double coverage = widths_[id] + coverages_[arc.head];
      if (coverage < coverages_[arc.tail]) {
        coverages_[arc.tail] = coverage;
        first_contexts_[arc.tail] = id;
      }
    }
  }

  double get_coverage(RouterId source) const {
    return coverages_[graph_.get_ingress_vertex(source)];
  }

  // Stores the worst path from `source` in `path` if its coverage is less than that of `path`.
  void update_worst_path(RouterId source, CoveredPath& path) const {
    if (get_coverage(source) >= path.coverage) return;
    path.coverage = get_coverage(source);
    path.contexts.clear();
    for (VertexId vertex = graph_.get_ingress_vertex(source); vertex != egress_;
         vertex = graph_.get_arc(path.contexts.back()).head) {
      path.contexts.push_back(first_contexts_[vertex]);
    }
  }

 private:
  const ContextGraph& graph_;
  std::span<const double> widths_;
  std::vector<double> coverages_;
  std::vector<ContextId> first_contexts_;
  VertexId egress_ = 0;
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
  SuffixCoverage suffixes(graph, widths);
  for (const RouterId target : graph.get_endpoints().edge_routers) {
    suffixes.set_target(target);
    for (const RouterId source : graph.get_endpoints().edge_routers) {
      suffixes.update_worst_path(source, paths[source]);
      suffixes.update_worst_path(source, paths[graph.get_router_count() + target]);
    }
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

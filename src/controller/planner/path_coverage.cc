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
    for (const ContextId id : graph_.get_contexts_toward(target)) {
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
  std::vector<Pair> widths(first_widths.size());
  for (ContextId id = 0; id < widths.size(); ++id)
    widths[id] = Pair{first_widths[id], second_widths[id]};
  const auto search_group = [&](std::span<const RouterId> targets) {
    std::vector<Pair> suffixes(graph.get_vertex_count());
    Pair minimum = {1, 1};
    for (const RouterId target : targets) {
      std::ranges::fill(suffixes, Pair{kUnreachable, kUnreachable});
      suffixes[graph.get_egress_vertex(target)] = Pair{0, 0};
      for (const ContextId id : graph.get_contexts_toward(target)) {
        const ContextArc arc = graph.get_arc(id);
        suffixes[arc.tail] = get_minimum(suffixes[arc.tail], widths[id] + suffixes[arc.head]);
      }
      for (const RouterId source : graph.get_endpoints().edge_routers) {
        minimum = get_minimum(minimum, suffixes[graph.get_ingress_vertex(source)]);
      }
    }
    return std::pair<double, double>(double{minimum[0]}, double{minimum[1]});
  };
  std::pair<double, double> minimums(1, 1);
  for (const auto& [first, second] : map_target_groups(graph, search_group)) {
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
  const auto weigh_group = [&](std::span<const RouterId> targets) {
    std::vector<double> weights(widths.size() + 1);
    std::vector<double> prefix_sums(graph.get_vertex_count());
    std::vector<double> suffix_sums(graph.get_vertex_count());
    for (const RouterId target : targets) {
      const std::span<const ContextId> ids = graph.get_contexts_toward(target);
      std::ranges::fill(suffix_sums, 0);
      suffix_sums[graph.get_egress_vertex(target)] = 1;
      for (const ContextId id : ids) {
        suffix_sums[graph.get_arc(id).tail] += factors[id] * suffix_sums[graph.get_arc(id).head];
      }
      std::ranges::fill(prefix_sums, 0);
      for (const RouterId source : graph.get_endpoints().edge_routers) {
        prefix_sums[graph.get_ingress_vertex(source)] = 1;
        weights.back() += suffix_sums[graph.get_ingress_vertex(source)];
      }
      for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
        const ContextArc arc = graph.get_arc(*id);
        const double weight = prefix_sums[arc.tail] * factors[*id];
        prefix_sums[arc.head] += weight;
        weights[*id] += weight * suffix_sums[arc.head];
      }
    }
    return weights;
  };
  std::vector<double> gradient =
      combine_parts(graph.get_threads(), map_target_groups(graph, weigh_group), std::plus());
  const double weight_sum = gradient.back() + std::exp(-cap / scale);
  gradient.pop_back();
  for (double& weight : gradient) weight /= weight_sum;
  return gradient;
}

}  // namespace flowstitch::controller

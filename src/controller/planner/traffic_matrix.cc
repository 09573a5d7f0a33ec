#include "controller/planner/traffic_matrix.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "controller/planner/parallel_passes.h"
#include "controller/planner/route_cache.h"

namespace flowstitch::controller {
namespace {

// Scaling cannot raise a zero, so each fit mixes in the prior, in which every pair has some flows.
constexpr float kPriorWeight = 0.05F;
constexpr float kMinPriorCount = 0.01F;

}  // namespace

TrafficMatrix::TrafficMatrix(size_t router_count, std::span<const Demand> prior)
    : router_count_(router_count), flow_counts_(router_count * router_count) {
  for (const auto& [source, target, flow_count] : prior) {
    flow_counts_[target * router_count + source] += static_cast<float>(flow_count);
  }
  prior_counts_ = flow_counts_;
  for (float& count : prior_counts_) count += kMinPriorCount;
}

// One round of iterative proportional fitting.
void TrafficMatrix::scale_to_totals(const ContextGraph& graph, const RouterTotals& totals,
                                    std::vector<float>& matrix) const {
  const auto divide_counts = [](double total, double sum) {
    return static_cast<float>(sum > 0 ? total / sum : 0);
  };
  const auto get_row = [&](size_t target) {
    return std::span(matrix).subspan(target * router_count_, router_count_);
  };
  const size_t part_count = graph.get_path_groups().size();
  std::vector<std::vector<double>> ingress_sums(part_count, std::vector<double>(router_count_));
  run_pooled_tasks(part_count, graph.get_threads(), [&](size_t part, size_t) {
    for (size_t target = part; target < router_count_; target += part_count) {
      const std::span counts = get_row(target);
      const float factor = divide_counts(totals.egress_counts[target],
                                         std::accumulate(counts.begin(), counts.end(), 0.0));
      for (size_t source = 0; source < router_count_; ++source) {
        counts[source] *= factor;
        ingress_sums[part][source] += counts[source];
      }
    }
  });
  std::vector<float> factors(router_count_);
  std::ranges::transform(totals.ingress_counts,
                         combine_parts(graph.get_threads(), std::move(ingress_sums), std::plus()),
                         factors.begin(), divide_counts);
  visit_routers(graph, [&](RouterId target) {
    std::ranges::transform(get_row(target), factors, get_row(target).begin(), std::multiplies());
  });
}

// Multiplies each pair by the geometric mean, over its paths, of measured to modelled load.
void TrafficMatrix::scale_to_loads(const ContextGraph& graph,
                                   std::span<const double> measured_counts) {
  std::vector<double> log_ratios = route_flows(graph);
  visit_indexes(graph.get_threads(), log_ratios.size(), [&](size_t id) {
    log_ratios[id] = std::log((measured_counts[id] + 1) / (log_ratios[id] + 1));
  });
  // Sums over all paths from a node to the target.
  struct PathSums {
    double path_count = 0;
    double context_count = 0;
    double log_ratio = 0;
  };
  map_path_groups(graph, [&](const PathGroup& group) {
    std::vector<PathSums> sums(group.get_node_count());
    for (size_t index = 0; index < group.targets.size(); ++index) {
      const std::span<const PathNode> nodes = group.get_nodes_toward(index);
      sums[group.egress_nodes[index]].path_count = 1;
      for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
        const PathSums head = std::exchange(sums[*node], {});
        for (const PathStep& step : group.get_steps_to(*node)) {
          PathSums& tail = sums[step.tail];
          tail.path_count += head.path_count;
          tail.context_count += head.context_count + head.path_count;
          tail.log_ratio += head.log_ratio + head.path_count * log_ratios[step.id];
        }
      }
      for (const RouterId source : graph.get_endpoints().edge_routers) {
        const PathSums pair = std::exchange(sums[source], {});
        if (pair.path_count == 0) continue;
        flow_counts_[group.targets[index] * router_count_ + source] *=
            std::exp(static_cast<float>(pair.log_ratio / pair.context_count));
      }
    }
    return 0;
  });
}

void TrafficMatrix::fit_loads(const ContextGraph& graph, std::span<const double> measured_counts,
                              int iteration_count) {
  RouterTotals totals{std::vector<double>(router_count_), std::vector<double>(router_count_)};
  for (ContextId id = 0; id < measured_counts.size(); ++id) {
    const auto [previous, router, next] = graph.get_context(id);
    if (previous == kNoRouter) totals.ingress_counts[router] += measured_counts[id];
    if (next == kNoRouter) totals.egress_counts[router] += measured_counts[id];
  }
  // An idle router's estimate decays without reaching 0, and scaling it up again would overflow.
  for (std::vector<double>* counts : {&totals.ingress_counts, &totals.egress_counts}) {
    std::ranges::replace_if(
        *counts, [](double count) { return count < kMinPriorCount; }, 0);
  }
  std::vector<float> scaled_prior = prior_counts_;
  scale_to_totals(graph, totals, scaled_prior);
  visit_indexes(graph.get_threads(), flow_counts_.size(), [&](size_t pair) {
    flow_counts_[pair] += kPriorWeight * (scaled_prior[pair] - flow_counts_[pair]);
  });
  scale_to_totals(graph, totals, flow_counts_);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    scale_to_loads(graph, measured_counts);
    scale_to_totals(graph, totals, flow_counts_);
  }
}

std::vector<double> TrafficMatrix::route_flows(const ContextGraph& graph) const {
  return route_ingress_flows(graph, [&](RouterId target, std::span<double> source_counts) {
    for (const RouterId source : graph.get_endpoints().edge_routers) {
      source_counts[source] = get_flow_count(source, target);
    }
  });
}

}  // namespace flowstitch::controller

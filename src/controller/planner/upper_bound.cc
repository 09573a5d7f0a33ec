#include "controller/planner/upper_bound.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "controller/planner/adjacency.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {
namespace {

constexpr double kBoundTotalTimeShare = 0.3;
constexpr size_t kPeeledRouterDivisor = 8;  // Each step removes at least this part of the routers.

// Each stage of the search for path weights takes smaller steps than the one before.
constexpr int kBoundStageCount = 6;
constexpr int kStepsPerBoundStage = 60;
constexpr double kFirstBoundStep = 0.5;
constexpr double kBoundStepFactor = 0.55;
constexpr double kBoundScalePerStep = 0.15;  // Of the soft minimum, relative to the bound.
constexpr double kMinBoundScale = 1.0 / 600;
constexpr double kTinyWidth = 1e-9;  // From 0, no multiplication would recover.
constexpr double kAveragingStep = 0.2;

// By router, the flows that pass it and no router outside `is_member`. The last element is the
// number of those flows in the whole network.
std::vector<double> count_enclosed_flows(const ContextGraph& graph,
                                         const AdjacencyLists<Demand>& demands_by_target,
                                         const std::vector<uint8_t>& is_member) {
  const auto count_group = [&](const PathGroup& group) {
    struct Vertex {
      double context_count = 0;
      double enclosed_count = 0;  // The sum over those contexts of the share that stays enclosed.
      double flow_count = 0;      // Of the flows that have been enclosed so far.

      double get_share() const { return enclosed_count / context_count; }
    };
    std::vector<double> counts(graph.get_router_count() + 1);
    std::vector<Vertex> vertices;
    for (const RouterId target : group.targets) {
      if (!is_member[target]) continue;
      vertices.assign(graph.get_vertex_count(), {});
      vertices[graph.get_egress_vertex(target)] = {1, 1};
      const std::vector<ContextId> ids = graph.list_contexts_toward(target);
      for (const ContextId id : ids) {
        const auto [tail, head] = graph.get_arc(id);
        vertices[tail].context_count += 1;
        if (is_member[graph.get_router(id)])
          vertices[tail].enclosed_count += vertices[head].get_share();
      }
      for (const Demand& demand : demands_by_target[target]) {
        vertices[graph.get_ingress_vertex(demand.source)].flow_count += demand.flow_count;
      }
      for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
        if (!is_member[graph.get_router(*id)]) continue;
        const auto [tail, head] = graph.get_arc(*id);
        const double flow_count = vertices[tail].flow_count / vertices[tail].context_count;
        vertices[head].flow_count += flow_count;
        counts[graph.get_router(*id)] += flow_count * vertices[head].get_share();
      }
      counts.back() += vertices[graph.get_egress_vertex(target)].flow_count;
    }
    return counts;
  };
  return combine_parts(graph.get_threads(), map_path_groups(graph, count_group), std::plus());
}

// The flows that never leave a set of routers must fit into its tables. Starting with all routers,
// this repeatedly removes those with the fewest such flows per record of their budgets.
CoverageBound bound_by_router_sets(const PlanningProblem& problem,
                                   const DeadlineCheck& is_expired) {
  const size_t router_count = problem.graph.get_router_count();
  const AdjacencyLists<Demand> demands_by_target(router_count, [&](const auto& add) {
    for (const Demand& demand : problem.input.demands) add(demand.target, demand);
  });
  std::vector<RouterId> members(router_count);
  std::iota(members.begin(), members.end(), 0);
  std::vector<uint8_t> is_member(router_count, 1);
  CoverageBound bound;
  do {
    const std::vector<double> counts =
        count_enclosed_flows(problem.graph, demands_by_target, is_member);
    double budget = 0;
    for (const RouterId router : members) budget += problem.get_usable_budget(router);
    if (counts.back() > budget) {
      bound.min_coverage = std::min(bound.min_coverage, budget / counts.back());
      bound.total_coverage =
          std::min(bound.total_coverage, 1 - (counts.back() - budget) / problem.total_flow_count);
    }
    const auto get_ratio = [&](RouterId router) {
      return (counts[router] + 1e-9) / problem.get_usable_budget(router);
    };
    std::ranges::stable_sort(members, std::greater{}, get_ratio);
    const size_t overloaded_count =
        std::ranges::count_if(members, [&](RouterId router) { return get_ratio(router) > 1; });
    const size_t kept_count = overloaded_count < members.size()
                                  ? overloaded_count
                                  : members.size() - 1 - members.size() / kPeeledRouterDivisor;
    for (const RouterId router : std::span(members).subspan(kept_count)) is_member[router] = 0;
    members.resize(kept_count);
  } while (!members.empty() && !(is_expired && is_expired()));
  return bound;
}

// Sets the widths of one router's contexts to min(1, factor * width), with the greatest factor that
// its budget allows.
void scale_to_budget(const PlanningProblem& problem, size_t router, std::vector<double>& widths) {
  const auto [first_id, end_id] = problem.graph.get_routed_interval(router);
  for (bool has_new_limit = true; std::exchange(has_new_limit, false);) {
    double budget = problem.get_usable_budget(router);
    double load = 0;
    for (ContextId id = first_id; id < end_id; ++id) {
      if (widths[id] > 1) {
        budget -= problem.flow_counts[id];
      } else {
        load += problem.flow_counts[id] * widths[id];
      }
    }
    for (ContextId id = first_id; id < end_id; ++id) {
      if (widths[id] > 1) continue;
      widths[id] = load > 0 ? widths[id] * budget / load : 2;
      has_new_limit |= widths[id] > 1;
    }
  }
  for (ContextId id = first_id; id < end_id; ++id)
    widths[id] = std::clamp(widths[id], kTinyWidth, 1.0);
}

// Widens the contexts with more weight per record than the router's others, and narrows the rest.
void shift_widths(const PlanningProblem& problem, size_t router, std::span<const double> weights,
                  double step, std::vector<double>& widths) {
  const auto [first_id, end_id] = problem.graph.get_routed_interval(router);
  double value = 0;
  double load = 0;
  for (ContextId id = first_id; id < end_id; ++id) {
    if (widths[id] == 1) continue;
    value += weights[id] * widths[id];
    load += problem.flow_counts[id] * widths[id];
  }
  for (ContextId id = first_id; id < end_id; ++id) {
    const double gain = weights[id] * load;
    const double cost = problem.flow_counts[id] * value;
    if (gain + cost == 0) continue;
    widths[id] = std::min(widths[id] * std::exp(step * (gain - cost) / (gain + cost)), 1.0);
  }
}

// The greatest sum of weight * width over one router's contexts that its budget allows.
double solve_knapsack(const PlanningProblem& problem, size_t router,
                      std::span<const double> weights) {
  std::vector<std::pair<double, ContextId>> items;
  double sum = 0;
  const auto [first_id, end_id] = problem.graph.get_routed_interval(router);
  for (ContextId id = first_id; id < end_id; ++id) {
    if (problem.flow_counts[id] > 0) {
      items.emplace_back(weights[id] / problem.flow_counts[id], id);
    } else {
      sum += weights[id];
    }
  }
  std::ranges::sort(items, std::greater{});
  double budget = problem.get_usable_budget(router);
  for (const auto& [ratio, id] : items) {
    const double record_count = std::min(budget, problem.flow_counts[id]);
    sum += ratio * record_count;
    budget -= record_count;
  }
  return sum;
}

// The worst path is no better than any weighted mean of the paths and of 1, and each router
// maximizes its part of that mean by a knapsack. Good weights come from maximizing the soft minimum
// under the budgets.
double bound_by_path_weights(const PlanningProblem& problem, const SolveClock& clock,
                             double bound) {
  const ContextGraph& graph = problem.graph;
  const size_t router_count = graph.get_router_count();
  if (graph.get_routed_count() == 0) return bound;
  std::vector<double> widths(graph.get_routed_count(), kTinyWidth);
  for (size_t router = 0; router < router_count; ++router) scale_to_budget(problem, router, widths);
  std::vector<double> mean_weights;
  std::vector<double> sums(router_count);
  double step = kFirstBoundStep;
  for (int stage = 0; stage < kBoundStageCount; ++stage, step *= kBoundStepFactor) {
    const DeadlineCheck is_expired =
        clock.start_stage(1.0 / (kBoundStageCount - stage)).get_deadline();
    for (int index = 0; index < kStepsPerBoundStage && !(is_expired && is_expired()); ++index) {
      const double scale = std::max(kBoundScalePerStep * step * bound, kMinBoundScale);
      const std::vector<double> weights =
          compute_soft_minimum_gradient(graph, widths, /*cap=*/1, scale);
      if (mean_weights.empty()) mean_weights = weights;
      double cap_weight = 1;
      for (ContextId id = 0; id < weights.size(); ++id) {
        mean_weights[id] += kAveragingStep * (weights[id] - mean_weights[id]);
        if (graph.get_context(id).previous == kNoRouter) cap_weight -= mean_weights[id];
      }
      run_pooled_tasks(router_count, graph.get_threads(), [&](size_t router, size_t) {
        sums[router] = solve_knapsack(problem, router, mean_weights);
        shift_widths(problem, router, weights, step, widths);
        scale_to_budget(problem, router, widths);
      });
      bound = std::min(bound, cap_weight + std::reduce(sums.begin(), sums.end()));
    }
  }
  return bound;
}

}  // namespace

CoverageBound bound_coverage(const PlanningProblem& problem, const SolveClock& clock) {
  CoverageBound bound =
      bound_by_router_sets(problem, clock.start_stage(kBoundTotalTimeShare).get_deadline());
  bound.min_coverage = bound_by_path_weights(problem, clock, bound.min_coverage);
  return bound;
}

}  // namespace flowstitch::controller

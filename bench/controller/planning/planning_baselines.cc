// Prints the minimum and total coverage of the planner and of the alternatives to it, as CSV.
// Usage: planning_baselines TOPOLOGY_FILE DEMANDS_FILE
#include <bitset>
#include <cstdio>

#include "common/base/deadline.h"
#include "common/base/time.h"
#include "common/formats/network_files.h"
#include "controller/planner/evaluation.h"
#include "controller/planner/overlap.h"
#include "controller/planner/route_cache.h"
#include "tests/controller/planner/coverage_bound.h"

namespace flowstitch::controller {
namespace {

constexpr double kBudget = 150'000;
constexpr int64_t kTimeLimitUs = 9 * kSecondUs;

// Routers sample independently, each at the rate that fills its table.
PlanEvaluation evaluate_independent_sampling(const TestNetwork& network, bool is_ingress_only) {
  const auto list_sampling_hops = [&](const std::vector<Context>& path) {
    return std::span(path).first(is_ingress_only ? 1 : path.size());
  };
  std::vector<double> offered_counts(network.topology.get_router_count());
  double total_flow_count = 0;
  visit_paths(network, [&](const std::vector<Context>& path, double flow_count) {
    for (const Context& hop : list_sampling_hops(path)) offered_counts[hop.router] += flow_count;
    total_flow_count += flow_count;
  });
  PlanEvaluation result{.min_coverage = 1};
  visit_paths(network, [&](const std::vector<Context>& path, double flow_count) {
    double missed_share = 1;
    for (const Context& hop : list_sampling_hops(path)) {
      missed_share *= 1 - kBudget / std::max(offered_counts[hop.router], kBudget);
    }
    result.min_coverage = std::min(result.min_coverage, 1 - missed_share);
    result.total_coverage += (1 - missed_share) * flow_count / total_flow_count;
  });
  return result;
}

// Repeatedly assigns the (context, slice) that covers the most new flows and records none twice.
PlanEvaluation evaluate_greedy_assignment(const PlanInput& input) {
  constexpr size_t kGreedySliceCount = 128;
  constexpr uint64_t kSliceSize = kHashSpaceSize / kGreedySliceCount;
  RouteCache routes;
  const PlanningProblem problem(routes.get_graph(input), input, {}, {}, {});
  const ConflictGraph& conflicts = *routes.get_conflicts({});
  std::vector<ContextId> ids(conflicts.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, std::greater{},
                           [&](ContextId id) { return problem.flow_counts[id]; });
  std::vector<std::bitset<kGreedySliceCount>> blocked_slices(ids.size());
  std::vector<double> loads(input.routers.size());
  RangesByContext ranges(problem.graph.get_context_count());
  for (const ContextId id : ids) {
    double& load = loads[problem.graph.get_router(id)];
    const double slice_load = problem.flow_counts[id] / kGreedySliceCount;
    std::bitset<kGreedySliceCount> owned_slices;
    for (size_t slice = 0; slice < kGreedySliceCount && load + slice_load <= kBudget; ++slice) {
      if (blocked_slices[id][slice]) continue;
      owned_slices.set(slice);
      load += slice_load;
      append_range({slice * kSliceSize, (slice + 1) * kSliceSize}, ranges[id]);
    }
    for (const ContextId other : conflicts[id]) blocked_slices[other] |= owned_slices;
  }
  return evaluate_ranges(problem, ranges);
}

PlanEvaluation evaluate_planner(const TestNetwork& network, PlannerOptions options) {
  options.thread_count = 2;
  Planner planner(options);
  const PlanInput input = make_plan_input(planner, network, kBudget);
  const Plan plan = planner.solve(input, make_share_timer(CLOCK_MONOTONIC, kTimeLimitUs));
  return evaluate_by_enumeration(network, plan.assignment);
}

void print_comparison(const TestNetwork& network) {
  double total_flow_count = 0;
  for (const Demand& demand : network.demands) total_flow_count += demand.flow_count;
  const auto print_row = [&](const char* method, const PlanEvaluation& result) {
    printf("%s,%.4f,%.4f,", method, result.min_coverage, result.total_coverage);
    if (!result.router_loads.empty()) {
      printf("%.4f", std::reduce(result.router_loads.begin(), result.router_loads.end()) /
                         total_flow_count);
    }
    puts("");
  };
  Planner planner;
  puts("method,minimum,total,records_per_flow");
  print_row("Ingress only", evaluate_independent_sampling(network, true));
  print_row("Uncoordinated", evaluate_independent_sampling(network, false));
  print_row("Greedy", evaluate_greedy_assignment(make_plan_input(planner, network, kBudget)));
  print_row("flowstitch", evaluate_planner(network, {}));
  print_row("flowstitch with cap 0.5", evaluate_planner(network, {.min_coverage_cap = 0.5}));
  print_row("flowstitch with cap 0", evaluate_planner(network, {.min_coverage_cap = 0}));
  print_row("flowstitch with overlap", evaluate_planner(network, {.allow_overlap = true}));
  print_row("Upper bound", compute_coverage_bound(network, kBudget));
}

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fputs("usage: planning_baselines TOPOLOGY_FILE DEMANDS_FILE\n", stderr);
    return 2;
  }
  const flowstitch::Topology topology = flowstitch::read_topology(arguments[1]);
  flowstitch::controller::print_comparison(
      {topology, flowstitch::read_demands(arguments[2], topology)});
}

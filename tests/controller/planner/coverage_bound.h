// Upper bounds on coverage: the optima of the LP in which each path has its own ranges.
#pragma once

#include <algorithm>

#include "controller/planner/closure.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {

// The LP is a transportation problem from paths to routers. Its minimum cut is the set of routers
// whose budgets fall furthest short of the flows on the paths that stay within the set. The two
// bounds are separate: no plan need reach both.
inline PlanEvaluation compute_coverage_bound(const TestNetwork& network, double budget) {
  const size_t router_count = network.topology.get_router_count();
  std::vector<double> weights(router_count);  // Routers, then paths.
  std::vector<ClosureArc> arcs;
  visit_paths(network, [&](const std::vector<Context>& path, double flow_count) {
    for (const Context& context : path)
      arcs.push_back({static_cast<uint32_t>(weights.size()), context.router});
    weights.push_back(flow_count);
  });
  const double total_flow_count = std::reduce(weights.begin(), weights.end());
  PlanEvaluation bound{.min_coverage = 1, .total_coverage = 1};
  while (true) {
    std::fill_n(weights.begin(), router_count, -budget / bound.min_coverage);
    double flow_count = 0;
    double capacity = 0;
    for (const uint32_t vertex : ClosureSolver().find_closure(weights, arcs)) {
      capacity += vertex < router_count ? budget : 0;
      flow_count += vertex < router_count ? 0 : weights[vertex];
    }
    if (capacity >= (bound.min_coverage - 1e-9) * flow_count) return bound;
    bound.min_coverage = capacity / flow_count;
    bound.total_coverage =
        std::min(bound.total_coverage, 1 - (flow_count - capacity) / total_flow_count);
  }
}

}  // namespace flowstitch::controller

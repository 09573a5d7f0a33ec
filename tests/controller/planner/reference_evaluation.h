// Evaluates an assignment by enumerating every path. It shares no code with the planner.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "common/base/hash_ranges.h"
#include "common/topology/routing.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {

// Calls visit(contexts, flow_count) for each path of each demand.
template <typename PathVisitor>
void visit_paths(const TestNetwork& network, const PathVisitor& visit) {
  const Routing routing(network.topology);
  std::vector<Context> path;
  const auto extend_path = [&](const auto& recurse, RouterId router, RouterId target,
                               double flow_count) -> void {
    path.push_back({path.empty() ? kNoRouter : path.back().router, router, kNoRouter});
    if (router == target) visit(path, flow_count);
    const std::span<const RouterId> next_hops = routing.get_next_hops(router, target);
    for (const RouterId next_hop : next_hops) {
      path.back().next = next_hop;
      recurse(recurse, next_hop, target, flow_count / static_cast<double>(next_hops.size()));
    }
    path.pop_back();
  };
  for (const Demand& demand : network.demands) {
    extend_path(extend_path, demand.source, demand.target, demand.flow_count);
  }
}

inline PlanEvaluation evaluate_by_enumeration(const TestNetwork& network,
                                              const RangeAssignment& assignment) {
  std::unordered_map<uint64_t, const HashRanges*> ranges;
  for (const ContextRanges& entry : assignment) ranges[entry.context.pack()] = &entry.ranges;
  PlanEvaluation result{.min_coverage = 1,
                        .router_loads = std::vector<double>(network.topology.get_router_count())};
  double total_flow_count = 0;
  visit_paths(network, [&](const std::vector<Context>& path, double flow_count) {
    HashRanges covered;
    double width_sum = 0;
    for (const Context& context : path) {
      const auto entry = ranges.find(context.pack());
      if (entry == ranges.end()) continue;
      covered = unite_ranges(covered, *entry->second);
      width_sum += compute_hash_share(*entry->second);
      result.router_loads[context.router] += flow_count * compute_hash_share(*entry->second);
    }
    result.has_overlap |= width_sum > compute_hash_share(covered);
    result.min_coverage = std::min(result.min_coverage, compute_hash_share(covered));
    result.total_coverage += flow_count * compute_hash_share(covered);
    total_flow_count += flow_count;
  });
  result.total_coverage /= total_flow_count;
  return result;
}

}  // namespace flowstitch::controller

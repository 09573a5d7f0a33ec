#include "controller/planner/union_coverage.h"

#include <algorithm>

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {
namespace {

// Sets, for each vertex, the slices that have no owner on some path from it to `target`.
void compute_uncovered_masks(const ContextGraph& graph, RouterId target,
                             std::span<const SliceMask> masks, SliceMasks& uncovered_masks) {
  uncovered_masks.assign(graph.get_vertex_count(), SliceMask());
  uncovered_masks[graph.get_egress_vertex(target)] = ~SliceMask();
  for (const ContextId id : graph.list_contexts_toward(target)) {
    const ContextArc arc = graph.get_arc(id);
    uncovered_masks[arc.tail] |= uncovered_masks[arc.head] & ~masks[id];
  }
}

// Both kinds of matrix are indexed by target * router_count + source.
std::vector<double> compute_uncovered_shares(const ContextGraph& graph,
                                             std::span<const HashRanges> ranges) {
  const size_t router_count = graph.get_router_count();
  std::vector<double> shares(router_count * router_count);
  const std::vector<RouterId>& targets = graph.get_endpoints().edge_routers;
  std::vector<SliceMasks> thread_masks(graph.get_threads().thread_count);
  for (const SliceGroup& group : SliceGroup::list_groups(ranges, graph.get_threads())) {
    const SliceMasks masks = group.compute_masks(ranges, graph.get_threads());
    run_pooled_tasks(targets.size(), graph.get_threads(), [&](size_t index, size_t thread) {
      compute_uncovered_masks(graph, targets[index], masks, thread_masks[thread]);
      for (const RouterId source : graph.get_endpoints().edge_routers) {
        shares[targets[index] * router_count + source] +=
            group.compute_share(thread_masks[thread][graph.get_ingress_vertex(source)]);
      }
    });
  }
  return shares;
}

std::vector<double> estimate_pair_flow_counts(const PlanningProblem& problem) {
  const size_t router_count = problem.graph.get_router_count();
  std::vector<double> flow_counts(router_count * router_count);
  for (const Demand& demand : problem.input.demands) {
    flow_counts[demand.target * router_count + demand.source] += demand.flow_count;
  }
  if (!problem.input.demands.empty()) return flow_counts;
  std::vector<double> ingress_counts(router_count);
  std::vector<double> egress_counts(router_count);
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    const Context& context = problem.graph.get_context(id);
    if (context.previous == kNoRouter) ingress_counts[context.router] += problem.flow_counts[id];
    if (context.next == kNoRouter) egress_counts[context.router] += problem.flow_counts[id];
  }
  for (size_t target = 0; target < router_count; ++target) {
    for (size_t source = 0; source < router_count; ++source) {
      flow_counts[target * router_count + source] =
          ingress_counts[source] * egress_counts[target] / problem.total_flow_count;
    }
  }
  return flow_counts;
}

}  // namespace

UnionCoverage compute_union_coverage(const PlanningProblem& problem,
                                     const RangesByContext& ranges) {
  const std::vector<double> uncovered_shares = compute_uncovered_shares(
      problem.graph, std::span(ranges).first(problem.graph.get_routed_count()));
  const double minimum = 1 - std::ranges::max(uncovered_shares);
  if (problem.total_flow_count == 0) return {minimum, minimum};
  const std::vector<double> flow_counts = estimate_pair_flow_counts(problem);
  double missing_flow_count = 0;
  for (size_t pair = 0; pair < flow_counts.size(); ++pair) {
    missing_flow_count += flow_counts[pair] * uncovered_shares[pair];
  }
  return {minimum, std::max(minimum, 1 - missing_flow_count / problem.total_flow_count)};
}

}  // namespace flowstitch::controller

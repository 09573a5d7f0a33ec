#include "controller/planner/router_cost.h"

namespace flowstitch::controller {
namespace {

// Headroom is sized for a link's traffic tripling until a new version has replaced the plan.
constexpr double kSurgeIncrease = 2;
constexpr double kReactionEpochShare = 0.3;
constexpr double kTransientNextEpochWeight = 0.3;

}  // namespace

RouterCost::RouterCost(const PlanInput& input, RouterId router, double concentration)
    : can_record_(input.routers[router].mode != RouterMode::kExcluded &&
                  input.routers[router].record_budget >= 1),
      budget_(std::max(input.routers[router].record_budget, 1.0)),
      inverse_budget_(1 / budget_),
      used_share_(input.routers[router].used_record_count / budget_),
      remaining_share_(input.remaining_epoch_share),
      gain_factor_(input.rerecorded_flow_share / budget_),
      surge_share_(concentration * kSurgeIncrease * kReactionEpochShare),
      open_surge_share_(concentration * kSurgeIncrease *
                        std::min(kReactionEpochShare, remaining_share_)),
      next_epoch_weight_(input.is_load_transient ? kTransientNextEpochWeight : 1) {}

std::vector<RouterCost> build_router_costs(const PlanningProblem& problem) {
  const ContextGraph& graph = problem.graph;
  std::vector<double> arriving_counts(graph.get_vertex_count());
  std::vector<double> leaving_counts(graph.get_vertex_count());
  std::vector<double> total_counts(graph.get_router_count());
  std::vector<double> largest_counts(graph.get_router_count());
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    const RouterId router = graph.get_router(id);
    const ContextArc arc = graph.get_arc(id);
    arriving_counts[arc.tail] += problem.flow_counts[id];
    leaving_counts[arc.head] += problem.flow_counts[id];
    total_counts[router] += problem.flow_counts[id];
    largest_counts[router] =
        std::max({largest_counts[router], arriving_counts[arc.tail], leaving_counts[arc.head]});
  }
  std::vector<RouterCost> costs;
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    costs.emplace_back(problem.input, router,
                       largest_counts[router] / std::max(total_counts[router], 1.0));
  }
  return costs;
}

}  // namespace flowstitch::controller

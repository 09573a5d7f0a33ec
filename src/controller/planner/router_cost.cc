#include "controller/planner/router_cost.h"

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// Headroom is sized for a link's traffic tripling until a new version has replaced the plan.
constexpr double kSurgeIncrease = 2;
constexpr double kReactionEpochShare = 0.3;
constexpr double kSteadyDuplicateCost = 0.2;

// By router, the largest share of its traffic that one link carries.
std::vector<double> compute_concentrations(const PlanningProblem& problem) {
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
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    largest_counts[router] /= std::max(total_counts[router], 1.0);
  }
  return largest_counts;
}

}  // namespace

RouterCost::RouterCost(const RouterCapacity& capacity, double concentration)
    : can_record_(capacity.mode != RouterMode::kExcluded && capacity.record_budget >= 1),
      budget_(std::max(capacity.record_budget, 1.0)),
      surge_factor_(1 + concentration * kSurgeIncrease * kReactionEpochShare) {}

RouterCost::RouterCost(const RouterCapacity& capacity, EpochCounts committed_counts,
                       double forecast_error)
    : RouterCost(capacity, 0) {
  forecast_error_ = forecast_error;
  committed_counts_ = committed_counts;
}

Forecast make_steady_forecast(const PlanInput& network) {
  Forecast forecast{.committed_counts = std::vector<EpochCounts>(network.routers.size()),
                    .extra_record_cost = kExtraRecordCost,
                    .worst_path_weight = kWorstPathWeight};
  for (const ContextLoad& load : network.loads)
    forecast.contexts.push_back({{load.flow_count, load.flow_count}});
  return forecast;
}

CostModel make_steady_cost_model(const PlanningProblem& problem) {
  CostModel model{.extra_record_cost = kSteadyDuplicateCost};
  for (const double flow_count : problem.flow_counts) model.contexts.push_back({{0, flow_count}});
  for (const double concentration : compute_concentrations(problem)) {
    model.routers.emplace_back(problem.input.routers[model.routers.size()], concentration);
  }
  return model;
}

CostModel make_forecast_cost_model(const PlanningProblem& problem, const Forecast& forecast) {
  CostModel model{.contexts = std::vector<ContextForecast>(problem.graph.get_context_count()),
                  .extra_record_cost = forecast.extra_record_cost};
  // A context without a load has had no flow, so it lacks none in any slice.
  if (!forecast.holdings.empty())
    model.holdings.resize(model.contexts.size(), {.held_mask = ~SliceMask()});
  visit_indexes(problem.graph.get_threads(), forecast.contexts.size(), [&](size_t index) {
    const ContextId id = problem.load_ids[index];
    if (id == kNoContext) return;
    model.contexts[id] = forecast.contexts[index];
    if (!forecast.holdings.empty()) model.holdings[id] = forecast.holdings[index];
  });
  for (size_t router = 0; router < problem.input.routers.size(); ++router) {
    model.routers.emplace_back(problem.input.routers[router], forecast.committed_counts[router],
                               forecast.relative_error);
  }
  return model;
}

}  // namespace flowstitch::controller

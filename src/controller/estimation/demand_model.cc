#include "controller/estimation/demand_model.h"

#include <numeric>

#include "controller/planner/objective.h"

namespace flowstitch::controller {
namespace {

constexpr int kFitIterationCount = 4;

void scale_to_totals(std::vector<Demand>& demands, RouterId Demand::*router,
                     const std::vector<double>& totals) {
  std::vector<double> factors(totals.size());
  for (const Demand& demand : demands) factors[demand.*router] += demand.flow_count;
  std::ranges::transform(totals, factors, factors.begin(),
                         [](double total, double sum) { return sum > 0 ? total / sum : 0; });
  for (Demand& demand : demands) demand.flow_count *= factors[demand.*router];
}

}  // namespace

std::vector<Demand> make_prior_demands(const ControllerConfig& config) {
  if (!config.demands.empty()) return config.demands;
  const size_t pair_count = config.edge_routers.size() * config.edge_routers.size();
  const double flow_count =
      kAssumedUtilization / static_cast<double>(pair_count) *
      std::accumulate(config.record_budgets.begin(), config.record_budgets.end(), 0.0);
  std::vector<Demand> demands;
  demands.reserve(pair_count);
  for (const RouterId source : config.edge_routers) {
    for (const RouterId target : config.edge_routers) {
      demands.push_back({source, target, flow_count});
    }
  }
  return demands;
}

std::vector<Demand> fit_demands(std::vector<Demand> prior, std::span<const ContextLoad> loads,
                                size_t router_count) {
  std::vector<double> sent(router_count);
  std::vector<double> received(router_count);
  for (const auto& [context, flow_count] : loads) {
    if (context.previous == kNoRouter) sent[context.router] += flow_count;
    if (context.next == kNoRouter) received[context.router] += flow_count;
  }
  for (int iteration = 0; iteration < kFitIterationCount; ++iteration) {
    scale_to_totals(prior, &Demand::target, received);
    scale_to_totals(prior, &Demand::source, sent);
  }
  return prior;
}

}  // namespace flowstitch::controller

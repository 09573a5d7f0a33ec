#include "testbed/oracle/offline_plan.h"

#include <map>

#include "common/base/deadline.h"
#include "controller/planner/objective.h"
#include "controller/planner/planner.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kPlanTimeLimitUs = 10 * kSecondUs;
constexpr int kMaxDeadlineCheckCount = 2000;  // Limits the search without reading a clock.

controller::PlanEvaluation plan_demands(const Topology& topology, std::span<const Demand> demands,
                                        std::span<const uint32_t> budgets,
                                        const controller::DeadlineCheck& is_expired) {
  controller::Planner planner;
  controller::PlanInput input{topology, controller::list_edge_routers(demands),
                              planner.compute_context_loads(topology, demands)};
  for (const double budget : budgets) input.routers.push_back({budget});
  return planner.solve(input, {}, is_expired).evaluation;
}

std::vector<Demand> count_true_demands(const GroundTruth& truth, size_t epoch_index) {
  const size_t router_count = truth.get_scenario().topology.get_router_count();
  std::vector<uint32_t> flow_counts(router_count * router_count);
  truth.get_traffic().visit_flows(epoch_index, [&](uint64_t flow_id) {
    const RouteSelector selector = truth.get_traffic().get_flow(flow_id).selector;
    ++flow_counts[selector.source * router_count + selector.target];
  });
  std::vector<Demand> demands = truth.get_scenario().demands;
  for (Demand& demand : demands) {
    demand.flow_count = flow_counts[demand.source * router_count + demand.target];
  }
  return demands;
}

}  // namespace

double estimate_needed_budget(const Topology& topology, std::span<const Demand> demands) {
  std::vector<double> ingress_counts(topology.get_router_count(), 1);
  for (const Demand& demand : demands) ingress_counts[demand.source] += demand.flow_count;
  const auto ingress_budget = static_cast<uint32_t>(std::ranges::max(ingress_counts));
  int check_count = 0;
  const controller::PlanEvaluation evaluation =
      plan_demands(topology, demands, std::vector(ingress_counts.size(), ingress_budget),
                   [&] { return ++check_count > kMaxDeadlineCheckCount; });
  const bool is_covered = evaluation.min_coverage >= controller::kFullCoverage;
  return ingress_budget * (is_covered ? evaluation.peak_utilization : 1);
}

double compute_offline_coverage(const GroundTruth& truth, size_t epoch_index) {
  const Scenario& scenario = truth.get_scenario();
  const std::vector<Demand> demands = count_true_demands(truth, epoch_index);
  const std::span<const RoutePeriod> periods = truth.get_routes().get_periods();
  std::map<std::vector<Link>, int64_t> durations_us;
  for (size_t index = 0; index < periods.size(); ++index) {
    const TimeSpan overlap =
        periods[index].get_span().intersect(scenario.get_epoch_span(epoch_index));
    if (overlap.get_length_us() <= 0) continue;
    durations_us[scenario.build_topology(index).links] += overlap.get_length_us();
  }
  double weighted_sum = 0;
  for (const auto& [links, duration_us] : durations_us) {
    const controller::PlanEvaluation evaluation =
        plan_demands({scenario.topology.router_names, links}, demands, scenario.record_budgets,
                     make_deadline_check(CLOCK_THREAD_CPUTIME_ID, kPlanTimeLimitUs));
    weighted_sum += evaluation.total_coverage * static_cast<double>(duration_us);
  }
  return weighted_sum / static_cast<double>(scenario.epoch_us);
}

}  // namespace flowstitch::testbed

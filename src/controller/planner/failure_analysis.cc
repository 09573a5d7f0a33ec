#include "controller/planner/failure_analysis.h"

#include <algorithm>
#include <cmath>

#include "common/base/parallel.h"

namespace flowstitch::controller {
namespace {

double sum_ingress_flows(std::span<const ContextLoad> loads) {
  double flow_count = 0;
  for (const ContextLoad& load : loads) {
    if (load.context.previous == kNoRouter) flow_count += load.flow_count;
  }
  return flow_count;
}

void analyze_link_failure(const PlanInput& intact, const RangeAssignment& assignment,
                          const PlannerOptions& options, const StageTimer& start_stage,
                          LinkFailure& failure) {
  ControlInput input{intact, {}, assignment, assignment};
  for (Link& link : input.network.topology.links) {
    link.is_up &= std::minmax(link.source, link.target) !=
                  std::minmax(failure.link.source, failure.link.target);
  }
  // The failures already use all threads.
  OnlinePlanner planner({options.min_coverage_cap, options.allow_overlap}, intact.routers.size(),
                        intact.edge_routers, intact.demands);
  planner.set_topology(input.network.topology);
  input.network.loads = planner.list_model_loads();
  input.forecast = make_steady_forecast(input.network);

  failure.before_repair = failure.after_repair = planner.assess_current_plan(input).evaluation;
  const bool is_valid = !failure.before_repair.has_overlap || options.allow_overlap;
  if (!is_valid || failure.before_repair.total_coverage < kFullCoverage) {
    const PlanEvaluation repaired =
        planner.improve_plan(input, start_stage).plan.assessment.evaluation;
    if (!is_valid || repaired.total_coverage > failure.before_repair.total_coverage)
      failure.after_repair = repaired;
  }

  const double intact_count = sum_ingress_flows(intact.loads);
  failure.unroutable_flow_count =
      std::max(0.0, count_unroutable_flows(input.network) - count_unroutable_flows(intact));
  for (PlanEvaluation* evaluation : {&failure.before_repair, &failure.after_repair}) {
    evaluation->total_coverage *= 1 - failure.unroutable_flow_count / std::max(intact_count, 1.0);
    evaluation->router_loads = std::vector<double>();
  }
}

}  // namespace

double count_unroutable_flows(const PlanInput& input) {
  double flow_count = 0;
  for (const Demand& demand : input.demands) flow_count += demand.flow_count;
  return std::round(flow_count - sum_ingress_flows(input.loads));
}

std::vector<LinkFailure> analyze_link_failures(const PlanInput& input,
                                               const RangeAssignment& assignment,
                                               const PlannerOptions& options,
                                               const StageTimer& start_stage) {
  std::vector<LinkFailure> failures;
  for (const Link& link : input.topology.links) {
    const Link* reverse = input.topology.find_link(link.target, link.source);
    if (link.is_up && (link.source < link.target || reverse == nullptr || !reverse->is_up))
      failures.push_back({link});
  }
  run_tasks(failures.size(), {static_cast<size_t>(options.thread_count)},
            [&](size_t index, size_t /*thread_index*/) {
              analyze_link_failure(input, assignment, options, start_stage, failures[index]);
            });
  std::ranges::stable_sort(failures, {}, [](const LinkFailure& failure) {
    return std::pair(failure.after_repair.total_coverage, -failure.after_repair.peak_utilization);
  });
  return failures;
}

}  // namespace flowstitch::controller

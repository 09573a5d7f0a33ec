// Times a cold plan and re-solves after surges and link failures. As in a controller, a re-solve
// starts from the loads of the contexts, and one planner serves all events.
// Usage: planning_bench [ROUTER_COUNT | TOPOLOGY_FILE DEMANDS_FILE]
#include <sys/resource.h>

#include <cstdio>

#include "common/base/deadline.h"
#include "common/base/error.h"
#include "common/base/time.h"
#include "common/formats/network_files.h"
#include "controller/planner/online_planner.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

constexpr double kBudget = 150'000;
constexpr size_t kEventCount = 100;
constexpr size_t kCheckInterval = 25;
constexpr double kSurgeFactor = 3;
constexpr int64_t kTimeLimitUs = 10 * kSecondUs;

TestNetwork load_network(const std::vector<std::string>& arguments) {
  if (arguments.size() == 2) {
    const Topology topology = read_topology(arguments[0]);
    return {topology, read_demands(arguments[1], topology)};
  }
  return make_benchmark_network(arguments.empty() ? 400 : std::stoul(arguments[0]));
}

double get_elapsed_ms(int64_t start_us) {
  return 1000 * convert_to_seconds(read_clock_us(CLOCK_MONOTONIC) - start_us);
}

void check_plan(const TestNetwork& network, const RangeAssignment& assignment,
                const PlanEvaluation& evaluation) {
  const PlanEvaluation reference = evaluate_by_enumeration(network, assignment);
  if (reference.has_overlap || evaluation.min_coverage > reference.min_coverage + 1e-6) {
    throw Error("the plan has overlapping ranges or overstates its coverage");
  }
}

// The new plan takes effect in the middle of an epoch.
AssessedPlan replan_network(OnlinePlanner& planner, const TestNetwork& network,
                            std::vector<ContextLoad> loads, const Plan& current) {
  const size_t router_count = network.topology.get_router_count();
  ControlInput input{{network.topology, list_edge_routers(network.demands)},
                     {},
                     current.assignment,
                     current.assignment};
  planner.set_topology(network.topology);
  input.network.loads = std::move(loads);
  input.forecast.extra_record_cost = kExtraRecordCost;
  input.forecast.worst_path_weight = 1;
  input.network.routers.assign(router_count, {kBudget});
  for (const auto& [context, count] : input.network.loads) {
    input.forecast.contexts.push_back({{0.5 * count, count}, {0.3 * count, 0}});
  }
  for (const double load : current.evaluation.router_loads)
    input.forecast.committed_counts.push_back({load / 2, 0});
  return planner
      .improve_plan(input, [] { return make_deadline_check(CLOCK_MONOTONIC, kSecondUs / 2); })
      .plan;
}

// Prints statistics of the re-solves after `apply_event`, and returns the 99th percentile.
template <typename Event>
double time_events(const char* name, const TestNetwork& base, const Plan& current,
                   const Event& apply_event) {
  std::vector<double> durations;
  double max_moved_share = 0;
  OnlinePlanner planner({}, base.topology.get_router_count(), list_edge_routers(base.demands),
                        base.demands);
  planner.set_topology(base.topology);
  for (size_t event = 0; event < kEventCount; ++event) {
    TestNetwork network = base;
    apply_event(network);
    std::vector<ContextLoad> loads =
        Planner().compute_context_loads(network.topology, network.demands);
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    const AssessedPlan plan = replan_network(planner, network, std::move(loads), current);
    durations.push_back(get_elapsed_ms(start_us));
    max_moved_share = std::max(max_moved_share, plan.assessment.moved_share);
    if (event % kCheckInterval == 0)
      check_plan(network, plan.assignment, plan.assessment.evaluation);
  }
  std::ranges::sort(durations);
  const double percentile = durations[kEventCount * 99 / 100 - 1];
  printf("%s: median %.1f ms, p99 %.1f ms, max %.1f ms, max moved share %.4f\n", name,
         durations[kEventCount / 2], percentile, durations.back(), max_moved_share);
  return percentile;
}

void run_benchmark(const TestNetwork& base) {
  Planner planner;
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  const Plan cold = planner.solve(make_plan_input(planner, base, kBudget),
                                  make_deadline_check(CLOCK_MONOTONIC, kTimeLimitUs / 2),
                                  make_deadline_check(CLOCK_MONOTONIC, kTimeLimitUs));
  const double cold_milliseconds = get_elapsed_ms(start_us);
  check_plan(base, cold.assignment, cold.evaluation);
  printf("%zu routers, cold plan: %.1f ms, coverage %.4f / %.4f, peak utilization %.3f\n",
         base.topology.get_router_count(), cold_milliseconds, cold.evaluation.min_coverage,
         cold.evaluation.total_coverage, cold.evaluation.peak_utilization);
  std::mt19937 random(2);
  std::vector<double> ingress_counts(base.topology.get_router_count());
  for (const Demand& demand : base.demands) ingress_counts[demand.source] += demand.flow_count;
  std::discrete_distribution<RouterId> sources(ingress_counts.begin(), ingress_counts.end());
  time_events("surge", base, cold, [&](TestNetwork& network) {
    const RouterId source = sources(random);
    for (Demand& demand : network.demands) {
      if (demand.source == source) demand.flow_count *= kSurgeFactor;
    }
  });
  const double percentile = time_events("link failure", base, cold, [&](TestNetwork& network) {
    const Link link = network.topology.links[random() % network.topology.links.size()];
    connect_routers(network.topology, link.source, link.target, link.weight, false);
  });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  printf("peak memory: %ld MiB\n", usage.ru_maxrss / 1024);
  printf("%.1f ms at p99 to re-solve after a link failure\n", percentile);
}

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  flowstitch::controller::run_benchmark(
      flowstitch::controller::load_network({arguments + 1, arguments + argument_count}));
}

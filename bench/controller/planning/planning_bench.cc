// Times a cold plan and re-solves after surges and link failures. A re-solve includes routing the
// demands. Usage: planning_bench [ROUTER_COUNT | TOPOLOGY_FILE DEMANDS_FILE]
#include <sys/resource.h>

#include <cstdio>

#include "common/base/error.h"
#include "common/base/time.h"
#include "common/formats/network_files.h"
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

void check_plan(const TestNetwork& network, const Plan& plan) {
  const PlanEvaluation reference = evaluate_by_enumeration(network, plan.assignment);
  if (reference.has_overlap ||
      std::abs(reference.min_coverage - plan.evaluation.min_coverage) > 1e-6 ||
      std::abs(reference.total_coverage - plan.evaluation.total_coverage) > 1e-6) {
    throw Error("the plan has overlapping ranges or misstates its coverage");
  }
}

struct TimedPlan {
  Plan plan;
  double milliseconds = 0;
};

// With a `current` plan, the new one takes effect in the middle of an epoch.
TimedPlan time_solve(Planner& planner, const TestNetwork& network, const Plan& current) {
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  const auto get_elapsed_us = [&] { return read_clock_us(CLOCK_MONOTONIC) - start_us; };
  PlanInput input = make_plan_input(planner, network, kBudget);
  if (!current.assignment.empty()) {
    input.remaining_epoch_share = 0.5;
    input.rerecorded_flow_share = 0.3;
    input.is_load_transient = true;
    for (size_t router = 0; router < input.routers.size(); ++router) {
      input.routers[router].used_record_count = current.evaluation.router_loads[router] / 2;
    }
  }
  Plan plan =
      planner.solve(input, current.assignment, [&] { return get_elapsed_us() > kTimeLimitUs; });
  return {std::move(plan), 1000 * convert_to_seconds(get_elapsed_us())};
}

// Prints statistics of the re-solves after `apply_event`, and returns the 99th percentile.
template <typename Event>
double time_events(const char* name, Planner& planner, const TestNetwork& base, const Plan& current,
                   const Event& apply_event) {
  std::vector<double> durations;
  double max_moved_share = 0;
  for (size_t event = 0; event < kEventCount; ++event) {
    TestNetwork network = base;
    apply_event(network);
    const TimedPlan result = time_solve(planner, network, current);
    durations.push_back(result.milliseconds);
    max_moved_share = std::max(max_moved_share, result.plan.moved_share);
    if (event % kCheckInterval == 0) check_plan(network, result.plan);
  }
  std::ranges::sort(durations);
  const double percentile = durations[kEventCount * 99 / 100 - 1];
  printf("%s: median %.1f ms, p99 %.1f ms, max %.1f ms, max moved share %.4f\n", name,
         durations[kEventCount / 2], percentile, durations.back(), max_moved_share);
  return percentile;
}

void run_benchmark(const TestNetwork& base) {
  Planner planner;
  const auto [cold, cold_milliseconds] = time_solve(planner, base, {});
  check_plan(base, cold);
  printf("%zu routers, cold plan: %.1f ms, coverage %.4f / %.4f, peak utilization %.3f\n",
         base.topology.get_router_count(), cold_milliseconds, cold.evaluation.min_coverage,
         cold.evaluation.total_coverage, cold.evaluation.peak_utilization);
  std::mt19937 random(2);
  std::vector<double> ingress_counts(base.topology.get_router_count());
  for (const Demand& demand : base.demands) ingress_counts[demand.source] += demand.flow_count;
  std::discrete_distribution<RouterId> sources(ingress_counts.begin(), ingress_counts.end());
  time_events("surge", planner, base, cold, [&](TestNetwork& network) {
    const RouterId source = sources(random);
    for (Demand& demand : network.demands) {
      if (demand.source == source) demand.flow_count *= kSurgeFactor;
    }
  });
  const double percentile =
      time_events("link failure", planner, base, cold, [&](TestNetwork& network) {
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

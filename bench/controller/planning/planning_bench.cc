// Times a cold plan, and the online planner's calls after surges and link failures, on 8 threads.
// As in a controller, one planner serves all events.
// Usage: planning_bench [ROUTER_COUNT | TOPOLOGY_FILE DEMANDS_FILE]
#include <sys/resource.h>

#include <cstdio>
#include <map>

#include "common/base/deadline.h"
#include "common/base/error.h"
#include "common/base/time.h"
#include "common/formats/network_files.h"
#include "controller/planner/online_planner.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

constexpr double kBudget = 150'000;
constexpr size_t kEventCount = 10;
constexpr double kSurgeFactor = 3;
constexpr int64_t kTimeLimitUs = 5 * kSecondUs;
constexpr int64_t kStageUs = kSecondUs / 8;
constexpr PlannerOptions kOptions{.thread_count = 8};

TestNetwork load_network(const std::vector<std::string>& arguments) {
  if (arguments.size() == 2) {
    const Topology topology = read_topology(arguments[0]);
    return {topology, read_demands(arguments[1], topology)};
  }
  return make_benchmark_network(arguments.empty() ? 400 : std::stoul(arguments[0]));
}

class CallTimer {
 public:
  template <typename Function>
  void time_call(const std::string& name, const Function& call) {
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    const int64_t cpu_start_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
    call();
    durations_[name].wall_us.push_back(read_clock_us(CLOCK_MONOTONIC) - start_us);
    durations_[name].cpu_us += read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - cpu_start_us;
  }

  void print_durations() {
    for (auto& [name, calls] : durations_) {
      std::ranges::sort(calls.wall_us);
      printf("%-24s median %5ld ms, max %5ld ms, mean CPU time %5ld ms\n", name.c_str(),
             calls.wall_us[calls.wall_us.size() / 2] / 1000, calls.wall_us.back() / 1000,
             calls.cpu_us / std::ssize(calls.wall_us) / 1000);
    }
  }

 private:
  struct Calls {
    std::vector<int64_t> wall_us;
    int64_t cpu_us = 0;
  };

  std::map<std::string, Calls> durations_;
};

// The new plan takes effect in the middle of an epoch.
ControlInput make_control_input(Planner& offline, const TestNetwork& network, const Plan& current) {
  ControlInput input{
      make_plan_input(offline, network, kBudget),
      {.relative_error = 0.02, .extra_record_cost = kExtraRecordCost, .worst_path_weight = 0.2},
      current.assignment,
      current.assignment};
  for (const auto& [context, count] : input.network.loads) {
    input.forecast.contexts.push_back({{0.5 * count, count}, {0.1 * count, 0}});
  }
  for (const double load : current.evaluation.router_loads) {
    input.forecast.committed_counts.push_back({load / 2, 0});
  }
  return input;
}

// Only with `checks_paths` is the result compared with an enumeration of all paths.
void print_repair(const char* name, const TestNetwork& network, const PlanImprovement& repair,
                  bool checks_paths) {
  const auto& [assignment, after] = repair.plan;
  if (checks_paths && evaluate_by_enumeration(network, assignment).has_overlap) {
    throw Error("the plan after a {} has overlapping ranges", name);
  }
  printf("%s: coverage %.4f / %.4f becomes %.4f / %.4f, moved share %.4f\n", name,
         repair.current.evaluation.min_coverage, repair.current.evaluation.total_coverage,
         after.evaluation.min_coverage, after.evaluation.total_coverage, after.moved_share);
}

void time_events(const TestNetwork& base, Planner& offline, const Plan& current) {
  const size_t router_count = base.topology.get_router_count();
  OnlinePlanner planner(kOptions, router_count, list_edge_routers(base.demands), base.demands);
  std::mt19937 random(2);
  std::vector<double> ingress_counts(router_count);
  for (const Demand& demand : base.demands) ingress_counts[demand.source] += demand.flow_count;
  std::discrete_distribution<RouterId> sources(ingress_counts.begin(), ingress_counts.end());
  CallTimer timer;
  PlanImprovement repair;
  for (size_t event = 0; event < kEventCount; ++event) {
    const bool checks_paths = event == 0 && router_count <= 400;
    TestNetwork network = base;
    const RouterId source = sources(random);
    for (Demand& demand : network.demands) {
      if (demand.source == source) demand.flow_count *= kSurgeFactor;
    }
    planner.set_topology(base.topology);
    planner.prepare_search({});
    const ControlInput surge = make_control_input(offline, network, current);
    timer.time_call("surge: fit", [&] { planner.fit_traffic(surge.network.loads); });
    planner.assess_current_plan(surge);
    timer.time_call("surge: assess", [&] { planner.assess_current_plan(surge); });
    timer.time_call("surge: improve", [&] {
      repair = planner.improve_plan(surge,
                                    [] { return make_deadline_check(CLOCK_MONOTONIC, kStageUs); });
    });
    print_repair("surge", network, repair, checks_paths);

    network = fail_link(base, random() % base.topology.links.size());
    const ControlInput failure = make_control_input(offline, network, current);
    planner.fit_traffic(make_plan_input(offline, base, kBudget).loads);
    timer.time_call("link: all calls", [&] {
      timer.time_call("link: routes", [&] { planner.set_topology(network.topology); });
      timer.time_call("link: assess", [&] { planner.assess_current_plan(failure); });
      timer.time_call("link: repair", [&] { repair.plan = planner.remove_overlaps(failure); });
    });
    print_repair("link failure", network, repair, checks_paths);
  }
  timer.print_durations();
}

void run_benchmark(const TestNetwork& base) {
  Planner planner(kOptions);
  const PlanInput input = make_plan_input(planner, base, kBudget);
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  const Plan cold = planner.solve(input, make_share_timer(CLOCK_MONOTONIC, kTimeLimitUs));
  printf("%zu routers, cold plan: %.2f s, coverage %.4f / %.4f, peak utilization %.3f\n",
         base.topology.get_router_count(),
         convert_to_seconds(read_clock_us(CLOCK_MONOTONIC) - start_us),
         cold.evaluation.min_coverage, cold.evaluation.total_coverage,
         cold.evaluation.peak_utilization);
  time_events(base, planner, cold);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  printf("peak memory: %ld MiB\n", usage.ru_maxrss / 1024);
}

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  flowstitch::controller::run_benchmark(
      flowstitch::controller::load_network({arguments + 1, arguments + argument_count}));
}

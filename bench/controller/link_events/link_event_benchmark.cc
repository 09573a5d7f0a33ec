// Times the planning thread of a leader for each link event of a scenario, under the plan for its
// demands. The routers report exactly those loads.
//
// Usage: link_event_benchmark SCENARIO [EVENT_COUNT]
#include <fmt/core.h>

#include <map>

#include "common/base/deadline.h"
#include "common/base/heap.h"
#include "common/protocol/object.h"
#include "controller/node/replanner.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kDefaultEventCount = 40;
constexpr int64_t kDeliveryUs = 8 * kSecondUs;
constexpr size_t kActiveVersionCount = 5;

class EventBenchmark {
 public:
  explicit EventBenchmark(const testbed::Scenario& scenario)
      : scenario_(scenario),
        config_{.timing = scenario.get_timing(),
                .topology = scenario.topology,
                .record_budgets = scenario.record_budgets,
                .edge_routers = list_edge_routers(scenario.demands),
                .demands = scenario.demands,
                .planner = {.thread_count = 8}},
        replanner_(config_, std::bind_front(make_deadline_check, CLOCK_MONOTONIC)) {
    request_.term = 1;
    request_.delivery_us = kDeliveryUs;
    request_.modes.assign(config_.get_router_count(), RouterMode::kActive);
    request_.may_keep_ranges = true;
  }

  // Each event has an epoch's first seconds, in which no plan for the boundary is due.
  void run_events(size_t event_count) {
    run_request("first version", std::make_shared<Routes>(Routes{scenario_.topology}));
    run_request("first request of a term", routes_);
    for (size_t count = 1; count <= std::min(event_count, scenario_.link_changes.size()); ++count) {
      run_request("link event", std::make_shared<Routes>(Routes{scenario_.build_topology(count)}));
      run_request("no event", routes_);
    }
    for (auto& [kind, durations_us] : durations_us_) {
      std::ranges::sort(durations_us);
      fmt::print("{}: {} requests, {} ms median, {} ms worst, {} ms of CPU each\n", kind,
                 durations_us.size(), durations_us[durations_us.size() / 2] / kMillisecondUs,
                 durations_us.back() / kMillisecondUs,
                 cpu_times_us_[kind] / std::ssize(durations_us) / kMillisecondUs);
    }
  }

 private:
  void run_request(std::string kind, const RoutesPointer& routes) {
    request_.needs_version = routes != routes_;
    routes_ = routes;
    request_.now_us += 100 * kMillisecondUs;
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    const int64_t start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
    replanner_.add_observations(request_.now_us, routes, {});
    PlanResult result = replanner_.update_plan(request_);
    const auto add_times = [&](const std::string& name) {
      durations_us_[name].push_back(read_clock_us(CLOCK_MONOTONIC) - start_us);
      cpu_times_us_[name] += read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us;
    };
    if (request_.current && request_.needs_version) add_times("all link events");
    add_times(kind + (result.move_cause ? ", ranges move" : ""));
    if (!result.tables) return;
    pb::StoredVersion stored;
    stored.mutable_info()->set_keeps_ranges(!result.move_cause);
    stored.mutable_info()->set_min_coverage(result.evaluation.min_coverage);
    stored.mutable_info()->set_total_coverage(result.evaluation.total_coverage);
    request_.current = encode_version(stored, std::move(*result.tables));
    if (request_.versions.size() == kActiveVersionCount)
      request_.versions.erase(request_.versions.begin());
    request_.versions.push_back(request_.current);
  }

  const testbed::Scenario& scenario_;
  ControllerConfig config_;
  Replanner replanner_;
  RoutesPointer routes_;
  PlanRequest request_{.now_us = config_.timing.get_start_us(kFirstTimedEpoch)};
  std::map<std::string, std::vector<int64_t>> durations_us_;
  std::map<std::string, int64_t> cpu_times_us_;
};

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  using namespace flowstitch;
  if (argument_count < 2 || argument_count > 3) {
    fmt::print(stderr, "usage: link_event_benchmark SCENARIO [EVENT_COUNT]\n");
    return 2;
  }
  retain_freed_memory();
  try {
    const auto scenario = testbed::load_scenario(arguments[1]);
    controller::EventBenchmark(scenario).run_events(
        argument_count == 3 ? std::stoul(arguments[2]) : controller::kDefaultEventCount);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

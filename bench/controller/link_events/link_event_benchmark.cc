// Times the planning thread of a leader that starts without demands, for each second of a scenario.
// Every third second has one of its link events. The routers report exactly the scenario's loads.
//
// Usage: link_event_benchmark SCENARIO [SECOND_COUNT]
#include <fmt/core.h>

#include <map>

#include "common/base/deadline.h"
#include "common/base/heap.h"
#include "common/protocol/held_slices.h"
#include "common/protocol/object.h"
#include "controller/node/replanner.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kDefaultSecondCount = 120;
constexpr size_t kSecondsPerEvent = 3;
constexpr int64_t kDeliveryUs = 8 * kSecondUs;
constexpr size_t kActiveVersionCount = 5;

struct FlowCounts {
  double total = 0;
  double before_epoch = 0;
};

class EventBenchmark {
 public:
  explicit EventBenchmark(const testbed::Scenario& scenario)
      : scenario_(scenario),
        config_{.timing = scenario.get_timing(),
                .topology = scenario.topology,
                .record_budgets = scenario.record_budgets,
                .edge_routers = list_edge_routers(scenario.demands),
                .planner = {.thread_count = 8}},
        replanner_(config_,
                   [this](int64_t duration_us) {
                     ++stage_count_;
                     return make_deadline_check(CLOCK_MONOTONIC, duration_us);
                   }),
        solver_(config_.planner) {
    request_.term = 1;
    request_.delivery_us = kDeliveryUs;
    request_.modes.assign(config_.get_router_count(), RouterMode::kActive);
    request_.may_keep_ranges = true;
  }

  void run_events(size_t second_count) {
    run_request(std::make_shared<Routes>(Routes{scenario_.topology}), {});
    request_.now_us += config_.timing.epoch_us;
    loads_ = solver_.compute_context_loads(scenario_.topology, scenario_.demands);
    for (size_t second = 1; second <= second_count; ++second) {
      request_.now_us += kSecondUs;
      run_request(routes_, make_samples());
      const size_t count = second / kSecondsPerEvent;
      if (second % kSecondsPerEvent != 0 || count > scenario_.link_changes.size()) continue;
      Routes routes{scenario_.build_topology(count)};
      routes.update.set_event_count(count);
      loads_ = solver_.compute_context_loads(routes.topology, scenario_.demands);
      run_request(std::make_shared<Routes>(std::move(routes)), {});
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
  // Every table holds all slices as standby entries.
  std::vector<LoadSample> make_samples() {
    const int64_t epoch_us = config_.timing.epoch_us;
    for (const auto& [context, flow_count] : loads_) {
      flow_counts_[{context.router, pack_hops(context.previous, context.next)}].total +=
          flow_count / convert_to_seconds(epoch_us);
    }
    std::vector<LoadSample> samples(config_.get_router_count());
    for (RouterId router = 0; router < samples.size(); ++router) {
      samples[router] = {router, 1};
      samples[router].load.set_time_us(request_.now_us);
      samples[router].load.set_record_budget(config_.record_budgets[router]);
      samples[router].load.set_retained_share(1);
    }
    for (auto& [key, counts] : flow_counts_) {
      if (request_.now_us % epoch_us == 0) counts.before_epoch = counts.total;
      pb::RouterLoad& load = samples[key.first].load;
      load.add_hops(key.second);
      load.add_flow_counts(std::llround(counts.total));
      load.add_new_flow_counts(std::llround(counts.total));
      load.add_open_flow_counts(std::llround(counts.total - counts.before_epoch));
      load.mutable_held_slices()->append(sizeof(HeldSlices), '\xFF');
      load.add_unheld_time_shares(0);
    }
    return samples;
  }

  static std::string describe_request(const PlanRequest& request, const PlanResult& result,
                                      bool has_searched) {
    if (!request.current) return "first version";
    std::string kind = request.needs_version ? "link event" : "no event";
    if (has_searched) kind += result.is_for_boundary ? ", decision" : ", search";
    return kind + (result.move_cause ? ", ranges move" : "");
  }

  void run_request(const RoutesPointer& routes, std::span<const LoadSample> samples) {
    request_.needs_version = routes != routes_;
    routes_ = routes;
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    const int64_t start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
    const auto add_times = [&](const std::string& name) {
      durations_us_[name].push_back(read_clock_us(CLOCK_MONOTONIC) - start_us);
      cpu_times_us_[name] += read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us;
    };
    stage_count_ = 0;
    replanner_.add_observations(request_.now_us, routes, samples);
    PlanResult result = replanner_.update_plan(request_);
    if (request_.current && request_.needs_version) add_times("all link events");
    add_times(describe_request(request_, result, stage_count_ > 0));
    if (result.solve) {
      const SolveRequest& solve = *result.solve;
      const SolveTimer timer = [&](double share) {
        return make_deadline_check(CLOCK_MONOTONIC,
                                   std::llround(share * static_cast<double>(solve.duration_us)));
      };
      request_.target = std::make_shared<RangeAssignment>(
          solver_.solve(solve.network, timer, solve.start).assignment);
    }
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
  Planner solver_;
  size_t stage_count_ = 0;  // Of the searches of the present request.
  std::vector<ContextLoad> loads_;
  std::map<std::pair<RouterId, uint32_t>, FlowCounts> flow_counts_;  // By router and hops.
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
    fmt::print(stderr, "usage: link_event_benchmark SCENARIO [SECOND_COUNT]\n");
    return 2;
  }
  retain_freed_memory();
  try {
    const auto scenario = testbed::load_scenario(arguments[1]);
    controller::EventBenchmark(scenario).run_events(
        argument_count == 3 ? std::stoul(arguments[2]) : controller::kDefaultSecondCount);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

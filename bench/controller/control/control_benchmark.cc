// Runs a production controller and the routers' tables in simulated time, on the flows, forwarding,
// link events and surges of a scenario. Node faults are ignored. Prints one CSV row per epoch.
//
// Usage: control_benchmark SCENARIO [boundary] [demands] [overlap] [cap-0] [no-standby] [parallel]
// [offline]
//
// `offline` prints the missing share of the offline plan instead, which is the reference for
// regret. `parallel` gives the planner 8 threads. Standard error gets the log and the delays.
#include <fmt/core.h>

#include <map>
#include <set>
#include <string>

#include "bench/controller/control/flow_network.h"
#include "common/base/deadline.h"
#include "common/base/error.h"

namespace flowstitch::controller {
namespace {

constexpr int kOfflineSamplesPerEpoch = 3;
constexpr int64_t kOfflineTimeLimitUs = 10 * kSecondUs;

std::vector<Demand> count_epoch_demands(const testbed::Scenario& scenario, size_t epoch_index) {
  const testbed::FlowModel model(scenario);
  const size_t router_count = scenario.topology.get_router_count();
  std::vector<double> flow_counts(router_count * router_count);
  visit_epoch_flows(model, epoch_index, [&](const auto& cohort, uint64_t flow_id) {
    const testbed::RouteSelector selector = model.select_route(cohort, flow_id);
    ++flow_counts[selector.source * router_count + selector.target];
  });
  std::vector<Demand> demands = scenario.demands;
  for (Demand& demand : demands) {
    demand.flow_count = flow_counts[demand.source * router_count + demand.target];
  }
  return demands;
}

PlannerOptions parse_options(const std::set<std::string>& flags) {
  return {.min_coverage_cap = flags.contains("cap-0") ? 0.0 : 1.0,
          .allow_overlap = flags.contains("overlap"),
          .thread_count = flags.contains("parallel") ? 8 : 1};
}

// Averages over the routes at a few evenly spaced times of each epoch.
void print_offline_results(const testbed::Scenario& scenario, const std::set<std::string>& flags) {
  fmt::print("offline_missing_share,offline_min_coverage\n");
  for (size_t epoch_index = 0; epoch_index < scenario.epoch_count; ++epoch_index) {
    std::map<std::vector<Link>, int> sample_counts;
    for (int sample = 0; sample < kOfflineSamplesPerEpoch; ++sample) {
      const int64_t time_us = scenario.get_epoch_span(epoch_index).begin_us +
                              scenario.epoch_us * (2 * sample + 1) / 2 / kOfflineSamplesPerEpoch;
      const auto next_change = std::ranges::upper_bound(scenario.link_changes, time_us, {},
                                                        &testbed::Scenario::LinkChange::time_us);
      ++sample_counts[scenario.build_topology(next_change - scenario.link_changes.begin()).links];
    }
    const std::vector<Demand> demands = count_epoch_demands(scenario, epoch_index);
    double missing_share = 0;
    double min_coverage = 1;
    for (const auto& [links, sample_count] : sample_counts) {
      Planner planner(parse_options(flags));
      PlanInput input{{scenario.topology.router_names, links}, list_edge_routers(demands)};
      input.loads = planner.compute_context_loads(input.topology, demands);
      for (const double budget : scenario.record_budgets) input.routers.push_back({budget});
      const Plan plan = planner.solve(
          input, SolveTimer([](double share) {
            return make_deadline_check(CLOCK_MONOTONIC, std::llround(share * kOfflineTimeLimitUs));
          }));
      min_coverage = std::min(min_coverage, plan.evaluation.min_coverage);
      missing_share +=
          (1 - plan.evaluation.total_coverage) * sample_count / kOfflineSamplesPerEpoch;
    }
    fmt::print("{:.6f},{:.4f}\n", missing_share, min_coverage);
  }
}

// From each link event's arrival at the leader to the first version that answers it being sent.
void print_link_event_delays(const testbed::Scenario& scenario,
                             std::span<const pb::VersionInfo> versions) {
  const int64_t start_us = ModelCluster::get_traffic_start_us(scenario.get_timing());
  std::vector<int64_t> delays_us;
  for (const pb::VersionInfo& version : versions) {
    while (version.send_us() != 0 && delays_us.size() < version.link_event_count()) {
      delays_us.push_back(version.send_us() - start_us -
                          scenario.get_detection_time_us(delays_us.size()));
    }
  }
  if (delays_us.empty()) return;
  std::ranges::sort(delays_us);
  fmt::print(stderr, "{} link events: {:.2f} s median, {:.2f} s worst\n", delays_us.size(),
             convert_to_seconds(delays_us[delays_us.size() / 2]),
             convert_to_seconds(delays_us.back()));
}

void print_control_results(const testbed::Scenario& scenario, const std::set<std::string>& flags) {
  ControllerConfig config{.timing = scenario.get_timing(),
                          .topology = scenario.topology,
                          .record_budgets = scenario.record_budgets,
                          .edge_routers = list_edge_routers(scenario.demands),
                          .planner = parse_options(flags),
                          .cuts_over_at_epoch_boundaries = flags.contains("boundary"),
                          .uses_standby = !flags.contains("no-standby")};
  if (get_report_interval_us(config.timing) % kMillisecondUs != 0) {
    throw InputError(
        "the model needs a report interval of whole milliseconds, not {} us; change epoch_seconds",
        get_report_interval_us(config.timing));
  }
  if (flags.contains("demands")) config.demands = scenario.demands;
  FlowNetwork network(scenario, ModelCluster::get_traffic_start_us(config.timing));
  ModelCluster cluster(config, {},
                       {.seed = scenario.seed,
                        .controller_count = 1,
                        .min_delivery_us = scenario.assignment_delay.min_us,
                        .max_delivery_us = scenario.assignment_delay.max_us,
                        .uses_real_time = true,
                        .load_source = &network});
  fmt::print(
      "missing_share,extra_record_share,ingress_only_missing_share,version,planned_min_coverage,"
      "free_slot_share,duplicate_slot_share,min_steady_coverage,unclaimed_share,evicted_share,"
      "missing_byte_share,unclaimed_byte_share,evicted_byte_share\n");
  size_t change_count = 0;
  for (int64_t time_us = 0; time_us < scenario.get_duration_us();) {
    while (change_count < scenario.link_changes.size() &&
           scenario.get_detection_time_us(change_count) <= time_us) {
      cluster.set_topology(scenario.build_topology(++change_count));
    }
    time_us += cluster.run_step();
    if (time_us % scenario.epoch_us != 0) continue;
    const EpochResult& result = network.get_results().at(time_us / scenario.epoch_us - 1);
    const pb::VersionInfo newest = *cluster.get_status().versions().rbegin();
    fmt::print("{:.6f},{:.4f},{:.6f},{},{:.4f},{:.6f},{:.6f},{:.4f},", result.missing_flows.total,
               result.extra_record_share, result.ingress_only_missing_share, newest.version(),
               newest.min_coverage(), result.free_slot_share, result.duplicate_slot_share,
               result.min_steady_coverage);
    fmt::print("{:.6f},{:.6f},{:.6f},{:.6f},{:.6f}\n", result.missing_flows.unclaimed,
               result.missing_flows.evicted, result.missing_bytes.total,
               result.missing_bytes.unclaimed, result.missing_bytes.evicted);
    fflush(stdout);
  }
  cluster.run_epochs(0.5);
  print_link_event_delays(scenario, cluster.list_versions());
  const pb::VersionInfo newest = *cluster.get_status().versions().rbegin();
  if (!config.cuts_over_at_epoch_boundaries && newest.link_event_count() != change_count) {
    throw Error("version {} reflects {} of {} link events", newest.version(),
                newest.link_event_count(), change_count);
  }
}

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    fmt::print(stderr,
               "usage: control_benchmark SCENARIO [boundary] [demands] [overlap] [cap-0] "
               "[no-standby] [parallel] [offline]\n");
    return 2;
  }
  try {
    const auto scenario = flowstitch::testbed::load_scenario(arguments[1]);
    const std::set<std::string> flags(arguments + 2, arguments + argument_count);
    if (flags.contains("offline")) {
      flowstitch::controller::print_offline_results(scenario, flags);
    } else {
      flowstitch::controller::print_control_results(scenario, flags);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

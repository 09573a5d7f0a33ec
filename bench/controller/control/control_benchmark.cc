// Runs the production controllers against model routers in simulated time, through the link events
// and surges of a scenario, and prints the share of each epoch's flows that full tables shed.
// Fails unless the routers end with the planned coverage on the final routes.
//
// Usage: control_benchmark SCENARIO [boundary] [no-demands] [overlap]
#include "common/base/deadline.h"
#include "common/base/error.h"
#include "testbed/scenario/scenario.h"
#include "testbed/traffic/route_timeline.h"
#include "tests/controller/model/model_cluster.h"

namespace flowstitch::controller {
namespace {

constexpr int kStepsPerEpoch = 200;

std::vector<Demand> list_surge_demands(const testbed::Scenario& scenario,
                                       const std::vector<const testbed::Scenario::Surge*>& surges) {
  std::vector<Demand> demands;
  for (const testbed::Scenario::Surge* surge : surges) {
    for (const auto& [source, target, flow_count] : scenario.demands) {
      if ((surge->source == source || surge->source == kNoRouter) &&
          (surge->target == target || surge->target == kNoRouter)) {
        demands.push_back({source, target, (surge->factor - 1) * flow_count});
      }
    }
  }
  return demands;
}

// Lets the last rollout finish, then checks one path of every demand.
void check_final_coverage(const testbed::Scenario& scenario, size_t link_event_count,
                          ModelCluster& cluster) {
  constexpr double kCoverageTolerance = 1e-6;
  cluster.run_epochs(1);
  double planned_coverage = 1;
  const pb::ControllerStatus status = cluster.get_status();
  for (const pb::VersionInfo& version : status.versions()) {
    if (version.link_event_count() != link_event_count) {
      throw Error("version {} reflects {} of {} link events", version.version(),
                  version.link_event_count(), link_event_count);
    }
    planned_coverage = std::min(planned_coverage, version.min_coverage());
  }
  const testbed::RoutePeriod routes({}, scenario.build_topology(link_event_count));
  uint32_t path_count = 0;
  for (const Demand& demand : scenario.demands) {
    const testbed::RouteSelector selector{demand.source, demand.target, /*ecmp_hash=*/path_count};
    if (!routes.has_route(selector)) continue;
    ++path_count;
    std::vector<RouterId> path;
    routes.visit_routers(selector, [&](RouterId router) { path.push_back(router); });
    const double coverage = cluster.compute_coverage(path);
    if (coverage < planned_coverage - kCoverageTolerance) {
      throw Error("a path from router {} to {} has coverage {}, but {} is planned", demand.source,
                  demand.target, coverage, planned_coverage);
    }
  }
  fmt::print(stderr, "{} paths have a coverage of at least {:.4f}\n", path_count, planned_coverage);
}

void run_scenario(const testbed::Scenario& scenario, const std::set<std::string>& flags) {
  ControllerConfig config{.timing = {scenario.epoch_us, scenario.clock_skew_us},
                          .topology = scenario.topology,
                          .record_budgets = scenario.record_budgets,
                          .edge_routers = list_edge_routers(scenario.demands),
                          .planner = {.allow_overlap = flags.contains("overlap")},
                          .cuts_over_at_epoch_boundaries = flags.contains("boundary")};
  if (!flags.contains("no-demands")) config.demands = scenario.demands;
  ModelCluster cluster(config, scenario.demands, scenario.seed,
                       std::bind_front(make_deadline_check, CLOCK_PROCESS_CPUTIME_ID));
  double flow_count = 0;
  for (const Demand& demand : scenario.demands) flow_count += demand.flow_count;

  auto change = scenario.link_changes.begin();
  std::vector<const testbed::Scenario::Surge*> surges;
  double shed_count = 0;
  double worst_share = 0;
  for (int64_t time_us = 0; time_us < scenario.get_duration_us();) {
    for (; change != scenario.link_changes.end() && change->time_us <= time_us; ++change) {
      cluster.set_topology(scenario.build_topology(change - scenario.link_changes.begin() + 1));
    }
    std::vector<const testbed::Scenario::Surge*> active_surges;
    for (const testbed::Scenario::Surge& surge : scenario.surges) {
      if (surge.span.contains(time_us)) active_surges.push_back(&surge);
    }
    if (active_surges != surges) cluster.set_surge(list_surge_demands(scenario, active_surges));
    surges = active_surges;
    cluster.run_epochs(1.0 / kStepsPerEpoch);
    time_us += scenario.epoch_us / kStepsPerEpoch;
    if (time_us % scenario.epoch_us != 0) continue;
    const double share = (cluster.sum_shed_counts() - shed_count) / flow_count;
    shed_count = cluster.sum_shed_counts();
    worst_share = std::max(worst_share, share);
    fmt::print(stderr, "epoch {}: {:.4f}% shed\n", time_us / scenario.epoch_us, 100 * share);
  }
  fmt::print("{} versions, {:.4f}% of the demands shed in the worst epoch\n",
             cluster.list_versions().size(), 100 * worst_share);
  check_final_coverage(scenario, change - scenario.link_changes.begin(), cluster);
}

}  // namespace
}  // namespace flowstitch::controller

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    fmt::print(stderr, "usage: control_benchmark SCENARIO [boundary] [no-demands] [overlap]\n");
    return 2;
  }
  try {
    flowstitch::controller::run_scenario(flowstitch::testbed::load_scenario(arguments[1]),
                                         {arguments + 2, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

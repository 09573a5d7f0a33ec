// Runs the model of control_benchmark without deadlines, so that its results are deterministic.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "bench/controller/control/flow_network.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::controller {
namespace {

constexpr double kMaxMissingShare = 0.005;
// The surge exceeds all tables for 1.7 epochs, and ends 0.3 s before the last epoch.
constexpr char kSurgeScenario[] = R"(seed = 3
epoch_seconds = 60
epoch_count = 4
record_budget = 3000
topology = "links.csv"
demands = "demands.csv"
[traffic]
mean_packets_per_flow = 2
[network]
assignment_delay_seconds = [1, 8]
[[event]]
at = 80.0
kind = "surge"
source = "*"
target = "edge1"
factor = 30.0
duration = 99.7
)";

testbed::Scenario make_surge_scenario() {
  std::string links = "source,target,weight\n";
  std::string demands = "source,target,flows\n";
  for (int edge = 0; edge < 8; ++edge) {
    for (int core = 0; core < 4; ++core) links += fmt::format("edge{},core{},1\n", edge, core);
    for (int target = 0; target < 8; ++target) {
      if (target != edge) demands += fmt::format("edge{},edge{},300\n", edge, target);
    }
  }
  const TemporaryDirectory directory;
  write_file(directory.get_path() + "/links.csv", links);
  write_file(directory.get_path() + "/demands.csv", demands);
  write_file(directory.get_path() + "/scenario.toml", kSurgeScenario);
  return testbed::load_scenario(directory.get_path() + "/scenario.toml");
}

// Returns the share of the flows that the epoch after the surge misses.
double measure_missing_share(bool uses_standby) {
  set_log_level(LogLevel::kOff);
  const testbed::Scenario scenario = make_surge_scenario();
  const ControllerConfig config{.timing = scenario.get_timing(),
                                .topology = scenario.topology,
                                .record_budgets = scenario.record_budgets,
                                .edge_routers = list_edge_routers(scenario.demands),
                                .uses_standby = uses_standby};
  FlowNetwork network(scenario, ModelCluster::get_traffic_start_us(config.timing));
  ModelCluster cluster(config, {}, {.controller_count = 1, .load_source = &network});
  cluster.run_epochs(static_cast<double>(scenario.epoch_count));
  EXPECT_GT(network.get_results().at(2).missing_flows.total, 0.3);
  return network.get_results().at(3).missing_flows.total;
}

TEST(SurgeEnd, StandbyEntriesCoverTheGapsOfThePlanForALongSurge) {
  EXPECT_LE(measure_missing_share(/*uses_standby=*/true), kMaxMissingShare);
}

TEST(SurgeEnd, ThoseGapsLoseFlowsWithoutStandby) {
  EXPECT_GT(measure_missing_share(/*uses_standby=*/false), kMaxMissingShare);
}

}  // namespace
}  // namespace flowstitch::controller

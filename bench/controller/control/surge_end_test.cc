// Runs the model of control_benchmark without deadlines, so that its results are deterministic.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "bench/controller/control/flow_network.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::controller {
namespace {

// The surge exceeds all tables for 2.7 epochs, and ends 0.3 s before the last epoch.
constexpr char kSurgeScenario[] = R"(seed = 3
epoch_seconds = 60
epoch_count = 5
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
duration = 159.7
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

std::vector<EpochResult> run_model(const testbed::Scenario& scenario, bool uses_standby) {
  const ControllerConfig config{.timing = scenario.get_timing(),
                                .topology = scenario.topology,
                                .record_budgets = scenario.record_budgets,
                                .edge_routers = list_edge_routers(scenario.demands),
                                .uses_standby = uses_standby};
  FlowNetwork network(scenario, ModelCluster::get_traffic_start_us(config.timing));
  ModelCluster cluster(config, {}, {.controller_count = 1, .load_source = &network});
  cluster.run_epochs(static_cast<double>(scenario.epoch_count));
  return network.get_results();
}

TEST(SurgeEnd, StandbyEntriesCoverTheGapsOfThePlanForALongSurge) {
  constexpr double kMaxMissingShare = 0.005;
  set_log_level(LogLevel::kOff);
  const testbed::Scenario scenario = make_surge_scenario();
  for (const bool uses_standby : {true, false}) {
    const std::vector<EpochResult> results = run_model(scenario, uses_standby);
    EXPECT_GT(results.at(3).missing_flows.total, 0.3);
    EXPECT_EQ(results.at(4).missing_flows.total <= kMaxMissingShare, uses_standby)
        << results.at(4).missing_flows.total;
  }
}

}  // namespace
}  // namespace flowstitch::controller

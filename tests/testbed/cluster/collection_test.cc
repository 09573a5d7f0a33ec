#include "testbed/cluster/collection.h"

#include <gtest/gtest.h>

#include "testbed/cluster/phase_usage.h"
#include "tests/support/temporary_directory.h"
#include "tests/testbed/scenario/test_scenario.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kHostCount = 3;

// Starts with the results of hosts whose cluster saved no record, and admitted that.
class CollectionTest : public testing::Test {
 protected:
  CollectionTest() : truth_(make_square_scenario(4000)), hosts_(kHostCount) {
    const Scenario& scenario = truth_.get_scenario();
    Observations& observations = hosts_[0].observations;
    for (size_t index = 0; index < scenario.epoch_count; ++index) {
      std::set<uint64_t> hashes;
      truth_.get_traffic().visit_flows(index, [&](uint64_t flow_id) {
        const TrafficFlow flow = truth_.get_traffic().get_flow(flow_id);
        for (const RouterPath& path : truth_.list_paths(flow, index, index)) {
          hashes.insert(hash_path(path));
        }
      });
      ObservedReport report = {.received_us = scenario.get_epoch_span(index).end_us,
                               .gaps = {{kNoRouter, "unassigned"}},
                               .listing = ObservedReport::Listing::kAllPaths};
      for (const uint64_t hash : hashes) report.claims.push_back({hash, 0});
      observations.epochs.push_back({.reports = {report}, .record_counts = {0, 0, 0, 0}});
    }
    options_.sample_divisor = 2;
    const OracleOptions options = make_oracle_options(scenario, options_);
    for (size_t index = 0; index < kHostCount; ++index) {
      hosts_[index].host = fmt::format("host{}", index);
      hosts_[index].observations.saved_record_counts[{0, static_cast<RouterId>(index), "1-0"}] = 0;
      hosts_[index].part = check_part(
          truth_, observations, [](size_t, RowKind, const FlowRowHandler&) {}, options,
          select_sample_part(options, index, kHostCount));
    }
  }

  ObservedReport& get_report() { return hosts_[0].observations.epochs[1].reports[0]; }

  // The results pass through their files.
  std::string join_violations() const {
    const TemporaryDirectory directory;
    const std::string path = fmt::format("{}/{}", directory.get_path(), kHostResultFileName);
    std::vector<HostResult> hosts;
    for (const HostResult& host : hosts_) {
      save_host_result(path, host);
      hosts.push_back(load_host_result(path));
    }
    const RunSummary summary = summarize_run(truth_, options_, hosts, /*is_complete=*/true);
    std::string text;
    for (const std::string& violation : summary.verdict.violations) text += violation + '\n';
    return text;
  }

  void expect_violation(const char* expected_text) const {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_text, join_violations());
  }

  const GroundTruth truth_;
  TestbedOptions options_;
  std::vector<HostResult> hosts_;
};

TEST_F(CollectionTest, KeepsTheViolationsAndFailuresOfEveryHost) {
  EXPECT_EQ(join_violations(), "");
  hosts_[1].part.value().violations = {"a doubled flow"};
  hosts_[2].failures = {"a crash"};
  EXPECT_EQ(join_violations(), "a doubled flow\nhost2: a crash\n");
}

TEST_F(CollectionTest, ComparesAnotherHostsAcknowledgementsWithTheObserversCounts) {
  hosts_[2].observations.saved_record_counts[{1, 2, "1-0"}] = 7;
  hosts_[0].observations.epochs[1].record_counts[2] = 6;
  expect_violation("epoch 2: router c: 7 records were acknowledged, 6 were read back");
}

TEST_F(CollectionTest, ComparesTheObserversClaimsWithAnotherHostsMissingFlows) {
  for (ObservedReport::Claim& claim : get_report().claims) claim.coverage = 1;
  for (const size_t index : {0, 1}) hosts_[index].part.value().epochs[1].missing_flow_ids.clear();
  hosts_[2].part.value().epochs[1].missing_flow_ids.resize(1);
  expect_violation("which lacks 1 of");
}

TEST_F(CollectionTest, KeepsEveryCheckedFieldOfAReport) {
  get_report().figures.min_coverage = 0.5;
  get_report().unexplained_path_count = 2;
  get_report().gaps = {{0, "overflow", 9}};
  get_report().received_us += kReportDeadlineUs + 1;
  for (const char* text : {"min_coverage 0.5", "loss on 2 paths", "9 refusals", "within 30 s"}) {
    expect_violation(text);
  }
}

// A host of one core. In the first second after the epoch's end, its collector computes for
// `computing_ms`. In the next, the hypervisor takes the core.
HostResult make_collector_host(int index, int64_t end_us, int64_t computing_ms) {
  HostResult host = {.host = fmt::format("host{}", index),
                     .node_roles = {{fmt::format("collector-{}", index), ProcessRole::kCollector}},
                     .usage_intervals = {{end_us}, {end_us + kSecondUs}, {end_us + 2 * kSecondUs}}};
  UsageCounters& counters = host.usage_intervals[1].counters;
  counters[static_cast<size_t>(ProcessRole::kCollector)] = computing_ms;
  counters[kHostBusy] = computing_ms + 100;
  counters[kHostIdle] = 900 - computing_ms;
  counters[kNetworkReceived] = 1000;
  host.usage_intervals[2].counters[kHostSteal] = 1000;
  return host;
}

TEST(PhaseUsageTest, DividesTheHostsTimeAmongAPhaseAndItsTail) {
  const Scenario scenario = make_square_scenario(1);
  const std::vector hosts = {make_collector_host(0, scenario.epoch_us, 200),
                             make_collector_host(1, scenario.epoch_us, 800)};
  const EpochTimeline timeline = {{"saved", {0.2, 0.5, 0.6, "router-a", 4}},
                                  {"merged", {0.7, 1, 1.5, "collector-1", 2}}};
  const auto description = describe_timeline(scenario, hosts, 0, timeline);
  EXPECT_TRUE(description.at("reported").is_null());
  const auto& merged = description.at("merged");
  const auto& usage = merged.at("usage").at("collector");
  EXPECT_EQ(usage.at("cpu_seconds"), 0.5);
  EXPECT_EQ(usage.at("computing_share"), 0.5);
  EXPECT_EQ(usage.at("sending_share"), 0.1);
  EXPECT_EQ(usage.at("waiting_share"), 0.4);
  EXPECT_EQ(usage.at("received_bytes_per_second"), 1'024'000);
  EXPECT_EQ(merged.at("tail_usage").at("collector").at("steal_share"), 1);
  EXPECT_EQ(merged.at("slowest_host"), "host1");
  EXPECT_EQ(merged.at("slowest_host_usage").at("computing_share"), 0.4);
}

}  // namespace
}  // namespace flowstitch::testbed

#include "testbed/oracle/oracle.h"

#include <gtest/gtest.h>

#include <set>

#include "testbed/oracle/egress_sample.h"
#include "testbed/oracle/report_parser.h"
#include "tests/testbed/scenario/test_scenario.h"

namespace flowstitch::testbed {
namespace {

constexpr RouterId kIngress = 0;
constexpr RouterId kEgress = 3;
constexpr RouterId kKilledRouter = 2;
constexpr size_t kPartCount = 64;  // No part alone has enough flows to refute a partial coverage.

Scenario make_scenario() {
  Scenario scenario = make_square_scenario(4000);
  scenario.record_budgets[1] = 500;
  scenario.faults = {
      {{9 * kSecondUs, 10 * kSecondUs}, FaultKind::kKill, {ProcessRole::kRouter, kKilledRouter}}};
  return scenario;
}

// Starts with the results of a correct cluster that records every flow at its ingress router.
// The tests corrupt the second epoch.
class OracleTest : public testing::Test {
 protected:
  explicit OracleTest(Scenario scenario = make_scenario()) : truth_(std::move(scenario)) {
    observations_.versions = {{1, {}}, {2, {}}};
    for (size_t index = 0; index < truth_.get_scenario().epoch_count; ++index) add_epoch(index);
    records_ = flows_;
    observations_.epochs[2].reports[0].gaps = {{kKilledRouter, "not_recording"}};
  }

  void add_epoch(size_t index) {
    std::vector<FlowRow>& rows = flows_.emplace_back();
    std::set<uint64_t> all_hashes;
    truth_.get_traffic().visit_flows(index, [&](uint64_t flow_id) {
      const TrafficFlow flow = truth_.get_traffic().get_flow(flow_id);
      const Counters counters = truth_.count_packets(flow, index);
      rows.push_back({truth_.get_traffic().get_key(flow_id), counters, index, counters.packets,
                      counters.bytes, 1, Context{.router = flow.selector.source}});
      ++observations_.saved_record_counts[{index, flow.selector.source, "1-0"}];
      for (const RouterPath& path : truth_.list_paths(flow, index, index)) {
        if (truth_.get_routes().is_routed(0, path)) all_hashes.insert(hash_path(path));
      }
    });
    ObservedReport report{.received_us = truth_.get_scenario().get_epoch_span(index).end_us,
                          .listing = ObservedReport::Listing::kAllPaths};
    report.figures.unlisted_path_coverage = 1;
    for (const uint64_t hash : all_hashes) report.claims.push_back({hash, 1});
    observations_.epochs.push_back({{report}});
  }

  ObservedReport& get_report() { return observations_.epochs[1].reports[0]; }

  size_t find_ingress_row() const {
    const auto get_router = [](const FlowRow& row) { return row.context.router; };
    return std::ranges::find(flows_[1], kIngress, get_router) - flows_[1].begin();
  }

  // Removes every second flow, as if no router had recorded it.
  void lose_half_of_the_flows(double claimed_coverage, const ObservedReport::Gap& gap) {
    std::erase_if(flows_[1], [index = 0](const FlowRow&) mutable { return ++index % 2 == 0; });
    records_[1] = flows_[1];
    std::erase_if(observations_.saved_record_counts,
                  [](const auto& entry) { return entry.first.epoch_index == 1; });
    for (ObservedReport::Claim& claim : get_report().claims) claim.coverage = claimed_coverage;
    get_report().gaps = {gap};
  }

  void add_removed_duplicate(uint32_t version) {
    FlowRow row = records_[1][find_ingress_row()];
    row.context.router = kEgress;
    row.version = version;
    row.status = RecordStatus::kDuplicate;
    row.merged_packets = row.merged_bytes = 0;
    records_[1].push_back(row);
  }

  // Marks the only record of a flow as a duplicate.
  void remove_only_record(bool is_in_adjacent_epoch) {
    const auto flow = std::ranges::find_if(flows_[1], [&](const FlowRow& row) {
      const auto row_count = std::ranges::count(flows_[0], row.key, &FlowRow::key) +
                             std::ranges::count(flows_[2], row.key, &FlowRow::key);
      return (row_count > 0) == is_in_adjacent_epoch;
    });
    FlowRow& record = records_[1].at(flow - flows_[1].begin());
    record.status = RecordStatus::kDuplicate;
    record.merged_packets = record.merged_bytes = 0;
    flow->counters = {};
  }

  RunVerdict run_oracle(size_t part_count = 1) const {
    Observations observations = observations_;
    for (size_t index = 0; index < records_.size(); ++index) {
      std::vector<uint64_t>& counts = observations.epochs[index].record_counts;
      counts.resize(truth_.get_scenario().topology.get_router_count());
      for (const FlowRow& row : records_[index]) ++counts[row.context.router];
    }
    std::vector<PartResult> parts;
    for (size_t part_index = 0; part_index < part_count; ++part_index) {
      const FlowSample part = select_sample_part(options_, part_index, part_count);
      const auto read_rows = [&](size_t index, RowKind kind, const FlowRowHandler& handle_rows) {
        for (const FlowRow& row : kind == RowKind::kFlows ? flows_[index] : records_[index]) {
          if (part.contains(row.key)) handle_rows({&row, 1});
        }
      };
      parts.push_back(check_part(truth_, observations, read_rows, options_, part));
    }
    return check_run(truth_, observations, parts, options_);
  }

  // Those of the whole oracle, and of the oracle divided among several workers.
  std::string join_violations(std::vector<size_t> part_counts = {1, kPartCount}) const {
    std::string text;
    for (const size_t part_count : part_counts) {
      for (const std::string& violation : run_oracle(part_count).violations)
        text += violation + '\n';
    }
    return text;
  }

  void expect_violation(const char* expected_text) const {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_text, join_violations({1}));
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_text, join_violations({kPartCount}));
  }

  const GroundTruth truth_;
  OracleOptions options_;
  Observations observations_;
  std::vector<std::vector<FlowRow>> flows_;
  std::vector<std::vector<FlowRow>> records_;
};

TEST_F(OracleTest, AcceptsCorrectResults) {
  add_removed_duplicate(/*version=*/2);
  EXPECT_EQ(join_violations(), "");
  EXPECT_EQ(run_oracle().worst_missing_flow_share, 0);
  EXPECT_EQ(run_oracle().missing_byte_share, 0);
}

TEST_F(OracleTest, HoldsTheReportWithoutFloodsToTheFlowsOutsideItsPrefixes) {
  ObservedReport others = get_report();
  others.figures.min_coverage = 1;
  const FloodPrefix ipv4_flows{.length = 0};
  std::erase_if(flows_[1], [&](const FlowRow& row) { return ipv4_flows.matches_flow(row.key); });
  records_[1] = flows_[1];
  std::erase_if(observations_.saved_record_counts,
                [](const auto& entry) { return entry.first.epoch_index == 1; });
  for (ObservedReport::Claim& claim : get_report().claims) claim.coverage = 0;
  get_report().gaps = {{kIngress, "overflow", 10'000}};
  others.gaps = {{kIngress, "overflow", 0}};

  others.flood_prefixes = {ipv4_flows};
  observations_.epochs[1].report_without_floods = others;
  EXPECT_EQ(join_violations(), "");
  observations_.epochs[1].report_without_floods->flood_prefixes = {{.length = 1}};
  expect_violation("without floods, a report claims coverage 1");
  observations_.epochs[1].report_without_floods->claims = get_report().claims;
  expect_violation("without floods, a report has min_coverage 1");
  expect_violation("a report has 0 refusals");
}

Scenario make_rerouted_scenario() {
  Scenario scenario = make_scenario();
  scenario.link_changes = {{6 * kSecondUs, LinkChangeKind::kDown, 0, 1}};
  return scenario;
}

class RerouteTest : public OracleTest {
 protected:
  RerouteTest() : OracleTest(make_rerouted_scenario()) {}
};

TEST_F(RerouteTest, CountsOneForcedRecordForEachFurtherPathOfAFlow) {
  uint64_t expected_count = 0;
  for (FlowRow row : flows_[1]) {
    const Traffic& traffic = truth_.get_traffic();
    const TrafficFlow flow = traffic.get_flow(traffic.find_flow_id(row.key).value());
    expected_count += truth_.list_paths(flow, 1, 1).size() - 1;
    row.status = RecordStatus::kDuplicate;
    row.merged_packets = row.merged_bytes = 0;
    records_[1].insert(records_[1].end(), 3, row);
  }
  EXPECT_GT(expected_count, 0);
  EXPECT_EQ(run_oracle().epochs[1].rerouted_record_count, expected_count);
}

TEST_F(OracleTest, DetectsAnExportedStandbyEntry) {
  add_removed_duplicate(/*version=*/0);
  expect_violation("has records of version 0");
}

TEST_F(OracleTest, DetectsAuditedStandbyEntries) {
  lose_half_of_the_flows(0.4, {kNoRouter, "unassigned"});
  CoverageFigures& figures = get_report().figures;
  figures.measured_flow_coverage = 0.55;
  figures.measured_flow_coverage_interval = {0.51, 0.59};
  EXPECT_EQ(join_violations(), "");
  figures.measured_flow_coverage = 0.8;
  figures.measured_flow_coverage_interval = {0.76, 0.84};
  expect_violation("the measured_flow_coverage is 0.8000");
}

TEST_F(OracleTest, AcceptsAndMeasuresReportedLoss) {
  lose_half_of_the_flows(0.4, {kNoRouter, "unassigned"});
  EXPECT_EQ(join_violations(), "");
  const RunVerdict verdict = run_oracle();
  EXPECT_NEAR(verdict.worst_missing_flow_share, 0.5, 0.01);
  EXPECT_NEAR(verdict.epochs[1].understatement, 0.1, 0.01);
  EXPECT_GT(verdict.missing_byte_share, 0.05);
  EXPECT_EQ(verdict.epochs[1].missing_flow_counts_by_gap.at({kNoRouter, "unassigned"}),
            verdict.epochs[1].missing_flow_count);
}

TEST_F(OracleTest, DownRoutersShareCountsOnlyFlowsThatNoOtherRouterHolds) {
  constexpr size_t kDownFlowCount = 40;
  for (FlowRow& row : std::span(records_[2]).first(kDownFlowCount))
    row.context.router = kKilledRouter;
  FlowRow duplicate = records_[2].back();
  duplicate.context.router = kKilledRouter;
  records_[2].insert(records_[2].end(), {duplicate, records_[2].front()});
  for (const size_t index : {1, 2}) {
    const EpochVerdict exact = run_oracle().epochs[index];
    EXPECT_EQ(exact.down_router_flow_count, index == 2 ? kDownFlowCount : 0);
    const double share = compute_share(exact.down_router_flow_count, exact.true_flow_count);
    for (auto& claim : observations_.epochs[index].reports[0].claims)
      claim.coverage = 0.989 - share;
    EXPECT_GT(run_oracle().epochs[index].understatement, 0.01 + share);
  }
}

TEST_F(OracleTest, CatchesLostBatch) {
  std::erase_if(flows_[1], [](const FlowRow& row) { return row.context.router == kEgress; });
  records_[1] = flows_[1];
  expect_violation("records were acknowledged, 0 were read back");
}

TEST_F(OracleTest, CatchesDoubledRecordThatMergeAddsUp) {
  const size_t index = find_ingress_row();
  records_[1][index].status = RecordStatus::kJoined;
  records_[1].push_back(records_[1][index]);
  records_[1].back().version = 2;
  append_counters(flows_[1][index].counters, records_[1][index].counters);
  expect_violation("has an excess of");
}

TEST_F(OracleTest, CatchesRecordDoubledUnderOneVersion) {
  add_removed_duplicate(/*version=*/1);
  expect_violation("recorded twice under version 1");
}

TEST_F(OracleTest, CatchesRecordOfAFencedRouterThatAnotherRouterHasToo) {
  add_removed_duplicate(/*version=*/2);
  EXPECT_EQ(join_violations(), "");
  observations_.versions[2].fenced_routers = {"a"};
  expect_violation("recorded by the fenced router a");
}

TEST_F(OracleTest, CatchesRemovalOfEveryRecordUnlessAnAdjacentEpochHasTheFlow) {
  remove_only_record(/*is_in_adjacent_epoch=*/true);
  EXPECT_EQ(join_violations(), "");
  remove_only_record(/*is_in_adjacent_epoch=*/false);
  expect_violation("every record was removed");
}

TEST_F(OracleTest, CatchesDoubledMergedRow) {
  flows_[1].push_back(flows_[1][0]);
  expect_violation("several merged rows");
}

TEST_F(OracleTest, CatchesMergedRowThatContradictsItsRecords) {
  --flows_[1][0].counters.bytes;
  expect_violation("merged counters differ");
}

TEST_F(OracleTest, CatchesFlowThatWasNeverSent) {
  flows_[1][0].key.protocol = records_[1][0].key.protocol = 47;
  expect_violation("was never sent");
}

TEST_F(OracleTest, CatchesExceededBudget) {
  for (FlowRow& row : records_[1]) row.context.router = 1;
  expect_violation("exceed its budget of 500");
}

TEST_F(OracleTest, CatchesOverstatedReport) {
  lose_half_of_the_flows(0.7, {kNoRouter, "unassigned"});
  expect_violation("a report claims coverage 0.7 for");
}

TEST_F(OracleTest, CatchesOneMissingFlowUnderFullCoverage) {
  flows_[1].erase(flows_[1].begin() + std::ssize(flows_[1]) / 2);
  expect_violation("a report claims coverage 1 for");
}

TEST_F(OracleTest, CatchesUncountedRefusals) {
  lose_half_of_the_flows(0.5, {kIngress, "overflow", 1000});
  expect_violation("1000 refusals");
}

TEST_F(OracleTest, CatchesLateAndEarlyReports) {
  get_report().received_us += kReportDeadlineUs + 1;
  expect_violation("no report was received within 30 s");
  get_report().received_us = 7 * kSecondUs;
  expect_violation("before the epoch ended");
}

TEST_F(OracleTest, CatchesUnreportedPath) {
  get_report().claims.pop_back();
  expect_violation("a path that carried flows had no report");
}

TEST_F(OracleTest, CatchesUnlistedRouterFault) {
  observations_.epochs[2].reports[0].gaps.clear();
  expect_violation("no gap for the kill of router:c");
}

TEST_F(OracleTest, AcceptsPlannedDuplicatesOnlyWithOverlap) {
  add_removed_duplicate(/*version=*/1);
  options_.allows_overlap = true;
  EXPECT_EQ(join_violations(), "");
}

TEST_F(OracleTest, SampleEstimatesTheLossAndCatchesAnOverstatedReport) {
  options_.sample_divisor = 4;
  EXPECT_EQ(join_violations(), "");
  lose_half_of_the_flows(0.9, {kNoRouter, "unassigned"});
  const RunVerdict verdict = run_oracle();
  EXPECT_NEAR(verdict.epochs[1].true_flow_count, 1000, 100);
  EXPECT_NEAR(verdict.worst_missing_flow_share, 0.5, 0.05);
  expect_violation("a report claims coverage 0.9 for");
}

TEST_F(OracleTest, PartsAddUpToTheWholeSample) {
  lose_half_of_the_flows(0.4, {kNoRouter, "unassigned"});
  add_removed_duplicate(/*version=*/2);
  for (const uint32_t divisor : {1, 4}) {
    options_.sample_divisor = divisor;
    const auto list_figures = [&](size_t part_count) {
      const RunVerdict run = run_oracle(part_count);
      const EpochVerdict& epoch = run.epochs[1];
      return std::tuple(run.missing_byte_share, epoch.true_flow_count, epoch.missing_flow_count,
                        epoch.merged_flow_count, epoch.record_count, epoch.record_counts,
                        epoch.ingress_only_flow_count, std::round(epoch.understatement * 1e9));
    };
    EXPECT_EQ(list_figures(1), list_figures(7));
  }
}

TEST_F(OracleTest, SampleCatchesLostRecordsAndExcessesOfItsFlows) {
  options_.sample_divisor = 4;
  const auto is_sampled = [&](const FlowRow& row) {
    return select_sample_part(options_).contains(row.key);
  };
  const size_t index = std::ranges::find_if(flows_[1], is_sampled) - flows_[1].begin();
  records_[1][index].merged_bytes = records_[1][index].counters.bytes =
      ++flows_[1][index].counters.bytes;
  expect_violation("has an excess of 0 packets and 1 bytes");
  records_[1].erase(records_[1].begin() + static_cast<ptrdiff_t>(index));
  expect_violation("only a merged row or only records");
  records_[0].erase(std::ranges::find_if_not(records_[0], is_sampled));
  expect_violation("epoch 1: router");
}

TEST_F(OracleTest, SampleCatchesRefusalsThatExplainOnlyTheSample) {
  options_.sample_divisor = 4;
  lose_half_of_the_flows(0.5, {kIngress, "overflow", 2000});
  EXPECT_EQ(join_violations(), "");
  get_report().gaps[0].refused_flow_count = 1000;
  expect_violation("1000 refusals");
}

TEST_F(OracleTest, ChecksThePathsToTheSampledEgressRouters) {
  options_.egress_count = 1;
  lose_half_of_the_flows(0.4, {kNoRouter, "unassigned"});
  const EgressSample egresses(truth_.get_scenario(), 1, /*epoch_index=*/1);
  ASSERT_EQ(egresses.get_routers().size(), 1);
  std::set<uint64_t> listed_hashes;
  truth_.get_traffic().visit_flows(1, [&](uint64_t flow_id) {
    const TrafficFlow flow = truth_.get_traffic().get_flow(flow_id);
    if (!egresses.contains(flow.selector.target)) return;
    listed_hashes.insert(hash_path(truth_.list_paths(flow, 1, 1).at(0)));
  });
  std::vector<ObservedReport::Claim>& claims = get_report().claims;
  ASSERT_GT(
      std::erase_if(claims,
                    [&](const auto& claim) { return !listed_hashes.contains(claim.path_hash); }),
      0);
  EXPECT_EQ(join_violations(), "");
  const EpochVerdict verdict = run_oracle(kPartCount).epochs[1];
  EXPECT_LT(verdict.path_checked_flow_count, verdict.true_flow_count);
  EXPECT_NEAR(verdict.understatement, 0.1, 0.05);
  EXPECT_NEAR(verdict.missing_flow_counts_by_gap.at({kNoRouter, "unassigned"}),
              verdict.missing_flow_count, 0.001);
  for (ObservedReport::Claim& claim : claims) claim.coverage = 0.9;
  expect_violation("a report claims coverage 0.9 for");
  claims.pop_back();
  expect_violation("a path that carried flows had no report");
}

TEST(ReportDeadlineTest, OnlyALostQuorumExtendsIt) {
  Scenario scenario = make_scenario();
  const auto add_fault = [&](FaultKind kind, uint16_t index, int64_t begin_seconds,
                             int64_t end_seconds) {
    scenario.faults.push_back({{begin_seconds * kSecondUs, end_seconds * kSecondUs},
                               kind,
                               {ProcessRole::kCollector, index}});
  };
  const auto get_deadline_seconds = [&](size_t epoch_index, size_t shard = 1) {
    return list_report_deadlines_us(scenario, 2, epoch_index).at(shard) / kSecondUs;
  };
  add_fault(FaultKind::kPause, 0, 3, 7);
  add_fault(FaultKind::kPartition, 0, 3, 7);
  add_fault(FaultKind::kPause, 1, 7, 9);
  add_fault(FaultKind::kPause, 3, 3, 7);
  EXPECT_EQ(get_deadline_seconds(0), 4 + 30);
  EXPECT_EQ(get_deadline_seconds(0, /*shard=*/0), 4 + 30);
  add_fault(FaultKind::kPause, 5, 2, 6);
  EXPECT_EQ(get_deadline_seconds(0), 6 + 3 + 30);
  EXPECT_EQ(get_deadline_seconds(1), 8 + 30);
  scenario.faults.back().kind = FaultKind::kKill;
  EXPECT_EQ(get_deadline_seconds(0), 7 + 4 + 30);
  EXPECT_EQ(get_deadline_seconds(0, /*shard=*/0), 4 + 30);
  // A brief outage does not restart the 30 s, however many pairs of replicas it has.
  for (const uint16_t index : {0, 1, 2}) add_fault(FaultKind::kPause, index, 32, 33);
  EXPECT_EQ(get_deadline_seconds(0, /*shard=*/0), 4 + 30 + 2);
}

Scenario make_outage_scenario() {
  Scenario scenario = make_scenario();
  for (const uint16_t index : {0, 1}) {
    scenario.faults.push_back(
        {{7 * kSecondUs, 47 * kSecondUs}, FaultKind::kKill, {ProcessRole::kCollector, index}});
  }
  return scenario;
}

class OutageTest : public OracleTest {
 protected:
  OutageTest() : OracleTest(make_outage_scenario()) {}
};

TEST_F(OutageTest, AcceptsAReportAfterTheOutageButNotMuchLater) {
  get_report().received_us = 50 * kSecondUs;
  EXPECT_EQ(join_violations(), "");
  get_report().received_us = 118 * kSecondUs;
  expect_violation("no report was received within 109 s");
}

TEST_F(OutageTest, CatchesALateReportIfAnotherShardHadItsQuorum) {
  options_.shard_count = 2;
  get_report().received_us = 50 * kSecondUs;
  expect_violation("no report was received within 30 s");
}

TEST_F(OracleTest, CatchesOverstatedMinimumCoverage) {
  lose_half_of_the_flows(0.4, {kNoRouter, "unassigned"});
  get_report().figures.min_coverage = 0.7;
  expect_violation("a report has min_coverage 0.7");
}

TEST_F(OracleTest, MeasuresBytesThatMergeGaveUpAndCatchesAHigherByteCoverage) {
  get_report().figures.byte_coverage = 1;
  add_removed_duplicate(/*version=*/2);
  EXPECT_EQ(join_violations(), "");
  EXPECT_EQ(run_oracle().merge_loss_byte_share, 0);
  records_[1][0].merged_bytes = flows_[1][0].counters.bytes -= 20;
  const RunVerdict verdict = run_oracle();
  EXPECT_GT(verdict.merge_loss_byte_share, 0);
  EXPECT_EQ(verdict.merge_loss_byte_share, verdict.missing_byte_share);
  expect_violation("a report has byte_coverage 1");
}

// The parameter is the share of flows that leave the shortest paths in one way.
class UnlistedPathTest : public OracleTest, public testing::WithParamInterface<double Scenario::*> {
 protected:
  UnlistedPathTest() : OracleTest(make_policy_scenario()) {}

  static Scenario make_policy_scenario() {
    Scenario scenario = make_square_scenario(1000);
    scenario.demands = {{0, 1, 500}};
    scenario.*GetParam() = 0.1;
    return scenario;
  }

  size_t find_unlisted_row() const {
    const auto is_unlisted = [&](const FlowRow& row) {
      const Traffic& traffic = truth_.get_traffic();
      const TrafficFlow flow = traffic.get_flow(*traffic.find_flow_id(row.key));
      return truth_.is_counted(row.counters, 1) &&
             !truth_.get_routes().is_routed(0, truth_.list_paths(flow, 1, 1)[0]);
    };
    return std::ranges::find_if(flows_[1], is_unlisted) - flows_[1].begin();
  }
};

TEST_P(UnlistedPathTest, CatchesPacketsThatWereCountedAtTwoContexts) {
  const size_t index = find_unlisted_row();
  records_[1].at(index).status = RecordStatus::kJoined;
  records_[1].push_back(records_[1][index]);
  records_[1].back().context.router = 1;
  append_counters(flows_[1][index].counters, records_[1][index].counters);
  expect_violation("has an excess of");
}

TEST_P(UnlistedPathTest, CatchesAMissingFlowUnlessTheBoundAdmitsIt) {
  EXPECT_EQ(join_violations(), "");
  flows_[1].erase(flows_[1].begin() + static_cast<ptrdiff_t>(find_unlisted_row()));
  records_[1] = flows_[1];
  --observations_.saved_record_counts[{1, 0, "1-0"}];
  expect_violation("a report claims coverage 1 for a");
  get_report().figures.unlisted_path_coverage = 0.5;
  get_report().gaps = {{kNoRouter, "unassigned"}};
  EXPECT_EQ(join_violations(), "");
  get_report().figures.min_coverage = 1;
  expect_violation("a report has min_coverage 1");
}

TEST_P(UnlistedPathTest, CatchesAReportWithoutABound) {
  get_report().figures.unlisted_path_coverage.reset();
  expect_violation("a path that carried flows had no report");
}

INSTANTIATE_TEST_SUITE_P(Policies, UnlistedPathTest,
                         testing::Values(&Scenario::detour_share, &Scenario::discard_share,
                                         &Scenario::reentry_share));

// In the second epoch, a > b > c > d first mixes the old route of a with the new route of b. A
// second link change makes it the shortest path, and the report lists it from then on.
class RoutedIntervalTest : public OracleTest {
 protected:
  static constexpr TimeSpan kMixedSpan = {4 * kSecondUs, 6 * kSecondUs};
  static constexpr TimeSpan kRoutedSpan = {6 * kSecondUs, 8 * kSecondUs};

  RoutedIntervalTest() : OracleTest(make_failure_scenario()) {
    for (const size_t index : {1, 2}) {
      ObservedReport& report = observations_.epochs[index].reports[0];
      report.claims.push_back({hash_path(path_), 1, 0});
      report.routed_intervals = {
          {index == 1 ? kRoutedSpan : truth_.get_scenario().get_epoch_span(index)}};
      report.figures.unlisted_path_coverage = 0.5;
      report.gaps = {{kNoRouter, "unassigned"}};
      std::ranges::sort(report.claims, {}, &ObservedReport::Claim::path_hash);
    }
  }

  static Scenario make_failure_scenario() {
    Scenario scenario = make_square_scenario(1000);
    scenario.demands = {{0, 3, 500}};
    scenario.topology.set_link({1, 2});
    scenario.topology.set_link({2, 1});
    scenario.convergence_delay = {0, kSecondUs};
    scenario.link_changes = {{kMixedSpan.begin_us, LinkChangeKind::kWeight, 1, 3, 10},
                             {kRoutedSpan.begin_us, LinkChangeKind::kWeight, 0, 2, 10}};
    return scenario;
  }

  // Removes a flow whose packets all took path_ during `span`.
  void remove_flow(TimeSpan span) {
    const auto row = std::ranges::find_if(flows_[1], [&](const FlowRow& candidate) {
      const Traffic& traffic = truth_.get_traffic();
      const TrafficFlow flow = traffic.get_flow(*traffic.find_flow_id(candidate.key));
      return truth_.is_counted(candidate.counters, 1) &&
             span.contains(candidate.counters.first_us) &&
             span.contains(candidate.counters.last_us) &&
             truth_.list_paths(flow, 1, 1) == std::vector<RouterPath>{path_};
    });
    ASSERT_NE(row, flows_[1].end());
    flows_[1].erase(row);
    records_[1] = flows_[1];
    --observations_.saved_record_counts[{1, 0, "1-0"}];
  }

  const RouterPath path_ = {0, 1, 2, 3};
};

TEST_F(RoutedIntervalTest, AppliesTheUnlistedBoundOutsideTheIntervals) {
  remove_flow(kMixedSpan);
  EXPECT_EQ(join_violations(), "");
  get_report().figures.unlisted_path_coverage = 1;
  expect_violation("claims coverage 1 for a > b > c > d");
}

TEST_F(RoutedIntervalTest, CatchesIntervalsThatAreTooLong) {
  remove_flow(kMixedSpan);
  get_report().routed_intervals = {{kMixedSpan, kRoutedSpan}};
  expect_violation("claims coverage 1 for a > b > c > d");
}

TEST_F(RoutedIntervalTest, AppliesAClaimWithoutIntervalsToTheWholeEpoch) {
  remove_flow(kMixedSpan);
  for (ObservedReport::Claim& claim : get_report().claims) claim.intervals_index.reset();
  expect_violation("claims coverage 1 for a > b > c > d");
}

TEST_F(RoutedIntervalTest, AppliesTheClaimWhileThePathIsRoutedEvenIfTheIntervalsAreTooShort) {
  remove_flow(kRoutedSpan);
  expect_violation("claims coverage 1 for a > b > c > d");
  get_report().routed_intervals = {{{kRoutedSpan.end_us - 1, kRoutedSpan.end_us}}};
  expect_violation("claims coverage 1 for a > b > c > d");
}

TEST(ReportParserTest, ReadsRoutedIntervals) {
  const std::vector<std::string> router_names = {"a", "b"};
  ReportParser parser(router_names);
  parser.add_bytes(
      R"({"revision":"r","is_final":true,"is_history_complete":true,"path_count":3,"gaps":[],)"
      R"("paths":[
{"routers":["a"],"coverage":1},
{"routers":["a","b"],"coverage":0.5,"routed_intervals_us":[[1,2],[5,9]]},
{"routers":["b","a"],"coverage":0.5,"routed_intervals_us":[[1,2],[5,9]]}
]})");
  const ObservedReport report = parser.take_report();
  ASSERT_EQ(report.claims.size(), 3);
  for (const ObservedReport::Claim& claim : report.claims) {
    EXPECT_EQ(claim.intervals_index.has_value(), claim.coverage < 1);
  }
  ASSERT_EQ(report.routed_intervals.size(), 1);
  EXPECT_EQ(report.routed_intervals[0].at(1).begin_us, 5);
  EXPECT_EQ(report.routed_intervals[0].at(1).end_us, 9);
}

}  // namespace
}  // namespace flowstitch::testbed

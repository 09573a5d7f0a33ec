// Runs a collector's pipeline, and compares the answers from its outputs with new computations.
#include <algorithm>

#include "collector/api/coverage_peers.h"
#include "collector/api/coverage_routes.h"
#include "collector/billing/billing_service.h"
#include "collector/billing/registration_table.h"
#include "collector/coverage/coverage_steps.h"
#include "collector/history/earlier_history.h"
#include "collector/merge/overlay_step.h"
#include "common/batch/byte_io.h"
#include "tests/simulation/fiber_store.h"

namespace flowstitch::simulation {
namespace {

// No request names this epoch before the final check, so only the pipeline computes its outputs.
constexpr Epoch kUnrequestedEpoch = kFirstSimulatedEpoch + kFaultEpochCount + 1;
constexpr double kRequestProbability = 0.3;
// The customer owns every source address.
constexpr const char* kCustomerTable = "customer,prefix,from\nall,0.0.0.0/0,1970-01-02\n";

std::vector<FlowRow> read_flow_rows(const collector::MergedEpoch& epoch) {
  std::vector<FlowRow> flows;
  epoch.scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> rows) {
    flows.insert(flows.end(), rows.begin(), rows.end());
  });
  return flows;
}

uint64_t sum_flow_bytes(std::span<const FlowRow> flows) {
  uint64_t byte_count = 0;
  for (const FlowRow& flow : flows) byte_count += flow.counters.bytes;
  return byte_count;
}

Timing get_overlay_timing(const Cluster& cluster) {
  Timing timing = cluster.timing;
  if (cluster.bug == InjectedBug::kWrongOverlays) timing.path_delay_us = -timing.epoch_us;
  return timing;
}

// The counterpart of CollectorApi for one shard. The services hold mutexes during quorum reads, so
// one fiber runs all tasks and requests, in random order. Objects arrive during their reads.
class PipelineNode {
 public:
  PipelineNode(Cluster& cluster, Process& process, collector::ArrivalNotifier& arrivals)
      : cluster_(cluster),
        process_(process),
        subscription_(arrivals, [this](Epoch epoch) { pipeline_.mark_outdated(epoch); }) {
    std::vector<collector::Step> steps = coverage_steps_.make_steps();
    steps.push_back(collector::make_overlay_step(
        merges_, store_, cluster.timing,
        std::bind_front(&collector::CoverageConfig::is_epoch_settled, config_)));
    steps.push_back(billing_.make_totals_step());
    pipeline_.set_steps(std::move(steps), store_, context_.get_time_us);
    submit_round();
  }

 private:
  void submit_round() {
    const auto run_round = [this] {
      for (size_t count = 0; count < 2 * collector::kWorkers.size(); ++count) {
        pipeline_.run_due_task(
            collector::kWorkers.at(cluster_.scheduler.draw_index(collector::kWorkers.size())));
      }
      try {
        send_requests();
      } catch (const UnavailableError&) {
        cluster_.checker.increment_counter("unavailable_answer");
      } catch (const CorruptDataError&) {
        cluster_.checker.increment_counter("corrupt_batch");
      }
    };
    executor_.submit_task(run_round, [this](int64_t) { submit_round(); });
  }

  void send_requests() {
    if (!is_registered_) {
      billing_.add_registration(
          collector::parse_registration_table(kCustomerTable, {}).registration, {});
      is_registered_ = true;
    }
    const Epoch end = std::min(reports_.get_open_epoch(), kUnrequestedEpoch);
    if (cluster_.pending_pipeline_checks.contains(context_.collector_index)) {
      if (!has_current_outputs(kUnrequestedEpoch)) return;
      for (Epoch epoch = kFirstSimulatedEpoch; epoch <= end; ++epoch) check_answers(epoch);
      cluster_.pending_pipeline_checks.erase(context_.collector_index);
    } else if (end > kFirstSimulatedEpoch && cluster_.scheduler.draw_boolean(kRequestProbability)) {
      check_answers(kFirstSimulatedEpoch +
                    cluster_.scheduler.draw_index(end - kFirstSimulatedEpoch));
    }
  }

  // Computes nothing.
  bool has_current_outputs(Epoch epoch) {
    const uint64_t digest = reports_.read_epoch(epoch)->digest;
    const auto statuses = merges_.read_statuses(epoch, epoch);
    const auto summary = collector::SummaryCache(store_).find_summary(epoch);
    const auto totals = collector::BillingStore(store_, cluster_.timing).read_day_headers(epoch);
    return !statuses.empty() && statuses[0].flow_count && summary &&
           summary->snapshot_digest() == digest && !collector::awaits_merged_bytes(*summary) &&
           totals->by_epoch.contains(epoch) && totals->by_epoch.at(epoch).digest == digest;
  }

  collector::MergeInput read_input(Epoch epoch) {
    collector::MergeInput input;
    for (const EpochSnapshotPointer& snapshot : store_.read_retained(epoch - 1, epoch)) {
      (snapshot->epoch == epoch ? input.snapshot : input.previous_snapshot) = snapshot;
    }
    return input;
  }

  void check_answers(Epoch epoch) {
    std::optional<SnapshotScope> scope(std::in_place, context_.pin_period({epoch, epoch}));
    const collector::MergeInput input = read_input(epoch);
    if (!input.snapshot) return;
    const std::vector<FlowRow> expected_flows =
        read_flow_rows({input, SharedBytes(collector::merge_epoch(input, cluster_.timing, {}))});
    record_check(Property::kCurrentFlows, "flows", epoch,
                 read_flow_rows(*merges_.read_epochs(epoch, epoch).at(0)) == expected_flows);
    const std::optional<uint64_t> byte_count = check_coverage(input.snapshot);
    scope.reset();
    const collector::Usage billed = billing_.compute_statements({{epoch, epoch}}, {}).at(0).usage;

    // The byte count and the bill may include objects that are newer than the snapshot.
    if (read_input(epoch).compute_revision(cluster_.timing) !=
        input.compute_revision(cluster_.timing))
      return;
    const uint64_t expected_bytes = sum_flow_bytes(expected_flows);
    if (byte_count) {
      record_check(Property::kCurrentCoverage, "byte_count", epoch, byte_count == expected_bytes);
    }
    if (billed.missing_epoch_count == 0) {
      record_check(Property::kCurrentBills, "bill", epoch, billed.bytes.outbound == expected_bytes);
    }
  }

  // Returns the merged bytes, if they have been counted.
  std::optional<uint64_t> check_coverage(const EpochSnapshotPointer& snapshot) {
    const auto period = periods_.read_period({snapshot->epoch, snapshot->epoch}, {});
    if (period.get_epochs().empty()) return std::nullopt;
    const collector::EpochFigures& actual = period.get_epochs()[0];
    // Without a routing history, a report also depends on epochs outside the snapshot.
    const bool has_history = std::ranges::any_of(snapshot->objects, collector::is_routing_history);
    const collector::EpochFigures expected(
        collector::EpochReport(config_, *snapshot, histories_.build_history(*snapshot))
            .get_summary());
    const bool has_equal_bounds =
        actual.min_listed_coverage == expected.min_listed_coverage &&
        actual.unlisted_path_coverage == expected.unlisted_path_coverage &&
        actual.expected_coverage == expected.expected_coverage;
    record_check(
        Property::kCurrentCoverage, "coverage", snapshot->epoch,
        actual.record_count == expected.record_count && (has_equal_bounds || !has_history));
    return actual.merged_byte_count;
  }

  void record_check(Property property, const std::string& answer_name, Epoch epoch, bool is_equal) {
    cluster_.checker.increment_counter("checked_" + answer_name);
    if (is_equal) return;
    cluster_.checker.add_violation(
        property, fmt::format("a new computation contradicts the {} of epoch {} on collector {}",
                              answer_name, epoch, context_.collector_index));
  }

  Cluster& cluster_;
  Process& process_;
  FiberExecutor& executor_ = process_.add_executor(cluster_.timing.epoch_us / 8);
  FiberStore store_{cluster_, process_, executor_};
  const Deployment deployment_{.timing = cluster_.timing,
                               .routers = std::vector<RouterConfig>(cluster_.get_router_count()),
                               .collectors = std::vector<CollectorConfig>(kReplicaCount)};
  const collector::CoverageConfig config_{cluster_.timing, cluster_.get_router_count()};
  collector::HistoryBuilder histories_{cluster_.timing, cluster_.traffic.get_states()[0].topology,
                                       std::vector<bool>(cluster_.get_router_count(), true)};
  const collector::ApiContext context_{deployment_, process_.get_host().id.index, store_,
                                       histories_, [this] { return process_.get_time_us(); }};
  collector::Pipeline pipeline_{cluster_.timing,
                                [this] { return cluster_.scheduler.get_time_us(); }};
  const collector::ArrivalNotifier::Subscription subscription_;
  collector::MergeService merges_{get_overlay_timing(cluster_), store_, histories_, {}};
  collector::ReportService reports_{config_, store_, histories_, context_.get_time_us};
  collector::SummaryService summaries_{
      reports_, store_, pipeline_,
      std::bind_front(collector::count_cluster_bytes, std::cref(context_), std::ref(merges_))};
  collector::PeriodService periods_{
      reports_, summaries_, store_,
      [](const EpochRange&, collector::SummaryUnit) { return pb::CoverageSummaryList(); }};
  collector::ClusterCoverage coverage_{context_, periods_, /*merge_timeout=*/{}};
  collector::CoverageSteps coverage_steps_{reports_, summaries_, periods_};
  collector::BillingService billing_{context_, coverage_, merges_, {.nice_increment = 0}};
  bool is_registered_ = false;
};

}  // namespace

void start_pipeline(Cluster& cluster, Process& process, collector::ArrivalNotifier& arrivals) {
  process.add_component<PipelineNode>(cluster, process, arrivals);
}

}  // namespace flowstitch::simulation

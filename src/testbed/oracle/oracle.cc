#include "testbed/oracle/oracle.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "common/base/parallel.h"
#include "testbed/oracle/report_checker.h"
#include "testbed/oracle/row_checker.h"
#include "testbed/oracle/table_space.h"

namespace flowstitch::testbed {
namespace {

constexpr unsigned kMaxThreadCount = 6;

struct EpochResult {
  EpochVerdict verdict;
  std::vector<std::string> violations;
  std::vector<CounterExcess> excesses;
};

std::vector<uint32_t> list_sample_budgets(const Scenario& scenario, const OracleOptions& options) {
  std::vector<uint32_t> budgets = scenario.record_budgets;
  for (uint32_t& budget : budgets) budget /= options.sample_divisor;
  return budgets;
}

FlowCountsByRouters group_flows_by_routers(const GroundTruth& truth, size_t epoch_index,
                                           std::span<const PathTally> tallies) {
  FlowCountsByRouters flow_counts;
  std::vector<RouterId> routers;
  for (const PathTally& tally : tallies) {
    routers.clear();
    const TrafficFlow flow = truth.get_traffic().get_flow(tally.example_flow_id);
    for (const RouterPath& path : truth.list_paths(flow, epoch_index, epoch_index)) {
      std::ranges::copy_if(path, std::back_inserter(routers), is_router);
    }
    std::ranges::sort(routers);
    routers.erase(std::unique(routers.begin(), routers.end()), routers.end());
    flow_counts[routers] += tally.flow_count;
  }
  return flow_counts;
}

// Compares the epoch's true flows with the merged rows that `rows` has seen.
std::vector<PathTally> tally_true_flows(const GroundTruth& truth, size_t epoch_index,
                                        const OracleOptions& options, RowChecker& rows,
                                        EpochVerdict& verdict) {
  std::vector<uint32_t> unused_budgets = list_sample_budgets(truth.get_scenario(), options);
  absl::flat_hash_map<uint64_t, PathTally> tallies_by_hash;
  truth.get_traffic().visit_flows(epoch_index, [&](uint64_t flow_id) {
    if (options.sample_divisor > 1 && !options.is_sampled(truth.get_traffic().get_key(flow_id)))
      return;
    const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
    const Counters counters = truth.count_packets(flow, epoch_index);
    if (counters.packets == 0) return;
    verdict.true_byte_count += counters.bytes;
    if (truth.get_forwarding().has_reentry(flow.selector)) {
      verdict.reentering_byte_count += counters.bytes;
    }
    const bool is_missing = !rows.has_merged_row(flow_id);
    if (is_missing) rows.add_unrecorded_flow(flow, counters);
    if (!truth.is_counted(counters, epoch_index)) return;
    ++verdict.true_flow_count;
    verdict.missing_flow_count += is_missing;
    verdict.down_router_flow_count += !is_missing && !rows.has_healthy_record(flow_id);
    if (uint32_t& unused_budget = unused_budgets[flow.selector.source]; unused_budget > 0) {
      --unused_budget;
      ++verdict.ingress_only_flow_count;
    }
    PathTally& tally = tallies_by_hash[truth.hash_path_set(flow, epoch_index)];
    tally = {flow_id, tally.flow_count + 1, tally.missing_count + is_missing};
  });
  std::vector<PathTally> tallies;
  for (const auto& entry : tallies_by_hash) tallies.push_back(entry.second);
  return tallies;
}

// Merge may remove all records of a flow only as duplicates of a record in an adjacent epoch.
// Few epochs have such flows, so their neighbours are read again instead of being kept in memory.
void check_removed_flows(const GroundTruth& truth, const EpochRowReader& read_rows,
                         size_t epoch_index, std::span<const uint64_t> flow_ids,
                         Violations& violations) {
  std::set<FlowKey> keys;
  for (const uint64_t flow_id : flow_ids) keys.insert(truth.get_traffic().get_key(flow_id));
  for (const size_t index : {epoch_index - 1, epoch_index + 1}) {
    if (keys.empty() || index >= truth.get_scenario().epoch_count) continue;
    read_rows(index, RowKind::kFlows, [&](std::span<const FlowRow> rows) {
      for (const FlowRow& row : rows) keys.erase(row.key);
    });
  }
  for (const FlowKey& key : keys) {
    violations.add_violation("flow {}: every record was removed", describe_flow_key(key));
  }
}

EpochResult check_epoch(const GroundTruth& truth, const Observations& observations,
                        const EpochRowReader& read_rows, const OracleOptions& options,
                        size_t epoch_index) {
  EpochVerdict verdict{.sample_divisor = options.sample_divisor};
  Violations violations(fmt::format("epoch {}: ", epoch_index + 1));
  RowChecker rows(truth, observations, options, epoch_index, verdict, violations);
  read_rows(epoch_index, RowKind::kFlows, std::bind_front(&RowChecker::add_flows, &rows));
  read_rows(epoch_index, RowKind::kRecords, std::bind_front(&RowChecker::add_records, &rows));
  rows.check_rows();
  check_removed_flows(truth, read_rows, epoch_index, rows.take_removed_flow_ids(), violations);
  const std::vector<PathTally> tallies =
      tally_true_flows(truth, epoch_index, options, rows, verdict);
  check_reports(truth, epoch_index, observations.epochs[epoch_index].reports, tallies, verdict,
                violations);
  if (options.computes_table_space) {
    const uint64_t recordable_count =
        count_recordable_flows(group_flows_by_routers(truth, epoch_index, tallies),
                               list_sample_budgets(truth.get_scenario(), options));
    verdict.table_space_coverage =
        1 - compute_share(verdict.true_flow_count - recordable_count, verdict.true_flow_count);
  }
  return {verdict, violations.get_messages(), rows.take_excesses()};
}

// The sums over the whole run, for the flows that have an entry which satisfies `is_selected`.
absl::flat_hash_map<uint64_t, CounterExcess> sum_excesses(
    const std::vector<EpochResult>& results, bool (*is_selected)(const CounterExcess&)) {
  absl::flat_hash_map<uint64_t, CounterExcess> totals;
  for (const EpochResult& result : results) {
    for (const CounterExcess& excess : result.excesses) {
      if (is_selected(excess)) totals.try_emplace(excess.flow_id);
    }
  }
  for (const EpochResult& result : results) {
    for (const CounterExcess& excess : result.excesses) {
      if (const auto entry = totals.find(excess.flow_id); entry != totals.end()) {
        entry->second.packets += excess.packets;
        entry->second.bytes += excess.bytes;
        entry->second.removed_bytes += excess.removed_bytes;
      }
    }
  }
  return totals;
}

// Merge gave up no more of a flow than it removed, and no more than the flow lacks.
int64_t count_merge_loss_bytes(const std::vector<EpochResult>& results) {
  int64_t byte_count = 0;
  for (const auto& [flow_id, total] : sum_excesses(
           results, [](const CounterExcess& excess) { return excess.removed_bytes > 0; })) {
    byte_count += std::clamp<int64_t>(-total.bytes, 0, total.removed_bytes);
  }
  return byte_count;
}

std::vector<std::string> check_counters(const Traffic& traffic,
                                        const std::vector<EpochResult>& results) {
  const auto totals = sum_excesses(
      results, [](const CounterExcess& excess) { return excess.packets > 0 || excess.bytes > 0; });
  Violations violations;
  for (const auto& [flow_id, total] : totals) {
    if (total.packets <= 0 && total.bytes <= 0) continue;
    violations.add_violation("flow {} has an excess of {} packets and {} bytes",
                             describe_flow_key(traffic.get_key(flow_id)), total.packets,
                             total.bytes);
  }
  return violations.get_messages();
}

}  // namespace

RunVerdict check_run(const GroundTruth& truth, const Observations& observations,
                     const EpochRowReader& read_rows, const OracleOptions& options) {
  std::vector<EpochResult> results(truth.get_scenario().epoch_count);
  run_tasks(results.size(), {get_usable_core_count(kMaxThreadCount)},
            [&](size_t index, size_t /*thread_index*/) {
              results[index] = check_epoch(truth, observations, read_rows, options, index);
            });

  RunVerdict run;
  run.violations = check_counters(truth.get_traffic(), results);
  uint64_t true_byte_count = 0;
  int64_t missing_byte_count = 0;
  for (const EpochResult& result : results) {
    const EpochVerdict& epoch = run.epochs.emplace_back(result.verdict);
    true_byte_count += epoch.true_byte_count;
    missing_byte_count += static_cast<int64_t>(epoch.true_byte_count - epoch.merged_byte_count);
    run.worst_missing_flow_share =
        std::max(run.worst_missing_flow_share,
                 compute_share(epoch.missing_flow_count, epoch.true_flow_count));
    run.violations.insert(run.violations.end(), result.violations.begin(), result.violations.end());
  }
  run.missing_byte_share = compute_share(missing_byte_count, true_byte_count);
  run.merge_loss_byte_share = compute_share(count_merge_loss_bytes(results), true_byte_count);
  if (true_byte_count > 0 && observations.saved_record_counts.empty()) {
    run.violations.emplace_back("no batch was acknowledged");
  }
  return run;
}

}  // namespace flowstitch::testbed

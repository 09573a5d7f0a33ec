#include "testbed/oracle/oracle.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "common/base/parallel.h"
#include "testbed/oracle/egress_sample.h"
#include "testbed/oracle/report_checker.h"
#include "testbed/oracle/row_checker.h"
#include "testbed/oracle/table_space.h"

namespace flowstitch::testbed {
namespace {

struct EpochResult {
  PartResult::EpochResult flows;
  std::vector<std::string> violations;
  std::vector<CounterExcess> excesses;
};

Violations make_epoch_violations(size_t epoch_index) {
  return Violations(fmt::format("epoch {}: ", epoch_index + 1));
}

void run_epoch_tasks(const GroundTruth& truth, const OracleOptions& options,
                     const std::function<void(size_t)>& run_task) {
  run_tasks(truth.get_scenario().epoch_count, {get_usable_core_count(options.max_thread_count)},
            [&](size_t index, size_t /*thread_index*/) { run_task(index); });
}

template <typename Count>
void add_router_counts(std::vector<Count>& totals, const std::vector<Count>& counts) {
  totals.resize(std::max(totals.size(), counts.size()));
  std::transform(counts.begin(), counts.end(), totals.begin(), totals.begin(), std::plus());
}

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

// For a counted flow that is not part of a flood.
void count_flow_beside_floods(const GroundTruth& truth, const TrafficFlow& flow, bool is_missing,
                              FlowCounts& counts) {
  const auto add_flow = [&](FlowLoss& loss) { loss = loss + FlowLoss{1, is_missing}; };
  if (truth.get_traffic().has_flooded_destination(flow.id)) return add_flow(counts.victim_flows);
  const size_t router_count = truth.get_scenario().topology.get_router_count();
  counts.bystander_flows_by_ingress.resize(router_count);
  counts.bystander_flows_by_egress.resize(router_count);
  add_flow(counts.bystander_flows_by_ingress[flow.selector.source]);
  add_flow(counts.bystander_flows_by_egress[flow.selector.target]);
}

// Compares the epoch's true flows with the merged rows that `rows` has seen.
void count_true_flows(const GroundTruth& truth, size_t epoch_index, FlowSample part,
                      const EgressSample& egresses, RowChecker& rows,
                      PartResult::EpochResult& result) {
  FlowCounts& counts = result.counts;
  counts.ingress_flow_counts.resize(truth.get_scenario().topology.get_router_count());
  truth.get_traffic().visit_flows(epoch_index, part, [&](uint64_t flow_id) {
    const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
    const Counters counters = truth.count_packets(flow, epoch_index);
    if (counters.packets == 0) return;
    counts.true_byte_count += counters.bytes;
    if (truth.get_forwarding().has_reentry(flow.selector)) {
      counts.reentering_byte_count += counters.bytes;
    }
    const bool is_missing = !rows.has_merged_row(flow_id);
    if (is_missing) rows.add_unrecorded_flow(flow, counters);
    if (!truth.is_counted(counters, epoch_index)) return;
    ++counts.true_flow_count;
    ++counts.ingress_flow_counts[flow.selector.source];
    counts.missing_flow_count += is_missing;
    counts.flood_flow_count += flow.is_flood;
    counts.missing_flood_flow_count += is_missing && flow.is_flood;
    if (!flow.is_flood && !truth.get_scenario().floods.empty())
      count_flow_beside_floods(truth, flow, is_missing, counts);
    counts.down_router_flow_count += !is_missing && !rows.has_healthy_record(flow_id);
    if (is_missing && egresses.contains(flow.selector.target)) {
      result.missing_flow_ids.push_back(flow_id);
    }
  });
}

// Groups the sample's counted flows to `egresses`, except those of `floods`. `missing_flow_ids`
// must be ascending.
std::vector<PathTally> tally_paths(const GroundTruth& truth, size_t epoch_index, FlowSample sample,
                                   const EgressSample& egresses,
                                   std::span<const uint64_t> missing_flow_ids,
                                   std::span<const FloodPrefix> floods = {}) {
  absl::flat_hash_map<uint64_t, PathTally> tallies_by_hash;
  truth.get_traffic().visit_flows(epoch_index, sample, [&](uint64_t flow_id) {
    const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
    if (!egresses.contains(flow.selector.target)) return;
    if (!floods.empty()) {
      const FlowKey key = truth.get_traffic().get_key(flow_id);
      if (std::ranges::any_of(floods,
                              [&](const FloodPrefix& flood) { return flood.matches_flow(key); }))
        return;
    }
    const Counters counters = truth.count_packets(flow, epoch_index);
    if (counters.packets == 0 || !truth.is_counted(counters, epoch_index)) return;
    const bool is_missing = std::ranges::binary_search(missing_flow_ids, flow_id);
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

EpochResult check_epoch_rows(const GroundTruth& truth, const Observations& observations,
                             const EpochRowReader& read_rows, const OracleOptions& options,
                             FlowSample part, size_t epoch_index) {
  PartResult::EpochResult flows;
  Violations violations = make_epoch_violations(epoch_index);
  RowChecker rows(truth, observations, options, part, epoch_index, flows.counts, violations);
  read_rows(epoch_index, RowKind::kFlows, std::bind_front(&RowChecker::add_flows, &rows));
  read_rows(epoch_index, RowKind::kRecords, std::bind_front(&RowChecker::add_records, &rows));
  rows.check_rows();
  check_removed_flows(truth, read_rows, epoch_index, rows.take_removed_flow_ids(), violations);
  const EgressSample egresses(truth.get_scenario(), options.egress_count, epoch_index);
  count_true_flows(truth, epoch_index, part, egresses, rows, flows);
  return {std::move(flows), violations.get_messages(), rows.take_excesses()};
}

// Acknowledged records are read back (promise 2), and no router exceeds its budget (3).
void check_record_counts(const Scenario& scenario, const Observations& observations,
                         size_t epoch_index, EpochVerdict& verdict, Violations& violations) {
  std::vector<uint64_t> saved_counts(scenario.topology.get_router_count());
  for (const auto& [batch, record_count] : observations.saved_record_counts) {
    if (batch.epoch_index == epoch_index) saved_counts[batch.router] += record_count;
  }
  for (size_t router = 0; router < saved_counts.size(); ++router) {
    const std::string& name = scenario.topology.router_names[router];
    const uint64_t record_count = verdict.record_counts.at(router);
    if (record_count < saved_counts[router]) {
      violations.add_violation("router {}: {} records were acknowledged, {} were read back", name,
                               saved_counts[router], record_count);
    }
    if (record_count > scenario.record_budgets[router]) {
      violations.add_violation("router {}: {} records exceed its budget of {}", name, record_count,
                               scenario.record_budgets[router]);
    }
    verdict.peak_table_utilization =
        std::max(verdict.peak_table_utilization,
                 compute_share(record_count, scenario.record_budgets[router]));
  }
}

// The bounds and refusals without floods are held to the same checks, for the flows of `tallies`.
void check_report_without_floods(const GroundTruth& truth, size_t epoch_index,
                                 const ObservedEpoch& observed, std::span<const PathTally> tallies,
                                 const OracleOptions& options, Violations& violations) {
  EpochVerdict verdict{.sample_divisor = options.sample_divisor};
  for (const PathTally& tally : tallies) {
    verdict.true_flow_count += tally.flow_count;
    verdict.missing_flow_count += tally.missing_count;
  }
  std::vector<ObservedReport> reports = observed.reports;  // They must meet the deadline.
  reports.push_back(*observed.report_without_floods);
  Violations found("without floods, ");
  check_reports(truth, epoch_index, reports, tallies, options.shard_count, verdict, found);
  for (const std::string& message : found.get_messages()) violations.add_violation("{}", message);
}

void check_epoch(const GroundTruth& truth, const Observations& observations,
                 std::span<const PartResult> parts, const OracleOptions& options,
                 size_t epoch_index, EpochVerdict& verdict, Violations& violations) {
  const Scenario& scenario = truth.get_scenario();
  const ObservedEpoch& observed = observations.epochs[epoch_index];
  std::vector<uint64_t> missing_flow_ids;
  for (const PartResult& part : parts) {
    const PartResult::EpochResult& result = part.epochs.at(epoch_index);
    std::ranges::copy(result.missing_flow_ids, std::back_inserter(missing_flow_ids));
  }
  std::ranges::sort(missing_flow_ids);
  if (options.sample_divisor > 1) verdict.record_counts = observed.record_counts;
  check_record_counts(scenario, observations, epoch_index, verdict, violations);
  const std::vector<uint32_t> budgets = list_sample_budgets(scenario, options);
  for (size_t router = 0; router < budgets.size(); ++router) {
    verdict.ingress_only_flow_count +=
        std::min<uint64_t>(verdict.ingress_flow_counts.at(router), budgets[router]);
  }

  const FlowSample sample = select_sample_part(options);
  const EgressSample egresses(scenario, options.egress_count, epoch_index);
  std::vector<PathTally> tallies =
      tally_paths(truth, epoch_index, sample, egresses, missing_flow_ids);
  check_reports(truth, epoch_index, observed.reports, tallies, options.shard_count, verdict,
                violations);
  if (const auto& others = observed.report_without_floods) {
    check_report_without_floods(
        truth, epoch_index, observed,
        tally_paths(truth, epoch_index, sample, egresses, missing_flow_ids, others->flood_prefixes),
        options, violations);
  }
  if (!options.computes_table_space) return;
  if (!egresses.get_routers().empty()) {
    tallies = tally_paths(truth, epoch_index, sample, EgressSample(scenario, 0, epoch_index), {});
  }
  const uint64_t recordable_count =
      count_recordable_flows(group_flows_by_routers(truth, epoch_index, tallies), budgets);
  verdict.table_space_coverage =
      1 - compute_share(verdict.true_flow_count - recordable_count, verdict.true_flow_count);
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

void FlowCounts::add_counts(const FlowCounts& other) {
  for (const auto member :
       {&FlowCounts::true_flow_count, &FlowCounts::missing_flow_count,
        &FlowCounts::flood_flow_count, &FlowCounts::missing_flood_flow_count,
        &FlowCounts::merged_flow_count, &FlowCounts::record_count,
        &FlowCounts::displacing_record_count, &FlowCounts::rerouted_record_count,
        &FlowCounts::true_byte_count, &FlowCounts::reentering_byte_count,
        &FlowCounts::merged_byte_count, &FlowCounts::down_router_flow_count}) {
    this->*member += other.*member;
  }
  add_router_counts(record_counts, other.record_counts);
  add_router_counts(ingress_flow_counts, other.ingress_flow_counts);
  victim_flows = victim_flows + other.victim_flows;
  add_router_counts(bystander_flows_by_ingress, other.bystander_flows_by_ingress);
  add_router_counts(bystander_flows_by_egress, other.bystander_flows_by_egress);
}

// Captured flows have any ports, so they can be checked only as a whole.
FlowSample select_sample_part(const OracleOptions& options, size_t part_index, size_t part_count) {
  if (options.sample_divisor == 1 && part_count == 1) return {};
  return select_flow_sample(options.sample_divisor, part_index, part_count);
}

PartResult check_part(const GroundTruth& truth, const Observations& observations,
                      const EpochRowReader& read_rows, const OracleOptions& options,
                      FlowSample part) {
  std::vector<EpochResult> results(truth.get_scenario().epoch_count);
  run_epoch_tasks(truth, options, [&](size_t index) {
    results[index] = check_epoch_rows(truth, observations, read_rows, options, part, index);
  });
  PartResult total = {.merge_loss_byte_count = count_merge_loss_bytes(results),
                      .violations = check_counters(truth.get_traffic(), results)};
  for (EpochResult& result : results) {
    total.epochs.push_back(std::move(result.flows));
    std::ranges::copy(result.violations, std::back_inserter(total.violations));
  }
  return total;
}

RunVerdict sum_parts(std::span<const PartResult> parts, const OracleOptions& options) {
  RunVerdict run;
  int64_t merge_loss_byte_count = 0;
  for (const PartResult& part : parts) {
    run.epochs.resize(part.epochs.size());
    for (size_t index = 0; index < part.epochs.size(); ++index) {
      run.epochs[index].sample_divisor = options.sample_divisor;
      run.epochs[index].add_counts(part.epochs[index].counts);
    }
    merge_loss_byte_count += part.merge_loss_byte_count;
    std::ranges::copy(part.violations, std::back_inserter(run.violations));
  }
  uint64_t true_byte_count = 0;
  int64_t missing_byte_count = 0;
  for (const EpochVerdict& epoch : run.epochs) {
    true_byte_count += epoch.true_byte_count;
    missing_byte_count += static_cast<int64_t>(epoch.true_byte_count - epoch.merged_byte_count);
    run.worst_missing_flow_share =
        std::max(run.worst_missing_flow_share,
                 compute_share(epoch.missing_flow_count, epoch.true_flow_count));
  }
  run.missing_byte_share = compute_share(missing_byte_count, true_byte_count);
  run.merge_loss_byte_share = compute_share(merge_loss_byte_count, true_byte_count);
  return run;
}

RunVerdict check_run(const GroundTruth& truth, const Observations& observations,
                     std::span<const PartResult> parts, const OracleOptions& options) {
  RunVerdict run = sum_parts(parts, options);
  run.is_complete = true;
  std::vector<std::vector<std::string>> epoch_violations(run.epochs.size());
  run_epoch_tasks(truth, options, [&](size_t index) {
    Violations violations = make_epoch_violations(index);
    check_epoch(truth, observations, parts, options, index, run.epochs.at(index), violations);
    epoch_violations[index] = violations.get_messages();
  });
  for (const std::vector<std::string>& violations : epoch_violations) {
    std::ranges::copy(violations, std::back_inserter(run.violations));
  }
  const auto has_traffic = [](const EpochVerdict& epoch) { return epoch.true_byte_count > 0; };
  if (std::ranges::any_of(run.epochs, has_traffic) && observations.saved_record_counts.empty()) {
    run.violations.emplace_back("no batch was acknowledged");
  }
  return run;
}

}  // namespace flowstitch::testbed

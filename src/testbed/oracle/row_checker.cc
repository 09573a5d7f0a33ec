#include "testbed/oracle/row_checker.h"

#include <set>

namespace flowstitch::testbed {
namespace {

uint64_t weigh_counters(uint64_t flow_id, uint64_t packets, uint64_t bytes) {
  return (derive_random(flow_id, 0) | 1) * packets + (derive_random(flow_id, 1) | 1) * bytes;
}

}  // namespace

RowChecker::RowChecker(const GroundTruth& truth, const Observations& observations,
                       const OracleOptions& options, FlowSample part, size_t epoch_index,
                       FlowCounts& counts, Violations& violations)
    : truth_(truth),
      observations_(observations),
      options_(options),
      part_(part),
      epoch_index_(epoch_index),
      counts_(counts),
      violations_(violations),
      down_routers_(truth.get_scenario().list_down_routers(epoch_index)),
      fenced_routers_(list_fenced_routers(truth.get_scenario(), observations, options.shard_count,
                                          epoch_index)),
      all_states_(options.sample_divisor > 1 ? 0 : truth.get_traffic().get_flow_count()) {
  counts.record_counts.resize(truth.get_scenario().topology.get_router_count());
}

RowChecker::FlowState RowChecker::get_state(uint64_t flow_id) const {
  if (!all_states_.empty()) return all_states_[flow_id];
  const auto entry = sampled_states_.find(flow_id);
  return entry == sampled_states_.end() ? FlowState() : entry->second;
}

std::optional<uint64_t> RowChecker::find_flow_id(const FlowRow& row) {
  const std::optional<uint64_t> flow_id = truth_.get_traffic().find_flow_id(row.key);
  if (!flow_id) violations_.add_violation("flow {} was never sent", describe_flow_key(row.key));
  return flow_id && part_.contains(row.key) ? flow_id : std::nullopt;
}

std::string RowChecker::describe_flow(uint64_t flow_id) const {
  return describe_flow_key(truth_.get_traffic().get_key(flow_id));
}

void RowChecker::add_flows(std::span<const FlowRow> rows) {
  for (const FlowRow& row : rows) {
    const std::optional<uint64_t> flow_id = find_flow_id(row);
    if (!flow_id) continue;
    ++counts_.merged_flow_count;
    counts_.merged_byte_count += row.counters.bytes;
    FlowState& state = emplace_state(*flow_id);
    unpaired_flow_count_ += !state.has_merged_row;
    if (state.has_merged_row) {
      violations_.add_violation("flow {} has several merged rows", describe_flow(*flow_id));
    }
    state.has_merged_row = true;
    contribution_checksum_ += weigh_counters(*flow_id, row.counters.packets, row.counters.bytes);
    const Counters expected =
        truth_.count_packets(truth_.get_traffic().get_flow(*flow_id), epoch_index_);
    state.is_undercounted = row.counters.bytes < expected.bytes;
    if (row.counters.packets != expected.packets || row.counters.bytes != expected.bytes) {
      excesses_.push_back({*flow_id, static_cast<int64_t>(row.counters.packets - expected.packets),
                           static_cast<int64_t>(row.counters.bytes - expected.bytes)});
    }
  }
}

void RowChecker::add_records(std::span<const FlowRow> rows) {
  auto owner_entry = owner_indexes_.end();
  for (const FlowRow& row : rows) {
    const std::optional<uint64_t> flow_id = find_flow_id(row);
    if (!flow_id) continue;
    ++counts_.record_count;
    ++counts_.record_counts.at(row.context.router);
    FlowState& state = emplace_state(*flow_id);
    if (row.merged_bytes < row.counters.bytes && state.is_undercounted) {
      excesses_.push_back(
          {.flow_id = *flow_id,
           .removed_bytes = static_cast<int64_t>(row.counters.bytes - row.merged_bytes)});
    }
    if ((row.status == RecordStatus::kDuplicate) != (row.merged_packets == 0) ||
        row.merged_packets > row.counters.packets || row.merged_bytes > row.counters.bytes) {
      violations_.add_violation("flow {}: a record's contribution contradicts its other fields",
                                describe_flow(*flow_id));
    }
    if (state.has_record || row.status != RecordStatus::kUnique) state.is_irregular = true;
    if (!state.has_record) unpaired_flow_count_ += state.has_merged_row ? -1 : 1;
    state.has_record = true;
    if (!down_routers_.contains(row.context.router)) state.has_healthy_record = true;
    contribution_checksum_ -= weigh_counters(*flow_id, row.merged_packets, row.merged_bytes);
    const Owner owner(row.version, row.context.router);
    if (owner_entry == owner_indexes_.end() || owner_entry->first != owner) {
      owner_entry = owner_indexes_.try_emplace(owner, owners_.size()).first;
      if (owner_entry->second == owners_.size()) owners_.push_back(owner);
    }
    records_.push_back({static_cast<uint64_t>(row.status), owner_entry->second, *flow_id});
  }
}

void RowChecker::check_rows() {
  if (contribution_checksum_ != 0) {
    violations_.add_violation("merged counters differ from the sums of their records' parts");
  }
  if (unpaired_flow_count_ > 0) {
    violations_.add_violation("some flows have only a merged row or only records");
  }
  check_versions();
  for (const ObservedReport& report : observations_.epochs[epoch_index_].reports) {
    for (const ObservedReport::Gap& gap : report.gaps) {
      if (gap.reason == "overflow") overflowed_routers_.insert(gap.router);
    }
  }

  std::erase_if(records_,
                [&](RecordEntry record) { return !get_state(record.flow_id).is_irregular; });
  std::ranges::sort(records_, {}, [](RecordEntry record) { return uint64_t{record.flow_id}; });
  for (auto first = records_.begin(); first != records_.end();) {
    const auto end = std::find_if(
        first, records_.end(), [&](RecordEntry other) { return other.flow_id != first->flow_id; });
    check_flow_records({first, end});
    first = end;
  }
  records_ = std::vector<RecordEntry>();
}

void RowChecker::check_flow_records(std::span<const RecordEntry> records) {
  const TrafficFlow flow = truth_.get_traffic().get_flow(records[0].flow_id);
  std::map<RecordStatus, size_t> status_counts;
  std::map<uint32_t, std::set<RouterId>> routers_by_version;
  size_t full_table_count = 0;
  for (const RecordEntry record : records) {
    ++status_counts[static_cast<RecordStatus>(record.status)];
    const auto& [version, router] = owners_[record.owner_index];
    routers_by_version[version].insert(router);
    full_table_count += overflowed_routers_.count(router);
  }
  counts_.displacing_record_count += std::min(full_table_count, records.size() - 1);
  const size_t path_count = truth_.list_paths(flow, epoch_index_, epoch_index_).size();
  counts_.rerouted_record_count += std::clamp<size_t>(path_count, 1, records.size()) - 1;
  const size_t contributor_count = records.size() - status_counts[RecordStatus::kDuplicate];
  if (contributor_count == 0) removed_flow_ids_.push_back(flow.id);
  if (status_counts[RecordStatus::kUnique] != (contributor_count == 1 ? 1 : 0)) {
    violations_.add_violation("flow {}: its {} contributing records have the wrong status",
                              describe_flow(flow.id), contributor_count);
  }
  if (!options_.allows_overlap && !fenced_routers_.empty())
    check_fenced_records(flow, routers_by_version);
  const auto has_one_owner = [](const auto& entry) { return entry.second.size() == 1; };
  if (options_.allows_overlap || std::ranges::all_of(routers_by_version, has_one_owner)) return;

  const std::vector<RouterPath> paths = list_nearby_paths(flow);
  for (const auto& [version, routers] : routers_by_version) {
    const auto entry = observations_.versions.find(version);
    if (entry == observations_.versions.end()) continue;
    if (routers.size() <= paths.size()) continue;
    if (std::ranges::all_of(paths, [&](const RouterPath& path) {
          return truth_.get_routes().is_routed(entry->second.link_event_count, path);
        })) {
      violations_.add_violation("flow {} is recorded twice under version {} on a planned path",
                                describe_flow(flow.id), version);
    }
  }
}

// A skewed clock may put a packet of an adjacent epoch into this one.
std::vector<RouterPath> RowChecker::list_nearby_paths(const TrafficFlow& flow) const {
  return truth_.list_paths(flow, std::max<size_t>(epoch_index_, 1) - 1,
                           std::min(epoch_index_ + 1, truth_.get_scenario().epoch_count - 1));
}

// A fenced router records under its former version, which may overlap with others on new routes.
void RowChecker::check_fenced_records(
    const TrafficFlow& flow, const std::map<uint32_t, std::set<RouterId>>& routers_by_version) {
  const std::vector<RouterPath> paths = list_nearby_paths(flow);
  std::set<RouterId> routers;
  for (const auto& [version, owners] : routers_by_version) {
    const auto entry = observations_.versions.find(version);
    if (entry != observations_.versions.end() && paths.size() == 1 &&
        truth_.get_routes().is_routed(entry->second.link_event_count, paths[0])) {
      routers.insert(owners.begin(), owners.end());
    }
  }
  for (const RouterId router : routers) {
    if (routers.size() == 1 || !fenced_routers_.contains(router)) continue;
    violations_.add_violation("flow {} is recorded by the fenced router {} and by another one",
                              describe_flow(flow.id),
                              truth_.get_scenario().topology.router_names[router]);
  }
}

void RowChecker::check_versions() {
  const Scenario& scenario = truth_.get_scenario();
  for (const auto& [version, router] : owners_) {
    if (observations_.versions.contains(version)) continue;
    violations_.add_violation("router {} has records of version {}, which the API does not list",
                              scenario.topology.router_names[router], version);
  }
}

void RowChecker::add_unrecorded_flow(const TrafficFlow& flow, const Counters& true_counters) {
  // The deficit matters only if another epoch can hold the flow's packets.
  const Scenario& scenario = truth_.get_scenario();
  int64_t offset_us = scenario.clock_skew_us;
  for (const auto& entry : scenario.clock_offsets_us) {
    offset_us = std::max(offset_us, std::abs(entry.second));
  }
  const TimeSpan epoch = scenario.get_epoch_span(epoch_index_);
  if (flow.is_long_lived || !epoch.contains(true_counters.first_us - offset_us) ||
      !epoch.contains(true_counters.last_us + offset_us +
                      truth_.get_forwarding().get_max_transit_us())) {
    excesses_.push_back({flow.id, -static_cast<int64_t>(true_counters.packets),
                         -static_cast<int64_t>(true_counters.bytes)});
  }
}

}  // namespace flowstitch::testbed

#include <toml++/toml.h>

#include <algorithm>
#include <charconv>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/node_id.h"
#include "common/config/deployment.h"
#include "common/formats/network_files.h"
#include "testbed/scenario/scenario.h"
#include "testbed/scenario/table_fields.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kMaxFileBytes = size_t{16} << 20;
constexpr double kMaxEpochSeconds = 3600;
constexpr int64_t kMaxEpochCount = 10'000;
constexpr double kMaxSeconds = kMaxEpochSeconds * kMaxEpochCount;
constexpr double kMaxMeanPacketCount = 1000;
constexpr int64_t kMaxPrefixCount = 1'500'000;
constexpr double kMaxSurgeFactor = 10'000;
constexpr double kMaxFloodFlowsPerSecond = 100e6;
constexpr double kMaxDemandDeviation = 2;
constexpr int64_t kMaxEdgePortCount = 4096;
constexpr double kMaxPathDelayMs = 10'000;
constexpr double kMaxRoutingDelaySeconds = 20;  // Routing history must precede the report deadline.
constexpr double kMaxClockOffsetMs = 3'600'000;

RouterId find_router(const TableFields& fields, std::string_view key, std::string_view name,
                     const Topology& topology) {
  const auto position = std::ranges::find(topology.router_names, name);
  if (position == topology.router_names.end()) {
    fields.reject_value(key, fmt::format("names router \"{}\", which the topology lacks", name));
  }
  return static_cast<RouterId>(position - topology.router_names.begin());
}

RouterId read_router(const TableFields& fields, std::string_view key, const Topology& topology) {
  return find_router(fields, key, fields.get_string(key), topology);
}

ProcessId read_process(const TableFields& fields, const Topology& topology) {
  const std::string text = fields.get_string("node");
  if (text == "feed") return kFeedProcess;
  if (text == "controller:leader") return kLeaderProcess;
  const std::string_view name = std::string_view(text).substr(text.find(':') + 1);
  if (text.starts_with("router:")) {
    return {ProcessRole::kRouter, find_router(fields, "node", name, topology)};
  }
  uint16_t index = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), index);
  for (const auto role : {ProcessRole::kEtcd, ProcessRole::kCollector, ProcessRole::kController}) {
    if (error == std::errc() && text == fmt::format("{}:{}", get_role_name(role), index)) {
      return {role, index};
    }
  }
  fields.reject_value("node",
                      "must be router:NAME, collector:INDEX, controller:leader, "
                      "controller:INDEX, etcd:INDEX or feed");
}

TimeSpan read_span(const TableFields& fields) {
  const int64_t begin_us = convert_to_us(fields.get_number("at", 0, kMaxSeconds));
  return {begin_us, begin_us + convert_to_us(fields.get_number("duration", 0, kMaxSeconds))};
}

Scenario::LinkChange read_link_change(const TableFields& fields, LinkChangeKind kind,
                                      const Topology& topology) {
  Scenario::LinkChange change{convert_to_us(fields.get_number("at", 0, kMaxSeconds)), kind,
                              read_router(fields, "source", topology),
                              read_router(fields, "target", topology)};
  if (topology.find_link(change.source, change.target) == nullptr) {
    fields.reject_value("target", "has no link to `source`");
  }
  if (kind == LinkChangeKind::kWeight) {
    fields.check_keys({"at", "kind", "source", "target", "weight"});
    change.weight = static_cast<uint32_t>(fields.get_integer("weight", 1, UINT32_MAX));
  } else {
    fields.check_keys({"at", "kind", "source", "target"});
  }
  return change;
}

RouterId read_router_pattern(const TableFields& fields, std::string_view key,
                             const Topology& topology) {
  return fields.get_string(key) == "*" ? kNoRouter : read_router(fields, key, topology);
}

Scenario::Surge read_surge(const TableFields& fields, const Topology& topology) {
  fields.check_keys({"at", "kind", "source", "target", "factor", "duration"});
  return {read_span(fields), read_router_pattern(fields, "source", topology),
          read_router_pattern(fields, "target", topology),
          fields.get_number("factor", 1, kMaxSurgeFactor)};
}

void read_flood(const TableFields& fields, Scenario& scenario) {
  fields.check_keys({"at", "kind", "source", "target", "flows_per_second", "duration", "pattern",
                     "prefix_length", "ip_version"});
  if (!scenario.capture_path.empty()) {
    fields.reject_value("kind", "cannot be flood together with `traffic.capture`");
  }
  Scenario::Flood flood{read_span(fields), read_router_pattern(fields, "source", scenario.topology),
                        read_router(fields, "target", scenario.topology),
                        fields.get_number("flows_per_second", 0, kMaxFloodFlowsPerSecond)};
  const std::string pattern = fields.has_key("pattern") ? fields.get_string("pattern") : "spoofed";
  int max_prefix_length = flood.prefix_length;
  if (pattern == "scan") {
    flood.pattern = FloodPattern::kScan;
    flood.prefix_length = Scenario::Flood::kMinPrefixLength;
    max_prefix_length = Scenario::Flood::kMaxScanPrefixLength;
  } else if (pattern != "spoofed") {
    fields.reject_value("pattern", "must be spoofed or scan");
  }
  if (fields.has_key("prefix_length")) {
    flood.prefix_length = static_cast<int>(
        fields.get_integer("prefix_length", Scenario::Flood::kMinPrefixLength, max_prefix_length));
  }
  if (fields.has_key("ip_version")) {
    const int64_t ip_version = fields.get_integer("ip_version", 4, 6);
    if (ip_version == 5) fields.reject_value("ip_version", "must be 4 or 6");
    flood.is_ipv6 = ip_version == 6;
  }
  // Traffic enters and leaves at edge routers only, so the flood's routers become such.
  const std::vector<RouterId> edge_routers = scenario.list_edge_routers();
  for (const RouterId router : std::set{flood.source, flood.target}) {
    if (router == kNoRouter || std::ranges::binary_search(edge_routers, router)) continue;
    scenario.demands.push_back({router, router, 0});
  }
  scenario.floods.push_back(flood);
}

void read_fault(const TableFields& fields, FaultKind kind, Scenario& scenario) {
  fields.check_keys({"at", "kind", "node", "duration"});
  const std::string node = fields.get_string("node");
  if (!node.starts_with("site:")) {
    return scenario.faults.push_back(
        {read_span(fields), kind, read_process(fields, scenario.topology)});
  }
  if (kind == FaultKind::kWipe) {
    fields.reject_value("kind", "must be kill, pause or partition for a site");
  }
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    if (node != fmt::format("site:{}", index)) continue;
    return scenario.site_faults.push_back({read_span(fields), kind, index});
  }
  fields.reject_value("node", fmt::format("must have a site index below {}", kReplicaCount));
}

void read_event(const TableFields& fields, Scenario& scenario) {
  const std::string name = fields.get_string("kind");
  if (name == "flood") return read_flood(fields, scenario);
  if (name == "surge") return scenario.surges.push_back(read_surge(fields, scenario.topology));
  for (const auto kind : {LinkChangeKind::kDown, LinkChangeKind::kUp, LinkChangeKind::kWeight}) {
    if (name != get_kind_name(kind)) continue;
    return scenario.link_changes.push_back(read_link_change(fields, kind, scenario.topology));
  }
  for (const auto kind :
       {FaultKind::kKill, FaultKind::kWipe, FaultKind::kPause, FaultKind::kPartition}) {
    if (name != get_kind_name(kind)) continue;
    return read_fault(fields, kind, scenario);
  }
  fields.reject_value(
      "kind",
      "must be link_down, link_up, link_weight, surge, flood, kill, wipe, pause or partition");
}

void read_traffic(const TableFields& fields, Scenario& scenario) {
  fields.check_keys({"ipv6_share", "long_lived_share", "mean_packets_per_flow", "detour_share",
                     "discard_share", "reentry_share", "prefix_count", "busy_address_share",
                     "bidirectional_share", "burstiness", "drift_per_epoch", "edge_port_count",
                     "capture"});
  scenario.ipv6_share = fields.get_number("ipv6_share", 0, 1, scenario.ipv6_share);
  scenario.long_lived_share =
      fields.get_number("long_lived_share", 0, 1, scenario.long_lived_share);
  scenario.mean_packets_per_flow = fields.get_number(
      "mean_packets_per_flow", 1, kMaxMeanPacketCount, scenario.mean_packets_per_flow);
  scenario.detour_share = fields.get_number("detour_share", 0, 1, 0);
  scenario.discard_share = fields.get_number("discard_share", 0, 1, 0);
  scenario.reentry_share = fields.get_number("reentry_share", 0, 1, 0);
  if (fields.has_key("prefix_count")) {
    scenario.prefix_count =
        static_cast<uint32_t>(fields.get_integer("prefix_count", 0, kMaxPrefixCount));
  }
  scenario.busy_address_share = fields.get_number("busy_address_share", 0, 1, 0);
  if (scenario.busy_address_share > 0 && scenario.prefix_count == 0) {
    fields.reject_value("busy_address_share", "requires `prefix_count`");
  }
  scenario.bidirectional_share = fields.get_number("bidirectional_share", 0, 1, 0);
  scenario.burstiness = fields.get_number("burstiness", 0, kMaxDemandDeviation, 0);
  scenario.drift_per_epoch = fields.get_number("drift_per_epoch", 0, kMaxDemandDeviation, 0);
  if (fields.has_key("edge_port_count")) {
    scenario.edge_port_count =
        static_cast<uint16_t>(fields.get_integer("edge_port_count", 1, kMaxEdgePortCount));
  }
  if (fields.has_key("capture")) scenario.capture_path = fields.get_path("capture");
}

DelayRange read_delay_range(const TableFields& fields, std::string_view key, double max_seconds) {
  if (!fields.has_key(key)) return {};
  const toml::node_view delays(fields.get_node(key));
  const double minimum = delays[0].value_or(-1.0);
  const double maximum = delays[1].value_or(-1.0);
  if (delays[2] || !(0 <= minimum && minimum <= maximum && maximum <= max_seconds)) {
    fields.reject_value(key,
                        fmt::format("must be [min, max] with 0 <= min <= max <= {}", max_seconds));
  }
  return {convert_to_us(minimum), convert_to_us(maximum)};
}

void read_network(const TableFields& fields, Scenario& scenario) {
  fields.check_keys({"assignment_delay_seconds", "clock_skew_ms", "path_delay_ms",
                     "convergence_seconds", "feed_time_error_seconds"});
  const double max_ms = convert_to_seconds(scenario.epoch_us) * 1000 / 10;
  scenario.clock_skew_us = convert_to_us(fields.get_number("clock_skew_ms", 0, max_ms, 0) / 1000);
  scenario.path_delay_us = convert_to_us(
      fields.get_number("path_delay_ms", 0, std::min(2 * max_ms, kMaxPathDelayMs), 0) / 1000);
  scenario.assignment_delay =
      read_delay_range(fields, "assignment_delay_seconds", kMaxEpochSeconds);
  scenario.convergence_delay =
      read_delay_range(fields, "convergence_seconds", kMaxRoutingDelaySeconds);
  scenario.feed_time_error_us =
      convert_to_us(fields.get_number("feed_time_error_seconds", 0, kMaxRoutingDelaySeconds, 0));
}

toml::table parse_toml_file(const std::string& path) {
  try {
    return toml::parse(read_file(path, kMaxFileBytes));
  } catch (const toml::parse_error& error) {
    throw InputError("{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

}  // namespace

Scenario load_scenario(const std::string& path) {
  const toml::table document = parse_toml_file(path);
  const TableFields fields(path, document);
  fields.check_keys({"seed", "epoch_seconds", "epoch_count", "record_budget", "budgets", "topology",
                     "demands", "traffic", "network", "clock", "event"});
  Scenario scenario;
  scenario.seed = static_cast<uint64_t>(fields.get_integer("seed", INT64_MIN, INT64_MAX));
  scenario.epoch_us = convert_to_us(fields.get_number("epoch_seconds", 1, kMaxEpochSeconds));
  scenario.epoch_count = fields.get_integer("epoch_count", 1, kMaxEpochCount);
  const auto budget =
      static_cast<uint32_t>(fields.get_integer("record_budget", 1, kMaxRecordBudget));
  scenario.topology = read_topology(fields.get_path("topology"));
  scenario.demands = read_demands(fields.get_path("demands"), scenario.topology);
  scenario.record_budgets =
      fields.has_key("budgets")
          ? read_budgets(fields.get_path("budgets"), scenario.topology, budget)
          : std::vector(scenario.topology.get_router_count(), budget);
  read_traffic(fields.get_table("traffic"), scenario);
  read_network(fields.get_table("network"), scenario);
  for (const TableFields& clock : fields.get_tables("clock")) {
    clock.check_keys({"node", "offset_ms"});
    scenario.clock_offsets_us[read_process(clock, scenario.topology)] =
        convert_to_us(clock.get_number("offset_ms", -kMaxClockOffsetMs, kMaxClockOffsetMs) / 1000);
  }
  for (const TableFields& event : fields.get_tables("event")) read_event(event, scenario);
  std::ranges::stable_sort(scenario.link_changes, {}, &Scenario::LinkChange::time_us);
  const auto get_begin_us = [](const auto& fault) { return fault.span.begin_us; };
  std::ranges::stable_sort(scenario.faults, {}, get_begin_us);
  std::ranges::stable_sort(scenario.site_faults, {}, get_begin_us);
  return scenario;
}

}  // namespace flowstitch::testbed

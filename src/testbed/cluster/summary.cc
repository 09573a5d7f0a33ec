#include "testbed/cluster/summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/formats/text_table.h"
#include "testbed/cluster/phase_usage.h"

namespace flowstitch::testbed {
namespace {

using OrderedJson = nlohmann::ordered_json;

// Seconds from an epoch's end.
struct EpochDelays {
  std::optional<double> first_report;
  std::optional<double> complete_report;
  std::optional<double> query;
};

EpochDelays compute_delays(const Scenario& scenario, const Observations& observations,
                           size_t epoch_index) {
  const ObservedEpoch& epoch = observations.epochs[epoch_index];
  const int64_t end_us = scenario.get_epoch_span(epoch_index).end_us;
  EpochDelays delays;
  for (auto report = epoch.reports.rbegin(); report != epoch.reports.rend(); ++report) {
    delays.first_report = convert_to_seconds(report->received_us - end_us);
    if (is_report_complete(scenario, epoch_index, *report)) {
      delays.complete_report = delays.first_report;
    }
  }
  if (epoch.queryable_us) delays.query = convert_to_seconds(*epoch.queryable_us - end_us);
  return delays;
}

template <typename Value>
OrderedJson convert_to_json(const std::optional<Value>& value) {
  return value ? OrderedJson(*value) : OrderedJson();
}

std::string format_json(const OrderedJson& document) {
  return document.dump(1, ' ', false, OrderedJson::error_handler_t::replace) + '\n';
}

// The records of `routers`, duplicates included, as a share of the epoch's flows.
double compute_record_share(const std::set<RouterId>& routers, const EpochVerdict& verdict) {
  double record_count = 0;
  for (const RouterId router : routers) record_count += verdict.record_counts[router];
  return compute_share(record_count, verdict.true_flow_count * verdict.sample_divisor);
}

OrderedJson describe_verdict(const Scenario& scenario, const EpochVerdict& verdict) {
  OrderedJson causes = OrderedJson::array();
  for (const auto& [gap, flow_count] : verdict.missing_flow_counts_by_gap) {
    const auto& [router, reason] = gap;
    causes.push_back(
        {{"router", router == kNoRouter ? OrderedJson()
                                        : OrderedJson(scenario.topology.router_names[router])},
         {"reason", reason},
         {"flow_count", flow_count}});
  }
  return {{"path_checked_flow_count", verdict.path_checked_flow_count},
          {"ingress_only_flow_count", verdict.ingress_only_flow_count},
          {"merged_flow_count", verdict.merged_flow_count},
          {"record_count", verdict.record_count},
          {"extra_record_share", compute_share(verdict.record_count - verdict.merged_flow_count,
                                               verdict.merged_flow_count)},
          {"displacing_record_share",
           compute_share(verdict.displacing_record_count, verdict.merged_flow_count)},
          {"rerouted_record_share",
           compute_share(verdict.rerouted_record_count, verdict.merged_flow_count)},
          {"true_byte_count", verdict.true_byte_count},
          {"reentering_byte_count", verdict.reentering_byte_count},
          {"merged_byte_count", verdict.merged_byte_count},
          {"peak_table_utilization", verdict.peak_table_utilization},
          {"understatement", verdict.understatement},
          {"missing_flows_by_gap", causes}};
}

// Those of the last report.
OrderedJson describe_figures(const ObservedEpoch& epoch) {
  static const CoverageFigures kNoFigures;
  const CoverageFigures& figures =
      epoch.reports.empty() ? kNoFigures : epoch.reports.back().figures;
  const CoverageFigures& others =
      epoch.report_without_floods ? epoch.report_without_floods->figures : figures;
  std::vector<std::string> floods;
  if (!epoch.reports.empty())
    std::ranges::transform(epoch.reports.back().flood_prefixes, std::back_inserter(floods),
                           format_prefix_filter);
  return {
      {"flood_filters", floods},
      {"min_listed_coverage_without_floods", convert_to_json(others.min_listed_coverage)},
      {"min_coverage", convert_to_json(figures.min_coverage)},
      {"min_listed_coverage", convert_to_json(figures.min_listed_coverage)},
      {"min_steady_coverage", convert_to_json(epoch.min_steady_coverage)},
      {"unlisted_path_coverage", convert_to_json(figures.unlisted_path_coverage)},
      {"measured_flow_coverage", convert_to_json(figures.measured_flow_coverage)},
      {"measured_flow_coverage_interval", convert_to_json(figures.measured_flow_coverage_interval)},
      {"byte_coverage", convert_to_json(figures.byte_coverage)}};
}

// Those of the last report.
OrderedJson describe_gaps(const Scenario& scenario, const ObservedEpoch& epoch,
                          const EpochVerdict& verdict) {
  if (epoch.reports.empty()) return OrderedJson::object();
  std::set<std::string> reasons;
  double peak_load = verdict.peak_table_utilization;
  for (const ObservedReport::Gap& gap : epoch.reports.back().gaps) {
    reasons.insert(gap.reason);
    if (gap.router == kNoRouter) continue;
    peak_load = std::max(peak_load,
                         compute_share(verdict.record_counts[gap.router] + gap.refused_flow_count,
                                       scenario.record_budgets[gap.router]));
  }
  return {{"gap_reasons", reasons}, {"peak_offered_load", peak_load}};
}

OrderedJson describe_references(const OfflineResult& offline, const EpochVerdict& verdict) {
  // The offline plans do not count the slots of detoured and discarded flows.
  const double coverage = std::min(offline.coverage, verdict.table_space_coverage.value_or(1));
  const double early_shed_share = compute_share(offline.early_shed_flow_count,
                                                verdict.true_flow_count * verdict.sample_divisor);
  return {{"offline_coverage", coverage},
          {"offline_min_coverage", offline.min_coverage},
          {"offline_planned_coverage", offline.planned_coverage},
          {"best_total_coverage", offline.best_total_coverage},
          {"is_offline_plan_converged", offline.is_converged},
          {"table_space_coverage", convert_to_json(verdict.table_space_coverage)},
          {"unavoidable_regret", std::max(0.0, early_shed_share - (1 - coverage))}};
}

double find_max_surge_factor(const Scenario& scenario, size_t epoch_index) {
  double factor = 1;
  for (const Scenario::Surge& surge : scenario.surges) {
    if (surge.span.intersect(scenario.get_epoch_span(epoch_index)).get_length_us() > 0) {
      factor = std::max(factor, surge.factor);
    }
  }
  return factor;
}

OrderedJson describe_flows_beside_floods(const Scenario& scenario, const FlowCounts& counts) {
  const auto describe_loss = [](const FlowLoss& loss) {
    return OrderedJson{{"flow_count", loss.flow_count}, {"missing_flow_count", loss.missing_count}};
  };
  const auto describe_routers = [&](std::span<const FlowLoss> losses) {
    OrderedJson routers = OrderedJson::object();
    for (size_t router = 0; router < losses.size(); ++router) {
      if (losses[router].flow_count > 0)
        routers[scenario.topology.router_names[router]] = describe_loss(losses[router]);
    }
    return routers;
  };
  return {{"victim_flows", describe_loss(counts.victim_flows)},
          {"bystander_flows_by_ingress", describe_routers(counts.bystander_flows_by_ingress)},
          {"bystander_flows_by_egress", describe_routers(counts.bystander_flows_by_egress)}};
}

OrderedJson describe_epoch(const Scenario& scenario, const RunSummary& summary, size_t index) {
  const int64_t start_us = summary.start_us + scenario.get_epoch_span(index).begin_us;
  const EpochDelays delays = compute_delays(scenario, summary.observations, index);
  const std::set<RouterId> down_routers = scenario.list_down_routers(index);
  OrderedJson epoch = {{"epoch", start_us / scenario.epoch_us},
                       {"start_us", start_us},
                       {"first_report_delay_seconds", convert_to_json(delays.first_report)},
                       {"report_delay_seconds", convert_to_json(delays.complete_report)},
                       {"query_delay_seconds", convert_to_json(delays.query)},
                       {"report_count", summary.observations.epochs[index].reports.size()},
                       {"max_surge_factor", find_max_surge_factor(scenario, index)},
                       {"down_router_share",
                        compute_share(down_routers.size(), scenario.topology.get_router_count())}};
  epoch.update(describe_figures(summary.observations.epochs[index]));
  if (!summary.verdict.epochs.empty()) {
    const FlowCounts& counts = summary.verdict.epochs[index];
    epoch.update({{"true_flow_count", counts.true_flow_count},
                  {"missing_flow_count", counts.missing_flow_count},
                  {"flood_flow_count", counts.flood_flow_count},
                  {"missing_flood_flow_count", counts.missing_flood_flow_count}});
    if (!scenario.floods.empty()) epoch.update(describe_flows_beside_floods(scenario, counts));
  }
  if (summary.verdict.is_complete) {
    epoch.update(describe_verdict(scenario, summary.verdict.epochs[index]));
    const EpochVerdict& verdict = summary.verdict.epochs[index];
    epoch.update(describe_gaps(scenario, summary.observations.epochs[index], verdict));
    epoch["down_router_flow_share"] =
        compute_share(verdict.down_router_flow_count, verdict.true_flow_count);
    epoch["down_router_record_share"] = compute_record_share(down_routers, verdict);
  }
  epoch["timeline"] = describe_timeline(scenario, summary.hosts, index,
                                        summary.observations.epochs[index].timeline);
  if (!summary.offline_results.empty()) {
    const bool is_checked = !summary.verdict.epochs.empty();
    epoch.update(describe_references(summary.offline_results[index],
                                     is_checked ? summary.verdict.epochs[index] : EpochVerdict()));
  }
  return epoch;
}

// The first version that knows each link change, and the first that load causes in each surge.
OrderedJson describe_reactions(const Scenario& scenario, const Observations& observations) {
  OrderedJson reactions = OrderedJson::array();
  const auto add_reaction = [&](const char* kind, int64_t time_us, const auto& is_reaction) {
    const auto entry = std::ranges::find_if(observations.versions, [&](const auto& candidate) {
      return is_reaction(candidate.second);
    });
    OrderedJson reaction = {{"kind", kind}, {"at", convert_to_seconds(time_us)}};
    if (entry != observations.versions.end()) {
      reaction["version"] = entry->first;
      reaction["delay_seconds"] = convert_to_seconds(entry->second.send_us - time_us);
    }
    reactions.push_back(reaction);
  };
  for (size_t index = 0; index < scenario.link_changes.size(); ++index) {
    const Scenario::LinkChange& change = scenario.link_changes[index];
    add_reaction(get_kind_name(change.kind), change.time_us,
                 [&](const ObservedVersion& version) { return version.link_event_count > index; });
  }
  std::set<int64_t> surge_starts_us;
  for (const Scenario::Surge& surge : scenario.surges) {
    if (!surge_starts_us.insert(surge.span.begin_us).second) continue;
    add_reaction("surge", surge.span.begin_us, [&](const ObservedVersion& version) {
      return version.cause == "load" && surge.span.contains(version.send_us);
    });
  }
  return reactions;
}

// Adds the other hosts' nearest samples to each sample of the first host.
std::vector<ResourceSample> combine_resource_samples(std::span<const HostResult> hosts) {
  std::vector<ResourceSample> totals = hosts.front().resource_samples;
  for (const HostResult& host : hosts.subspan(1)) {
    if (host.resource_samples.empty()) continue;
    for (ResourceSample& total : totals) {
      const auto nearest = std::ranges::min_element(
          host.resource_samples, {},
          [&](const ResourceSample& sample) { return std::abs(sample.time_us - total.time_us); });
      for (const auto& [role, usage] : nearest->roles) {
        RoleUsage& sum = total.roles[role];
        sum = {sum.cpu_seconds + usage.cpu_seconds,
               sum.total_resident_bytes + usage.total_resident_bytes,
               std::max(sum.max_resident_bytes, usage.max_resident_bytes),
               std::max(sum.max_anonymous_bytes, usage.max_anonymous_bytes)};
      }
    }
  }
  return totals;
}

OrderedJson describe_host(const HostResult& host) {
  OrderedJson cpu_seconds = OrderedJson::object();
  if (!host.resource_samples.empty()) {
    for (const auto& [role, usage] : host.resource_samples.back().roles) {
      cpu_seconds[role] = usage.cpu_seconds;
    }
  }
  return {{"host", host.host},
          {"process_count", host.node_roles.size()},
          {"startup_seconds", convert_to_seconds(host.startup_us)},
          {"verdict_delay_seconds", convert_to_seconds(host.verdict_delay_us)},
          {"max_replay_lag_seconds", convert_to_seconds(host.max_replay_lag_us)},
          {"packet_count", host.packet_count},
          {"cpu_seconds", cpu_seconds}};
}

OrderedJson describe_resources(const std::vector<ResourceSample>& samples) {
  OrderedJson peaks = OrderedJson::object();
  OrderedJson series = OrderedJson::array();
  for (const ResourceSample& sample : samples) {
    OrderedJson entry = {{"at", convert_to_seconds(sample.time_us)}};
    for (const auto& [role, usage] : sample.roles) {
      entry[role] = {{"cpu_seconds", usage.cpu_seconds},
                     {"total_resident_bytes", usage.total_resident_bytes},
                     {"max_resident_bytes", usage.max_resident_bytes},
                     {"max_anonymous_bytes", usage.max_anonymous_bytes}};
      for (const auto& [name, value] : entry[role].items()) {
        if (OrderedJson& peak = peaks[role][name]; peak.is_null() || peak < value) peak = value;
      }
    }
    series.push_back(entry);
  }
  return {{"peaks", peaks}, {"samples", series}};
}

std::string format_delay(std::optional<double> seconds) {
  return seconds ? fmt::format("{:.2f} s", *seconds) : "none";
}

std::string format_flow_count(uint64_t flow_count, uint64_t true_flow_count) {
  const double missing_share = compute_share(true_flow_count - flow_count, true_flow_count);
  return fmt::format("{} ({})", flow_count, format_coverage(1 - missing_share));
}

}  // namespace

std::string format_cluster_json(const Deployment& deployment, const Cluster& cluster,
                                int64_t start_us) {
  OrderedJson document = {
      {"start_us", start_us},
      {"epoch_us", deployment.timing.epoch_us},
      {"config_path", deployment.get_config_path()},
      {"authority_path", deployment.get_authority_path()},
      {"token_path", fmt::format("{}/{}", deployment.get_operator_directory(), kApiTokenFileName)}};
  for (const CollectorConfig& collector : deployment.collectors) {
    document["api_urls"].push_back("https://" + format_address(collector.api_address));
  }
  for (const auto& [process, node] : cluster.get_nodes()) {
    OrderedJson& entry = document["nodes"][node.name];
    entry = {{"process_id", node.process_id},
             {"arguments", node.command.arguments},
             {"data_directory", node.get_data_directory()},
             {"log_path", node.command.log_path}};
    if (!node.metrics_address.empty()) entry["metrics_url"] = "http://" + node.metrics_address;
  }
  return format_json(document);
}

std::string format_summary_json(const Scenario& scenario, const RunSummary& summary) {
  OrderedJson document = {{"violations", summary.verdict.violations}};
  if (!summary.verdict.epochs.empty()) {
    document["worst_missing_flow_share"] = summary.verdict.worst_missing_flow_share;
    document["missing_byte_share"] = summary.verdict.missing_byte_share;
    document["merge_loss_byte_share"] = summary.verdict.merge_loss_byte_share;
    document["sample_divisor"] = summary.verdict.epochs[0].sample_divisor;
  }
  const auto find_max_seconds = [&](int64_t HostResult::*duration_us) {
    return convert_to_seconds((*std::ranges::max_element(summary.hosts, {}, duration_us)).*
                              duration_us);
  };
  document["max_replay_lag_seconds"] = find_max_seconds(&HostResult::max_replay_lag_us);
  document["max_fault_lag_seconds"] = find_max_seconds(&HostResult::max_fault_lag_us);
  document["max_startup_seconds"] = find_max_seconds(&HostResult::startup_us);
  document["verdict_delay_seconds"] = find_max_seconds(&HostResult::verdict_delay_us);
  uint64_t packet_count = 0;
  for (const HostResult& host : summary.hosts) packet_count += host.packet_count;
  document["packet_count"] = packet_count;
  for (size_t index = 0; index < scenario.epoch_count; ++index) {
    document["epochs"].push_back(describe_epoch(scenario, summary, index));
  }
  for (const auto& [number, version] : summary.observations.versions) {
    document["versions"].push_back({{"version", number},
                                    {"at", convert_to_seconds(version.send_us)},
                                    {"cause", version.cause},
                                    {"timeline", OrderedJson::parse(version.timeline_json)}});
  }
  document["reactions"] = describe_reactions(scenario, summary.observations);
  document["resources"] = describe_resources(combine_resource_samples(summary.hosts));
  for (const HostResult& host : summary.hosts) document["hosts"].push_back(describe_host(host));
  return format_json(document);
}

std::string format_summary_table(const Scenario& scenario, const RunSummary& summary) {
  static constexpr std::string_view kRowFormat = "{:>5} {:>11} {:>20} {:>20} {:>9} {:>9}\n";
  const RunVerdict& verdict = summary.verdict;
  std::string text =
      fmt::format(kRowFormat, "epoch", "true flows", "recorded", "ingress only", "report", "query");
  for (size_t index = 0; index < verdict.epochs.size(); ++index) {
    const EpochVerdict& epoch = verdict.epochs[index];
    const uint64_t true_count = epoch.true_flow_count;
    const EpochDelays delays = compute_delays(scenario, summary.observations, index);
    text += fmt::format(kRowFormat, index + 1, true_count,
                        format_flow_count(true_count - epoch.missing_flow_count, true_count),
                        verdict.is_complete
                            ? format_flow_count(epoch.ingress_only_flow_count, true_count)
                            : "unknown",
                        format_delay(delays.complete_report), format_delay(delays.query));
  }
  if (!verdict.epochs.empty())
    text += fmt::format("\nMissing: {:.4f}% of the worst epoch's flows, {:.4f}% of all bytes\n",
                        verdict.worst_missing_flow_share * 100, verdict.missing_byte_share * 100);
  for (const std::string& violation : verdict.violations) text += "Violation: " + violation + '\n';
  return verdict.violations.empty() ? text + "All five promises held.\n" : text;
}

}  // namespace flowstitch::testbed

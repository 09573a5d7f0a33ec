#include "testbed/cluster/phase_usage.h"

#include <cmath>
#include <numeric>

namespace flowstitch::testbed {
namespace {

using OrderedJson = nlohmann::ordered_json;

struct Phase {
  const char* name;
  const char* previous_name;  // The phase that it waits for. Empty for the epoch's end.
  ProcessRole role;           // Of the nodes that it times.
};

constexpr std::array<Phase, 4> kPhases = {{{"encoded", "", ProcessRole::kRouter},
                                           {"saved", "encoded", ProcessRole::kRouter},
                                           {"merged", "saved", ProcessRole::kCollector},
                                           {"reported", "saved", ProcessRole::kCollector}}};

double round_figure(double value) { return std::round(value * 1000) / 1000; }

// The sums over `hosts`. An interval that `span` cuts counts in proportion.
std::array<double, kUsageCounterCount> sum_usage(std::span<const HostResult* const> hosts,
                                                 TimeSpan span) {
  std::array<double, kUsageCounterCount> totals{};
  for (const HostResult* host : hosts) {
    const std::vector<UsageInterval>& intervals = host->usage_intervals;
    for (size_t index = 1; index < intervals.size(); ++index) {
      const TimeSpan interval = {intervals[index - 1].end_us, intervals[index].end_us};
      const int64_t overlap_us = interval.intersect(span).get_length_us();
      if (overlap_us <= 0) continue;
      const double share = compute_share(overlap_us, interval.get_length_us());
      for (size_t counter = 0; counter < totals.size(); ++counter) {
        totals[counter] += share * static_cast<double>(intervals[index].counters[counter]);
      }
    }
  }
  return totals;
}

// Null if no sample covers `span`.
OrderedJson describe_usage(std::span<const HostResult* const> hosts, ProcessRole role,
                           TimeSpan span) {
  const auto totals = sum_usage(hosts, span);
  const double role_ms = totals[static_cast<size_t>(role)];
  const double process_ms = std::accumulate(totals.begin(), totals.begin() + kHostBusy, 0.0);
  // The kernel samples the host's times at its ticks, and measures those of processes exactly.
  const double busy_ms = std::max(totals[kHostBusy], process_ms);
  const double core_ms = busy_ms + totals[kHostIdle] + totals[kHostIoWait] + totals[kHostSteal];
  if (core_ms <= 0) return nullptr;
  const double host_seconds =
      convert_to_seconds(span.get_length_us()) * static_cast<double>(hosts.size());
  const auto describe_rate = [&](UsageCounter counter) {
    return std::llround(totals[counter] * 1024 / host_seconds);
  };
  return {{"host_count", hosts.size()},
          {"cpu_seconds", round_figure(role_ms / 1000)},
          {"computing_share", round_figure(role_ms / core_ms)},
          {"other_roles_share", round_figure((process_ms - role_ms) / core_ms)},
          {"sending_share", round_figure((busy_ms - process_ms) / core_ms)},
          {"disk_wait_share", round_figure(totals[kHostIoWait] / core_ms)},
          {"steal_share", round_figure(totals[kHostSteal] / core_ms)},
          {"waiting_share", round_figure(totals[kHostIdle] / core_ms)},
          {"disk_busy_share", round_figure(totals[kDiskBusy] / 1000 / host_seconds)},
          {"written_bytes_per_second", describe_rate(kDiskWritten)},
          {"sent_bytes_per_second", describe_rate(kNetworkSent)},
          {"received_bytes_per_second", describe_rate(kNetworkReceived)}};
}

std::vector<const HostResult*> find_hosts(
    std::span<const HostResult> hosts, const std::function<bool(const HostResult&)>& is_selected) {
  std::vector<const HostResult*> found_hosts;
  for (const HostResult& host : hosts) {
    if (is_selected(host)) found_hosts.push_back(&host);
  }
  return found_hosts;
}

OrderedJson describe_roles(std::span<const HostResult> hosts, TimeSpan span) {
  OrderedJson roles = OrderedJson::object();
  for (const ProcessRole role :
       {ProcessRole::kRouter, ProcessRole::kCollector, ProcessRole::kController}) {
    const auto has_role = [&](const HostResult& host) { return host.has_role(role); };
    roles[get_role_name(role)] = describe_usage(find_hosts(hosts, has_role), role, span);
  }
  return roles;
}

}  // namespace

OrderedJson describe_timeline(const Scenario& scenario, std::span<const HostResult> hosts,
                              size_t epoch_index, const EpochTimeline& timeline) {
  const auto make_span = [&](double begin_seconds, double end_seconds) {
    const int64_t end_us = scenario.get_epoch_span(epoch_index).end_us;
    return TimeSpan{end_us + convert_to_us(begin_seconds), end_us + convert_to_us(end_seconds)};
  };
  OrderedJson description = OrderedJson::object();
  for (const Phase& phase : kPhases) {
    OrderedJson& entry = description[phase.name];
    if (!timeline.contains(phase.name)) continue;
    const PhaseTimes& times = timeline.at(phase.name);
    const auto previous = timeline.find(phase.previous_name);
    const double begin_seconds =
        previous == timeline.end() ? 0 : std::min(previous->second.p90_seconds, times.p90_seconds);
    const std::vector<const HostResult*> slowest_hosts = find_hosts(
        hosts,
        [&](const HostResult& host) { return host.node_roles.contains(times.slowest_node); });
    entry = {{"p50_seconds", times.p50_seconds},
             {"p90_seconds", times.p90_seconds},
             {"max_seconds", times.max_seconds},
             {"node_count", times.node_count},
             {"slowest_node", times.slowest_node},
             {"slowest_host",
              slowest_hosts.empty() ? OrderedJson() : OrderedJson(slowest_hosts[0]->host)},
             {"begin_seconds", begin_seconds},
             {"usage", describe_roles(hosts, make_span(begin_seconds, times.p90_seconds))},
             {"tail_usage", describe_roles(hosts, make_span(times.p90_seconds, times.max_seconds))},
             {"slowest_host_usage", describe_usage(slowest_hosts, phase.role,
                                                   make_span(begin_seconds, times.max_seconds))}};
  }
  return description;
}

}  // namespace flowstitch::testbed

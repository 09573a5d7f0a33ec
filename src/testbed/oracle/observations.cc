#include "testbed/oracle/observations.h"

#include <algorithm>

#include "common/base/node_id.h"

namespace flowstitch::testbed {
namespace {

constexpr std::string_view kNoManifestReason = "no_manifest";

bool is_crash(const Scenario::Fault& fault) {
  return fault.kind == FaultKind::kKill || fault.kind == FaultKind::kWipe;
}

// The spans in which two replicas of `shard` have a fault, ascending and disjoint.
std::vector<TimeSpan> list_quorum_outages(const Scenario& scenario, size_t shard) {
  std::vector<Scenario::Fault> faults;
  std::ranges::copy_if(scenario.faults, std::back_inserter(faults), [&](const auto& fault) {
    return fault.process.role == ProcessRole::kCollector &&
           fault.process.index / kReplicaCount == shard;
  });
  std::vector<TimeSpan> outages;
  for (const Scenario::Fault& first : faults) {
    for (const Scenario::Fault& second : faults) {
      TimeSpan outage = first.span.intersect(second.span);
      if (first.process == second.process || outage.get_length_us() <= 0) continue;
      // A replica that has crashed needs both peers.
      if (is_crash(first)) outage.end_us = std::max(outage.end_us, second.span.end_us);
      outages.push_back(outage);
    }
  }
  std::ranges::sort(outages, {}, &TimeSpan::begin_us);
  std::vector<TimeSpan> joined;
  for (const TimeSpan outage : outages) {
    if (joined.empty() || outage.begin_us > joined.back().end_us) joined.push_back(outage);
    joined.back().end_us = std::max(joined.back().end_us, outage.end_us);
  }
  return joined;
}

bool has_fault(const Scenario& scenario, ProcessId process, TimeSpan span, bool must_kill) {
  return std::ranges::any_of(scenario.faults, [&](const Scenario::Fault& fault) {
    return fault.process == process && fault.span.intersect(span).get_length_us() >= 0 &&
           (!must_kill || is_crash(fault));
  });
}

}  // namespace

std::vector<int64_t> list_report_deadlines_us(const Scenario& scenario, size_t shard_count,
                                              size_t epoch_index) {
  const int64_t end_us = scenario.get_epoch_span(epoch_index).end_us;
  std::vector<int64_t> deadlines_us;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    int64_t& deadline_us = deadlines_us.emplace_back(end_us + kReportDeadlineUs);
    for (const TimeSpan outage : list_quorum_outages(scenario, shard)) {
      if (outage.end_us <= end_us || outage.begin_us >= deadline_us) continue;
      deadline_us += outage.end_us - std::max(outage.begin_us, end_us) + outage.get_length_us();
    }
  }
  return deadlines_us;
}

std::set<RouterId> list_fenced_routers(const Scenario& scenario, const Observations& observations,
                                       size_t shard_count, size_t epoch_index) {
  const TimeSpan epoch = scenario.get_epoch_span(epoch_index);
  const ObservedVersion* newest = nullptr;
  for (const auto& [number, version] : observations.versions) {
    if (version.send_us < epoch.end_us) newest = &version;
  }
  if (newest == nullptr || newest->send_us > epoch.begin_us - scenario.epoch_us) return {};
  for (size_t shard = 0; shard < shard_count; ++shard) {
    if (!list_quorum_outages(scenario, shard).empty()) return {};
  }
  std::set<RouterId> routers;
  const std::vector<std::string>& names = scenario.topology.router_names;
  for (const std::string& name : newest->fenced_routers)
    routers.insert(static_cast<RouterId>(std::ranges::find(names, name) - names.begin()));
  return routers;
}

bool is_report_complete(const Scenario& scenario, size_t epoch_index,
                        const ObservedReport& report) {
  const TimeSpan span = {scenario.get_epoch_span(epoch_index).begin_us, report.received_us};
  return std::ranges::all_of(report.gaps, [&](const ObservedReport::Gap& gap) {
    return gap.reason != kNoManifestReason ||
           has_fault(scenario, {ProcessRole::kRouter, gap.router}, span, /*must_kill=*/false);
  });
}

bool is_report_settled(const Scenario& scenario, size_t epoch_index, const ObservedReport& report) {
  const TimeSpan epoch = scenario.get_epoch_span(epoch_index);
  const int64_t margin_us = scenario.epoch_us / 4;
  const auto was_killed = [&](ProcessId process) {
    return has_fault(scenario, process, {epoch.begin_us - margin_us, epoch.end_us + margin_us},
                     /*must_kill=*/true);
  };
  return (report.is_history_complete || was_killed(kFeedProcess)) &&
         std::ranges::all_of(report.gaps, [&](const ObservedReport::Gap& gap) {
           return gap.reason != kNoManifestReason || was_killed({ProcessRole::kRouter, gap.router});
         });
}

}  // namespace flowstitch::testbed

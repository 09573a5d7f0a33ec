#include "testbed/oracle/observations.h"

#include <algorithm>

namespace flowstitch::testbed {
namespace {

constexpr std::string_view kNoManifestReason = "no_manifest";

bool has_fault(const Scenario& scenario, ProcessId process, TimeSpan span, bool must_kill) {
  return std::ranges::any_of(scenario.faults, [&](const Scenario::Fault& fault) {
    return fault.process == process && fault.span.intersect(span).get_length_us() >= 0 &&
           (!must_kill || fault.kind == FaultKind::kKill || fault.kind == FaultKind::kWipe);
  });
}

}  // namespace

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

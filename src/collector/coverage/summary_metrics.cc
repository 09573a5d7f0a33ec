#include "collector/coverage/summary_metrics.h"

#include <array>
#include <cctype>

#include "collector/coverage/epoch_report.h"

namespace flowstitch::collector {

std::string get_reason_name(pb::Gap::Reason reason) {
  std::string name = pb::Gap::Reason_Name(reason);
  for (char& character : name) character = static_cast<char>(std::tolower(character));
  return name;
}

void add_summary_metrics(const Timing& timing, const pb::CoverageSummary& summary,
                         Metrics& metrics) {
  metrics.insert(
      metrics.end(),
      {{"coverage_epoch_end_seconds", "Unix time at which the latest reported epoch ended",
        convert_to_seconds(timing.get_end_us(summary.epoch()))},
       {"coverage_min_ratio", "Lower bound on the coverage of all paths",
        get_min_coverage(summary)},
       {"coverage_min_listed_ratio", "Lower bound on the coverage of the listed paths",
        summary.min_listed_coverage()},
       {"coverage_expected_ratio", "Mean bound of the listed paths, weighted by flows",
        summary.expected_coverage()},
       {"coverage_peak_utilization_ratio", "Greatest record count of a router over its budget",
        summary.peak_utilization()},
       {"routing_history_incomplete",
        "1 if the topology feed missed part of the latest reported epoch",
        summary.incomplete_history_reason().empty() ? 0.0 : 1.0}});
  const pb::BoundsWithoutFloods& others = summary.without_floods();
  metrics.insert(metrics.end(),
                 {{"coverage_flood_prefixes", "Flood prefixes in the latest report",
                   static_cast<double>(summary.floods_size())},
                  {"coverage_min_listed_without_floods_ratio",
                   "Lower bound on the coverage of the listed paths, outside the flood prefixes",
                   summary.has_without_floods() ? others.min_listed_coverage()
                                                : summary.min_listed_coverage()}});
  if (summary.has_flow_coverage()) {
    const pb::FlowCoverage& flows = summary.flow_coverage();
    metrics.insert(
        metrics.end(),
        {{"coverage_flows_ratio", "Measured share of flows that are held",
          summary.has_unobserved_link() ? flows.lower_limit() : flows.coverage()},
         {"coverage_flows_lower_ratio", "Lower limit of its 99% interval", flows.lower_limit()},
         {"coverage_flows_upper_ratio", "Upper limit of its 99% interval", flows.upper_limit()}});
  }
  std::array<double, pb::Gap::Reason_ARRAYSIZE> gap_counts{};
  std::array<double, pb::Gap::Reason_ARRAYSIZE> losses{};
  for (const pb::Gap& gap : summary.gaps()) {
    gap_counts.at(gap.reason()) += 1;
    losses.at(gap.reason()) += gap.expected_loss();
  }
  for (size_t reason = 0; reason < losses.size(); ++reason) {
    const std::string name = get_reason_name(static_cast<pb::Gap::Reason>(reason));
    metrics.push_back(
        {"coverage_gaps", "Gaps in the latest report", gap_counts[reason], {{"reason", name}}});
    metrics.push_back({"coverage_expected_loss_ratio",
                       "Expected loss in the latest report",
                       losses[reason],
                       {{"reason", name}}});
  }
}

}  // namespace flowstitch::collector

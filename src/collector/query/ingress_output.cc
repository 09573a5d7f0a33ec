#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "collector/measurement/score_interval.h"
#include "collector/query/ingress_shares.h"
#include "common/api/json_text.h"
#include "common/formats/csv_field.h"
#include "common/formats/text_table.h"

namespace flowstitch::collector {
namespace {

using ShareRow = nlohmann::ordered_json;

// The 99% interval of the share of `part` in `total`.
std::array<double, 2> compute_share_interval(const IngressEstimate& part,
                                             const IngressEstimate& total) {
  const double share = part.flow_count / total.flow_count;
  if (total.variance == 0) return {share, share};  // The sample holds every flow.
  // The size of a sample with equal weights that gives the ratio the same variance. It is limited
  // to the effective size of the whole sample, because the variance of a small part is uncertain.
  const double other_variance = total.variance - part.variance;
  const double scaled_variance =
      share < 1 ? (1 - share) / share * part.variance + share / (1 - share) * other_variance : 0;
  return compute_score_interval(
      share, total.flow_count * total.flow_count / std::max(scaled_variance, total.variance));
}

// By descending share. If no matching flow is sampled, one row without a router says so.
std::vector<ShareRow> list_share_rows(const IngressCounts& counts,
                                      const std::vector<std::string>& router_names) {
  const ShareRow unknown_row = {{"ingress_router", nullptr}, {"ingress_port", nullptr},
                                {"share", nullptr},          {"share_low", nullptr},
                                {"share_high", nullptr},     {"flows", counts.matching_flow_count},
                                {"sampled_flows", 0}};
  if (counts.estimates.empty()) return std::vector(1, unknown_row);
  IngressEstimate total;
  for (const auto& [point, estimate] : counts.estimates) total.add_estimate(estimate);
  std::vector<ShareRow> rows;
  for (const auto& [point, estimate] : counts.estimates) {
    const double share = estimate.flow_count / total.flow_count;
    const auto [low, high] = compute_share_interval(estimate, total);
    ShareRow& row = rows.emplace_back(unknown_row);
    if (point.first < router_names.size()) row["ingress_router"] = router_names[point.first];
    if (!point.second.empty()) row["ingress_port"] = point.second;
    row["share"] = share;
    row["share_low"] = low;
    row["share_high"] = high;
    row["flows"] = std::llround(share * static_cast<double>(counts.matching_flow_count));
    row["sampled_flows"] = std::llround(estimate.sampled_count);
  }
  std::ranges::stable_sort(rows, std::greater(),
                           [](const ShareRow& row) { return row["share"].get<double>(); });
  return rows;
}

std::string format_share_cell(const std::string& name, const ShareRow& value, bool is_table) {
  if (value.is_null()) return is_table ? "-" : "";
  if (value.is_string())
    return is_table ? value.get<std::string>() : format_csv_field(value.get<std::string>());
  if (!is_table || !value.is_number_float()) return value.dump();
  return name == "share_high" ? format_loss(value) : format_coverage(value);
}

}  // namespace

std::string format_ingress_shares(const IngressCounts& counts, ResultFormat format,
                                  const std::vector<std::string>& router_names) {
  const std::vector<ShareRow> rows = list_share_rows(counts, router_names);
  std::string text;
  if (format == ResultFormat::kJson || format == ResultFormat::kJsonLines) {
    for (const ShareRow& row : rows)
      text += (format == ResultFormat::kJson ? "," : "") + format_json(row) + '\n';
    return text;
  }
  std::vector<TextRow> lines(rows.size() + 1);
  for (const auto& [name, first_value] : rows[0].items()) {
    lines[0].push_back(name);
    for (size_t index = 0; index < rows.size(); ++index) {
      lines[index + 1].push_back(
          format_share_cell(name, rows[index][name], format == ResultFormat::kTable));
    }
  }
  if (format == ResultFormat::kTable) return format_text_table("<<>>>>>", lines);
  for (const TextRow& line : lines) text += fmt::format("{}\n", fmt::join(line, ","));
  return text;
}

}  // namespace flowstitch::collector

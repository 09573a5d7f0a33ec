#include "client/console/query_text.h"

#include <nlohmann/json.hpp>

#include "client/console/coverage_text.h"
#include "client/console/sample_text.h"
#include "common/api/time_range.h"

namespace flowstitch::client {

std::string describe_route_gaps(const nlohmann::json& answer) {
  if (!answer.contains("route_tables") || answer["route_tables"].at("gaps").empty()) return "";
  const nlohmann::json& gaps = answer["route_tables"]["gaps"];
  return fmt::format(
      "No route table applies from {} to {}{}. The BGP fields of those flows are null and pass no "
      "test.",
      format_time(gaps[0].at("start_us")), format_time(gaps[0].at("end_us")),
      gaps.size() > 1 ? fmt::format(", and in {} later periods", gaps.size() - 1) : "");
}

std::string format_query_notes(const std::string& summary_json, bool is_quiet) {
  const auto summary = nlohmann::json::parse(summary_json);
  std::string text;
  if (summary.contains("row_count")) text = "Matching rows: " + summary["row_count"].dump() + '\n';
  if (const std::string gaps = describe_route_gaps(summary); !gaps.empty()) text += gaps + '\n';
  if (summary.contains("sample")) return text + format_sample_notes(summary["sample"], is_quiet);
  if (!is_quiet) return text + format_query_summary(summary_json);
  if (summary.at("coverage").at("reported_epoch_count") == 0) {
    text += "No epoch of this period has a coverage report, so the result may be incomplete.\n";
  }
  return text;
}

}  // namespace flowstitch::client

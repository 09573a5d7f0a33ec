#include "client/console/query_text.h"

#include <nlohmann/json.hpp>

#include "client/console/coverage_text.h"

namespace flowstitch::client {

std::string format_query_notes(const std::string& summary_json, bool is_quiet) {
  const auto summary = nlohmann::json::parse(summary_json);
  std::string text;
  if (summary.contains("row_count")) text = "Matching rows: " + summary["row_count"].dump() + '\n';
  if (!is_quiet) return text + format_query_summary(summary_json);
  if (summary.at("coverage").at("reported_epoch_count") == 0) {
    text += "No epoch of this period has a coverage report, so the result may be incomplete.\n";
  }
  return text;
}

}  // namespace flowstitch::client

#include "client/follow/row_changes.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

#include "common/formats/text.h"

namespace flowstitch::client {
namespace {

// The leading fields contain neither spaces nor commas in any format.
std::string_view get_leading_fields(std::string_view line, size_t field_count) {
  size_t end = 0;
  for (size_t index = 0; index < field_count; ++index) {
    end = line.find_first_of(" ,", line.find_first_not_of(" ,", end));
  }
  return line.substr(0, end);
}

}  // namespace

std::string prepend_change(std::string_view format, std::string_view change,
                           std::string_view line) {
  if (format == "jsonl") return fmt::format("{{\"change\":\"{}\",{}\n", change, line.substr(1));
  if (format == "csv") return fmt::format("{},{}\n", change, line);
  return fmt::format("{:9}  {}\n", change, line);
}

std::string format_row_changes(std::string_view format, std::string_view previous_rows,
                               std::string_view current_rows) {
  constexpr size_t kComparedCount = kLeadingFollowFields.size();
  constexpr size_t kKeyFieldCount = kComparedCount - 2;
  std::map<std::string_view, std::string_view> previous_lines;
  while (!previous_rows.empty()) {
    const std::string_view line = take_line(previous_rows);
    previous_lines.emplace(get_leading_fields(line, kKeyFieldCount), line);
  }
  std::string changes;
  while (!current_rows.empty()) {
    const std::string_view line = take_line(current_rows);
    const auto previous = previous_lines.extract(get_leading_fields(line, kKeyFieldCount));
    if (previous.empty()) {
      changes += prepend_change(format, "new", line);
    } else if (get_leading_fields(previous.mapped(), kComparedCount) !=
               get_leading_fields(line, kComparedCount)) {
      changes += prepend_change(format, "corrected", line);
    }
  }
  for (const auto& [key, line] : previous_lines) changes += prepend_change(format, "removed", line);
  return changes;
}

std::string format_summary_row(std::string_view format, size_t field_count,
                               std::string_view totals_json) {
  const auto totals = nlohmann::ordered_json::parse(totals_json);
  std::string line;
  if (format == "jsonl") {
    line = totals.dump();
  } else if (format == "csv") {
    for (size_t index = 0; index < field_count; ++index) {
      const std::string name(index < kLeadingFollowFields.size() ? kLeadingFollowFields[index]
                                                                 : "");
      line += (index > 0 ? "," : "") + (totals.contains(name) ? totals[name].dump() : "");
    }
  } else {
    line = fmt::format("{}  {} flows, {} packets, {} bytes", totals.at("epoch").dump(),
                       totals.at("flows").dump(), totals.at("packets").dump(),
                       totals.at("bytes").dump());
  }
  return prepend_change(format, "summary", line);
}

}  // namespace flowstitch::client

#include "client/console/top_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/api/time_range.h"
#include "common/formats/text_table.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMaxShownIngressCount = 2;

std::string format_main_value(const nlohmann::json& value) {
  return value.is_null() ? "-" : value.dump();
}

std::string format_top_ingress(const nlohmann::json& row) {
  std::vector<std::string> parts;
  const nlohmann::json& entries = row.at("ingress");
  const double packets_per_second = std::max(row.at("packets_per_second").get<double>(), 1.0);
  for (size_t index = 0; index < std::min(entries.size(), kMaxShownIngressCount); ++index) {
    const nlohmann::json& entry = entries[index];
    const nlohmann::json& port = entry.at("port");
    parts.push_back(
        fmt::format("{}{} {:.0f}%", entry.at("router").get<std::string>(),
                    port.is_null() ? "" : " " + port.get<std::string>(),
                    100 * entry.at("packets_per_second").get<double>() / packets_per_second));
  }
  const size_t router_count = row.at("ingress_router_count");
  if (entries.size() > kMaxShownIngressCount) {
    parts.push_back(router_count > 1 ? fmt::format("... ({} routers)", router_count) : "...");
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_top_table(std::string title, const nlohmann::json& list) {
  std::vector<TextRow> rows = {{std::move(title), "PACKETS/S", "BITS/S", "FLOWS/S", "PROTOCOL",
                                "SRC PORT", "DST PORT", "ENTERS AT"}};
  for (const nlohmann::json& row : list.at("addresses")) {
    rows.push_back({row.at("address"), row.at("packets_per_second").dump(),
                    row.at("bits_per_second").dump(), row.at("flows_per_second").dump(),
                    format_main_value(row.at("protocol")), format_main_value(row.at("src_port")),
                    format_main_value(row.at("dst_port")), format_top_ingress(row)});
  }
  return "\n" + format_text_table("<>>>>>><", rows);
}

}  // namespace

std::string format_top_text(const nlohmann::json& answer) {
  const int64_t end_us = answer.at("end_us");
  const nlohmann::json& total = answer.at("total");
  std::vector<TextRow> rows = {
      {"Period", fmt::format("{} s until {}",
                             convert_to_seconds(end_us - answer.at("start_us").get<int64_t>()),
                             format_time(end_us))},
      {"Entering",
       fmt::format("{} packets/s, {} bits/s, {} new flows/s at {} edge routers",
                   total.at("packets_per_second").dump(), total.at("bits_per_second").dump(),
                   total.at("flows_per_second").dump(), answer.at("router_count").dump())}};
  for (const auto& [label, key] : {std::pair("No report", "missing_routers"),
                                   {"Late", "late_routers"},
                                   {"Lost packets", "dropping_routers"}}) {
    const std::vector<std::string> names = answer.at(key);
    if (!names.empty()) rows.push_back({label, fmt::format("{}", fmt::join(names, ", "))});
  }
  std::string text = format_text_table("<<", rows);
  for (const auto& [title, key] :
       {std::pair("DESTINATION", "destinations"), {"SOURCE", "sources"}}) {
    if (answer.contains(key)) text += format_top_table(title, answer.at(key));
  }
  return text;
}

}  // namespace flowstitch::client

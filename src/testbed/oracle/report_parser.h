#pragma once

#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "common/base/error.h"
#include "common/flow/address.h"
#include "testbed/oracle/observations.h"
#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

// Parses a report as it arrives. Its first line is the summary, and each further line is a path.
class ReportParser {
 public:
  explicit ReportParser(const std::vector<std::string>& router_names, PathVisitor visit_path = {},
                        bool omits_floods = false)
      : visit_path_(std::move(visit_path)), omits_floods_(omits_floods) {
    for (const std::string& name : router_names) router_ids_.emplace(name, router_ids_.size());
  }

  void add_bytes(std::string_view bytes) {
    pending_text_ += bytes;
    std::string_view text = pending_text_;
    for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
      parse_line(text.substr(0, end));
      text.remove_prefix(end + 1);
    }
    pending_text_.erase(0, pending_text_.size() - text.size());
  }

  ObservedReport take_report() {
    add_bytes("\n");
    std::ranges::sort(report_.claims, {}, &ObservedReport::Claim::path_hash);
    return std::move(report_);
  }

 private:
  using Json = nlohmann::json;

  static constexpr std::string_view kPathPrefix = R"({"routers":[)";
  static constexpr std::string_view kCoveragePrefix = R"(],"coverage":)";
  static constexpr std::string_view kIntervalsPrefix = R"("routed_intervals_us":)";

  void parse_line(std::string_view line) {
    if (report_.received_us == 0) {
      report_.received_us = read_clock_us();
      parse_summary(Json::parse(std::string(line) + (line.ends_with('[') ? "]}" : "")));
    } else if (line.starts_with(kPathPrefix)) {
      parse_path(line.substr(kPathPrefix.size()));
    }
  }

  template <typename Value>
  static void parse_figure(const Json& summary, const char* name, std::optional<Value>& figure) {
    if (!summary.value(name, Json()).is_null()) figure = summary.at(name).get<Value>();
  }

  static CoverageFigures parse_figures(const Json& summary) {
    CoverageFigures figures;
    parse_figure(summary, "min_coverage", figures.min_coverage);
    parse_figure(summary, "min_listed_coverage", figures.min_listed_coverage);
    parse_figure(summary, "unlisted_path_coverage", figures.unlisted_path_coverage);
    parse_figure(summary, "measured_flow_coverage", figures.measured_flow_coverage);
    parse_figure(summary, "measured_flow_coverage_interval",
                 figures.measured_flow_coverage_interval);
    parse_figure(summary, "byte_coverage", figures.byte_coverage);
    return figures;
  }

  void parse_summary(const Json& summary) {
    report_.revision = summary.at("revision");
    report_.is_final = summary.at("is_final");
    // Traffic that leaves the feed's routes does not excuse a report from listing those routes.
    const Json unlisted_traffic = summary.value("unlisted_traffic", Json());
    report_.is_history_complete =
        summary.at("is_history_complete") == true ||
        (unlisted_traffic.is_object() && unlisted_traffic.at("is_feed_complete") == true);
    report_.path_count = summary.at("path_count");
    report_.figures = parse_figures(omits_floods_ ? summary.at("without_floods") : summary);
    for (const Json& gap : summary.at("gaps")) {
      const Json& name = gap.at("router");
      const RouterId router = name.is_null() ? kNoRouter : find_router(name.get<std::string>());
      report_.gaps.push_back({router, gap.at("reason"), gap.at("refused_flow_count")});
      gap_routers_[router] = true;
    }
    for (const Json& flood : summary.value("flood_prefixes", Json::array())) parse_flood(flood);
  }

  void parse_flood(const Json& flood) {
    const std::string text = flood.at("prefix");
    const size_t slash = text.find('/');
    const std::optional<ParsedIpAddress> address = parse_ip_address(text.substr(0, slash));
    if (!address) throw Error("a report names the flood prefix {}", text);
    report_.flood_prefixes.push_back({address->address,
                                      static_cast<uint8_t>(std::stoi(text.substr(slash + 1))),
                                      address->ip_version, flood.at("side") == "src"});
    if (!omits_floods_) return;
    // Only the sum over the gaps is checked.
    uint64_t refused_count = flood.at("refused_flow_count");
    for (ObservedReport::Gap& gap : report_.gaps) {
      const uint64_t count = std::min(gap.refused_flow_count, refused_count);
      gap.refused_flow_count -= count;
      refused_count -= count;
    }
  }

  // A general JSON parser would take most of a second per 100,000 paths.
  void parse_path(std::string_view text) {
    ObservedReport::Claim claim;
    path_.clear();
    bool has_reason = gap_routers_[kNoRouter];
    while (text.starts_with('"')) {
      size_t end = 1;
      while (text.at(end) != '"') end += text[end] == '\\' ? 2 : 1;
      const std::string_view quoted_name = text.substr(0, end + 1);
      const RouterId router = quoted_name.find('\\') == std::string_view::npos
                                  ? find_router(quoted_name.substr(1, end - 1))
                                  : find_router(Json::parse(quoted_name).get<std::string>());
      claim.path_hash = extend_path_hash(claim.path_hash, router);
      path_.push_back(router);
      has_reason |= gap_routers_[router];
      text.remove_prefix(text.at(end + 1) == ',' ? end + 2 : end + 1);
    }
    if (!text.starts_with(kCoveragePrefix) ||
        std::from_chars(text.begin() + kCoveragePrefix.size(), text.end(), claim.coverage).ec !=
            std::errc()) {
      throw Error("a path of a report has no coverage at: {}", text);
    }
    if (const size_t offset = text.find(kIntervalsPrefix); offset != std::string_view::npos) {
      text.remove_prefix(offset + kIntervalsPrefix.size());
      claim.intervals_index = parse_intervals(text.substr(0, text.find('}')));
    }
    report_.unexplained_path_count += claim.coverage < 1 && !has_reason;
    report_.claims.push_back(claim);
    if (visit_path_) visit_path_(path_, claim.coverage);
  }

  // Returns an index into routed_intervals.
  uint32_t parse_intervals(std::string_view text) {
    auto entry = intervals_indexes_.find(text);
    if (entry == intervals_indexes_.end()) {
      entry = intervals_indexes_.emplace(text, report_.routed_intervals.size()).first;
      std::vector<TimeSpan>& intervals = report_.routed_intervals.emplace_back();
      for (const Json& pair : Json::parse(text)) intervals.push_back({pair.at(0), pair.at(1)});
    }
    return entry->second;
  }

  RouterId find_router(std::string_view name) const {
    const auto entry = router_ids_.find(name);
    if (entry == router_ids_.end()) throw Error("a report names the unknown router {}", name);
    return entry->second;
  }

  std::unordered_map<std::string_view, RouterId> router_ids_;
  std::map<std::string, uint32_t, std::less<>> intervals_indexes_;
  std::vector<bool> gap_routers_ = std::vector<bool>(kNoRouter + 1);
  PathVisitor visit_path_;
  bool omits_floods_;
  std::vector<RouterId> path_;
  std::string pending_text_;
  ObservedReport report_;
};

}  // namespace flowstitch::testbed

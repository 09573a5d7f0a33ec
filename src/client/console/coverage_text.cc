#include "client/console/coverage_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/api/time_range.h"
#include "common/formats/text_table.h"

namespace flowstitch::client {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxGapRowCount = 20;

std::string get_count_text(const Json& object, const char* name) { return object.at(name).dump(); }

std::string format_gap_details(const Json& gap) {
  const double seconds = convert_to_seconds(gap.at("duration_us"));
  const std::string reason = gap.at("reason");
  if (reason == "overflow") {
    return fmt::format("refused {} flows, {} packets", get_count_text(gap, "refused_flow_count"),
                       get_count_text(gap, "packet_count"));
  }
  if (reason == "capture_drop" || reason == "address_rewrite") {
    return fmt::format("{} {} packets in {:.3f} s",
                       reason == "capture_drop" ? "dropped" : "rewrote",
                       get_count_text(gap, "packet_count"), seconds);
  }
  if (reason == "link_loss") {
    return fmt::format("about {} or more packets did not reach {}",
                       get_count_text(gap, "packet_count"),
                       gap.at("next_router").get<std::string>());
  }
  if (reason == "unmapped_link") {
    return fmt::format("the interface map lacks the IGP neighbor of {}",
                       fmt::join(gap.value("interfaces", std::vector<std::string>()), ", "));
  }
  return reason == "not_recording" ? fmt::format("for {:.3f} s", seconds) : "";
}

// The expected loss concerns listed paths only, so a loss of 0 does not mean that nothing is lost.
std::string format_expected_loss(const Json& gap) {
  return gap.at("path_count") == 0 ? "-" : format_loss(gap.at("expected_loss"));
}

bool has_figure(const Json& totals, const char* name) { return !totals.at(name).is_null(); }

std::string format_figure(const Json& totals, const char* name) {
  return has_figure(totals, name) ? format_coverage(totals.at(name)) : "-";
}

std::string format_flow_coverage(const Json& totals) {
  if (!has_figure(totals, "measured_flow_coverage")) return "flows not measured";
  const Json& interval = totals.at("measured_flow_coverage_interval");
  return fmt::format("{} of flows (99% interval {} to {})",
                     format_figure(totals, "measured_flow_coverage"),
                     format_coverage(interval.at(0)), format_loss(interval.at(1)));
}

std::string format_measurements(const Json& totals) {
  return format_flow_coverage(totals) +
         (has_figure(totals, "byte_coverage")
              ? fmt::format(", at least {} of bytes", format_figure(totals, "byte_coverage"))
              : ", bytes not measured");
}

std::string format_bounds(const Json& totals) {
  std::string text =
      fmt::format("at least {} on every path", format_figure(totals, "min_coverage"));
  if (totals.value("min_listed_coverage", 0.0) > totals.at("min_coverage").get<double>()) {
    text += fmt::format(", {} on every listed path", format_figure(totals, "min_listed_coverage"));
  }
  return text;
}

std::string format_gaps(const Json& response) {
  const Json& gaps = response.at("gaps");
  if (gaps.empty()) return "\nNo gaps reported.\n";
  std::vector<TextRow> rows = {{"ROUTER", "REASON", "EXPECTED LOSS", "PATHS", "EPOCHS", "DETAILS"}};
  for (const Json& gap : gaps) {
    if (rows.size() > kMaxGapRowCount) break;
    rows.push_back({gap.at("router").is_null() ? "-" : gap.at("router"), gap.at("reason"),
                    format_expected_loss(gap), get_count_text(gap, "path_count"),
                    std::to_string(gap.value("epoch_count", 1)), format_gap_details(gap)});
  }
  const size_t hidden_count = response.value("gap_count", gaps.size()) - (rows.size() - 1);
  return "\n" + format_text_table("<<>>><", rows) +
         (hidden_count > 0 ? fmt::format("and {} more gaps\n", hidden_count) : "");
}

// One line for each of the first flood prefixes of `totals`. Collectors of release 0.6.0 list none.
std::string format_floods(std::string_view label, const Json& totals) {
  constexpr size_t kMaxFloodLineCount = 5;
  const size_t count = totals.value("flood_prefix_count", size_t{0});
  std::string text;
  for (size_t index = 0; index < std::min(count, kMaxFloodLineCount); ++index) {
    const Json& flood = totals.at("flood_prefixes").at(index);
    text += fmt::format(
        "{}{} net {}: at least {} retained, {} flows refused, in {} epoch(s)\n", label,
        flood.at("side").get<std::string>(), flood.at("prefix").get<std::string>(),
        format_figure(flood, "retained_share"), get_count_text(flood, "refused_flow_count"),
        get_count_text(flood, "epoch_count"));
  }
  if (count > kMaxFloodLineCount)
    text += fmt::format("{}and {} more prefixes\n", label, count - kMaxFloodLineCount);
  return text;
}

std::string format_other_flows(std::string_view label, const Json& totals) {
  if (totals.value("flood_prefix_count", 0) == 0) return "";
  return fmt::format("{}{}\n", label, format_bounds(totals.at("without_floods")));
}

std::string format_totals(const Json& totals) {
  return fmt::format(
      "Coverage      {}\nBound         {}\n{}{}Records       {}{}\n", format_measurements(totals),
      format_bounds(totals), format_floods("Flood         ", totals),
      format_other_flows("Other flows   ", totals), get_count_text(totals, "record_count"),
      totals.at("is_final") ? "" : " (more may arrive)");
}

std::string format_paths(const Json& paths) {
  std::vector<TextRow> rows = {{"COVERAGE", "PATH", "LOSS"}};
  for (const Json& path : paths) {
    const std::vector<std::string> routers = path.at("routers");
    std::vector<std::string> losses;
    for (const Json& loss : path.at("losses")) {
      const Json& router = loss.at("router");
      losses.push_back(fmt::format("{} {}{}", format_loss(loss.at("share")),
                                   loss.at("reason").get<std::string>(),
                                   router.is_null() ? "" : " at " + router.get<std::string>()));
    }
    rows.push_back({format_coverage(path.at("coverage")), fmt::to_string(fmt::join(routers, " > ")),
                    fmt::to_string(fmt::join(losses, ", "))});
  }
  return paths.empty() ? "" : "\n" + format_text_table("><<", rows);
}

// Why some epochs of `period` have no report.
std::string format_unreported_causes(const Json& period) {
  std::string text;
  if (const uint64_t count = period.value("pre_deployment_epoch_count", uint64_t{0}); count > 0) {
    text += fmt::format("; {} precede the deployment", count);
  }
  if (const uint64_t count = period.value("pending_epoch_count", uint64_t{0}); count > 0) {
    text += fmt::format("; {} are still being computed", count);
  }
  return text;
}

std::string format_period_heading(const Json& period) {
  return fmt::format("Period        {} to {}, {} of {} epochs reported{}\n{}",
                     format_time(period.at("start_us")), format_time(period.at("end_us")),
                     get_count_text(period, "reported_epoch_count"),
                     get_count_text(period, "epoch_count"), format_unreported_causes(period),
                     format_totals(period));
}

std::string format_gap_line(const Json& gap) {
  const std::string details = format_gap_details(gap);
  return fmt::format("Gap: {}{} in {} epoch(s){}\n", gap.at("reason").get<std::string>(),
                     gap.at("router").is_null() ? "" : " at router " + gap.at("router").dump(),
                     get_count_text(gap, "epoch_count"), details.empty() ? "" : ", " + details);
}

}  // namespace

std::string format_report_text(const std::string& body) {
  const Json report = Json::parse(body);
  const Json& history_reason = report.at("incomplete_history_reason");
  return fmt::format(
      "Epoch         {}, from {}\n{}Paths         {} of {} fully covered\n"
      "Manifests     {} of {} routers\nRoutes        {}\n{}{}",
      get_count_text(report, "epoch"), format_time(report.at("start_us")), format_totals(report),
      get_count_text(report, "full_path_count"), get_count_text(report, "path_count"),
      get_count_text(report, "manifest_count"), get_count_text(report, "router_count"),
      history_reason.is_null() ? "complete" : "incomplete: " + history_reason.get<std::string>(),
      format_gaps(report), report.contains("paths") ? format_paths(report.at("paths")) : "");
}

std::string format_series_text(const std::string& body) {
  const Json period = Json::parse(body);
  std::vector<TextRow> rows = {{"EPOCH", "START", "FLOWS", "BYTES", "EVERY PATH", "LISTED PATHS",
                                "RECORDS", "PEAK UTILIZATION", "STATE"}};
  for (const Json& point : period.at("series")) {
    const bool is_reported = point.at("reported_epoch_count") == point.at("epoch_count");
    const std::string open_state = is_reported ? "may be revised" : "no report";
    rows.push_back({get_count_text(point, "first_epoch"), format_time(point.at("start_us")),
                    format_figure(point, "measured_flow_coverage"),
                    format_figure(point, "byte_coverage"), format_figure(point, "min_coverage"),
                    format_figure(point, "min_listed_coverage"),
                    get_count_text(point, "record_count"),
                    fmt::format("{:.0f}%", 100 * point.at("peak_utilization").get<double>()),
                    point.at("is_final") ? "final" : open_state});
  }
  return format_period_heading(period) + "\n" + format_text_table("<<>>>>>><", rows) +
         format_gaps(period);
}

std::string format_period_text(const std::string& body) {
  const Json period = Json::parse(body);
  std::string text = format_period_heading(period);
  const Json& series = period.at("series");
  if (series.size() > 1 && series.back().at("epoch_count") == 1) {
    text += fmt::format("Last epoch    {}\n", format_measurements(series.back()));
  }
  return text + format_gaps(period);
}

std::string format_query_summary(const std::string& summary_json) {
  constexpr size_t kMaxListedGapCount = 5;
  const Json summary = Json::parse(summary_json);
  const Json& coverage = summary.at("coverage");
  std::string text = fmt::format(
      "Coverage from {} to {}: {}; {}\n", format_time(coverage.at("start_us")),
      format_time(coverage.at("end_us")), format_measurements(coverage), format_bounds(coverage));
  text += format_floods("Flood: ", summary.value("matching_floods", Json::object())) +
          format_other_flows("Outside the flood prefixes: ", coverage);
  if (!coverage.at("is_final")) text += "More records may still arrive for this period.\n";
  const uint64_t unreported_count = coverage.at("epoch_count").get<uint64_t>() -
                                    coverage.at("reported_epoch_count").get<uint64_t>();
  if (unreported_count > 0) {
    text += fmt::format("Gap: {} epoch(s) have no report{}\n", unreported_count,
                        format_unreported_causes(coverage));
  }
  const Json& gaps = coverage.at("gaps");
  const size_t listed_count = std::min(gaps.size(), kMaxListedGapCount);
  for (size_t index = 0; index < listed_count; ++index) text += format_gap_line(gaps[index]);
  if (const size_t gap_count = coverage.at("gap_count"); gap_count > listed_count) {
    text += fmt::format("{} more gaps; see `flowstitch coverage`.\n", gap_count - listed_count);
  }
  return text;
}

}  // namespace flowstitch::client

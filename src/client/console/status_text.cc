#include "client/console/status_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/api/time_range.h"
#include "common/formats/text_table.h"

namespace flowstitch::client {
namespace {

using Json = nlohmann::json;

constexpr double kBytesPerMebibyte = 1 << 20;

std::string format_age(const Json& time_us, int64_t now_us) {
  if (time_us.is_null()) return "never";
  return fmt::format("{} s ago", std::max<int64_t>(now_us - time_us.get<int64_t>(), 0) / kSecondUs);
}

std::string format_assignment(const Json& controller, int64_t now_us) {
  const Json& versions = controller.at("versions");
  if (versions.empty()) return "Version       none\n";
  const Json& version = versions.back();
  const Json& routers = controller.at("routers");
  const auto acknowledged_count =
      std::count_if(routers.begin(), routers.end(), [&](const Json& router) {
        return router.at("acknowledged_version") >= version.at("version");
      });
  return fmt::format(
      "Version       {} ({}, {}), acknowledged by {} of {} routers{}\n"
      "Plan          expects {} on the worst path and {} of all flows; peak utilization {:.0f}%\n",
      version.at("version").dump(), version.at("cause").get<std::string>(),
      format_age(version.at("commit_us"), now_us), acknowledged_count, routers.size(),
      versions.size() > 1 ? ", rollout in progress" : "",
      format_coverage(version.at("planned_min_coverage")),
      format_coverage(version.at("planned_total_coverage")),
      100 * version.at("planned_peak_utilization").get<double>());
}

std::string format_alternatives(const Json& controller) {
  const Json other = controller.value("alternatives", Json());
  if (other.is_null()) return "";
  const double cost = other.at("total_coverage_with_cap_0").get<double>() -
                      other.at("total_coverage").get<double>();
  return fmt::format(
      "Alternatives  the worst path costs {:.2f}% of all flows; --min-coverage-cap 0 reaches {}\n"
      "              --allow-overlap reaches {} on the worst path and {} of all flows\n",
      100 * cost, format_coverage(other.at("total_coverage_with_cap_0")),
      format_coverage(other.at("min_coverage_with_overlap")),
      format_coverage(other.at("total_coverage_with_overlap")));
}

// Omits a table that has only its header.
std::string format_section(std::string_view title, std::string_view alignments,
                           const std::vector<TextRow>& rows) {
  return rows.size() > 1 ? fmt::format("\n{}\n{}", title, format_text_table(alignments, rows)) : "";
}

std::string format_inactive_routers(const Json& routers, int64_t now_us) {
  std::vector<TextRow> rows = {{"ROUTER", "STATE", "LAST REPORT", "VERSION"}};
  for (const Json& router : routers) {
    if (router.at("state") == "active") continue;
    rows.push_back({router.at("router"), router.at("state"),
                    format_age(router.at("last_report_us"), now_us),
                    router.at("acknowledged_version").dump()});
  }
  return format_section("Routers that are not active", "<<>>", rows);
}

std::string format_limiting_routers(std::vector<Json> routers) {
  const auto get_weight = [](const Json& router) -> double { return router.at("limiting_weight"); };
  std::ranges::stable_sort(routers, std::greater{}, get_weight);
  std::vector<TextRow> rows = {{"ROUTER", "WEIGHT", "BUDGET", "BUDGET FOR FULL COVERAGE"}};
  for (const Json& router : routers) {
    const Json& needed_budget = router.at("needed_budget");
    if (get_weight(router) == 0 && needed_budget == 0) continue;
    rows.push_back({router.at("router"), fmt::format("{:.1f}%", 100 * get_weight(router)),
                    router.at("record_budget").dump(),
                    needed_budget == 0 ? "-" : needed_budget.dump()});
  }
  return format_section("Routers whose record budgets limit coverage", "<>>>", rows);
}

std::string format_routers_without_key(const Json& controller) {
  std::vector<TextRow> rows = {{"ROUTER"}};
  for (const Json& name : controller.value("routers_without_requested_key", Json::array())) {
    rows.push_back({name.get<std::string>()});
  }
  return format_section(fmt::format("Routers that lack the requested hash key {}",
                                    controller.value("requested_hash_key_id", 0)),
                        "<", rows);
}

std::string format_controller(const Json& controller, int64_t now_us) {
  if (controller.is_null()) return "Controller    no leader has reported\n";
  const std::string leader = "controller-" + controller.at("leader_index").dump();
  const std::string state = controller.at("is_current")
                                ? leader + " leads"
                                : fmt::format("no leader; {} last reported {}", leader,
                                              format_age(controller.at("received_us"), now_us));
  return fmt::format("Controller    {}\nTopology feed last update: {}\n", state,
                     format_age(controller.at("last_feed_update_us"), now_us)) +
         format_assignment(controller, now_us) + format_alternatives(controller) +
         format_inactive_routers(controller.at("routers"), now_us) +
         format_routers_without_key(controller) + format_limiting_routers(controller.at("routers"));
}

std::string format_replicas(const Json& replicas) {
  std::vector<TextRow> rows = {
      {"INDEX", "SHARD", "ADDRESS", "STATE", "STORED", "OLDEST EPOCH", ""}};
  for (const Json& replica : replicas) {
    const Json oldest_us = replica.value("oldest_us", Json());
    const Json stored_bytes = replica.value("stored_bytes", Json());
    rows.push_back({replica.at("collector").dump(), replica.at("shard").dump(),
                    replica.at("address"), replica.at("state"),
                    stored_bytes.is_null()
                        ? "-"
                        : fmt::format("{:.1f} MiB", stored_bytes.get<double>() / kBytesPerMebibyte),
                    oldest_us.is_null() ? "-" : format_time(oldest_us),
                    replica.at("error").is_null() ? "" : replica.at("error")});
  }
  return format_section("Collectors", "<<<<><<", rows);
}

std::string format_duration(int64_t duration_us) {
  const double seconds = convert_to_seconds(duration_us);
  for (const auto& [unit_seconds, unit] : {std::pair(86'400, "days"), {3600, "h"}, {60, "min"}}) {
    if (seconds >= 2 * unit_seconds) return fmt::format("{:.1f} {}", seconds / unit_seconds, unit);
  }
  return fmt::format("{:.1f} s", seconds);
}

std::string format_clock_errors(const Json& errors) {
  std::vector<TextRow> rows = {{"NODE", "CLOCK"}};
  for (const Json& error : errors) {
    const int64_t offset_us = error.at("offset_us");
    rows.push_back({error.at("node").get<std::string>(),
                    format_duration(std::abs(offset_us)) + (offset_us > 0 ? " ahead" : " behind")});
  }
  return format_section("Nodes whose clocks disagree with the others", "<<", rows);
}

// A phase that has not ended has no time.
std::string format_phase_seconds(const Json& phase, const char* key) {
  return phase.at(key).is_null() ? "-" : fmt::format("{:.2f}", phase.at(key).get<double>());
}

std::string format_epoch_timeline(const Json& timeline) {
  if (timeline.is_null()) return "";
  std::vector<TextRow> rows = {{"PHASE", "NODES", "HALF", "90%", "LAST", "SLOWEST NODE"}};
  for (const char* name : {"encoded", "saved", "merged", "reported"}) {
    const Json& phase = timeline.at(name);
    if (phase.is_null()) continue;
    rows.push_back({name, phase.at("node_count").dump(), format_phase_seconds(phase, "p50_seconds"),
                    format_phase_seconds(phase, "p90_seconds"),
                    format_phase_seconds(phase, "max_seconds"), phase.at("slowest_node")});
  }
  const std::string start = format_time(timeline.at("start_us"));
  return format_section(fmt::format("Seconds after the end of the epoch of {}", start), "<>>>><",
                        rows);
}

std::string format_version_timeline(const Json& controller) {
  const Json timeline = controller.is_null() ? Json() : controller.value("last_timeline", Json());
  if (timeline.is_null()) return "";
  const Json& delivery = timeline.at("delivered");
  const Json& slowest_router = delivery.at("slowest_router");
  return format_section(
      fmt::format("Seconds after the cause of version {} was detected",
                  timeline.at("version").dump()),
      ">>>>>><",
      {{"SOLVED", "COMMITTED", "SENT", "DELIVERED TO HALF", "90%", "LAST", "SLOWEST ROUTER"},
       {format_phase_seconds(timeline, "solved_seconds"),
        format_phase_seconds(timeline, "committed_seconds"),
        format_phase_seconds(timeline, "sent_seconds"),
        format_phase_seconds(delivery, "p50_seconds"),
        format_phase_seconds(delivery, "p90_seconds"),
        format_phase_seconds(delivery, "max_seconds"),
        slowest_router.is_null() ? "-" : slowest_router}});
}

std::string format_revision(const Json& deployment, int64_t now_us) {
  std::string text = deployment.at("revision") == 0
                         ? "Revision      none published\n"
                         : fmt::format("Revision      {}, published {}; {} nodes report\n",
                                       deployment.at("revision").dump(),
                                       format_time(deployment.at("published_us").get<int64_t>() /
                                                   kSecondUs * kSecondUs),
                                       deployment.at("reporting_node_count").dump());
  if (const Json& expiry = deployment.at("next_certificate_expiry"); !expiry.is_null()) {
    text += fmt::format("Certificates  next expiry {} ({})\n", format_time(expiry.at("time_us")),
                        expiry.at("node").get<std::string>());
  }
  std::vector<TextRow> rows = {{"NODE", "LAST REPORT", "REASON"}};
  for (const Json& node : deployment.at("nodes_behind")) {
    rows.push_back(
        {node.at("node"), format_age(node.at("last_report_us"), now_us), node.at("reason")});
  }
  std::vector<TextRow> ahead_rows = {{"NODE", "REVISION", "REMEDY"}};
  for (const Json& node : deployment.at("nodes_ahead")) {
    ahead_rows.push_back({node.at("node"), node.at("revision").dump(), "publish again"});
  }
  return text + format_section("Nodes that are behind", "<><", rows) +
         format_section("Nodes with a revision that this collector lacks", "<><", ahead_rows);
}

}  // namespace

std::string format_status_text(const std::string& body) {
  const Json status = Json::parse(body);
  return format_controller(status.at("controller"), status.at("time_us")) +
         format_version_timeline(status.at("controller")) +
         format_epoch_timeline(status.value("timeline", Json())) +
         format_clock_errors(status.value("clock_errors", Json::array())) + "\n" +
         format_revision(status.at("deployment"), status.at("time_us")) +
         format_replicas(status.at("replicas"));
}

std::string format_revision_text(const std::string& body, int64_t now_us) {
  return format_revision(Json::parse(body), now_us);
}

}  // namespace flowstitch::client

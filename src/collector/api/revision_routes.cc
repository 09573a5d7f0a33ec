#include "collector/api/revision_routes.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/api/json_text.h"
#include "common/config/revision_marker.h"
#include "common/revision/server.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

// Returns an empty string if the node is up to date. `revision` may be null.
std::string find_reason_behind(const pb::NodeReport& report, const Deployment& deployment,
                               const Revision* revision) {
  if (!report.problem().empty()) return report.problem();
  const RevisionId known = get_known_revision(report);
  const uint64_t number = revision != nullptr ? revision->get_number() : 0;
  if (report.applied_number() < number) return fmt::format("has not applied revision {}", number);
  if (known.number > number) return "";
  if (!known.digest.empty() && revision != nullptr && known != revision->get_id()) {
    return fmt::format("has another revision {}", number);
  }
  return report.shard_count() < deployment.get_shard_count() ? "its deployment.toml lacks a shard"
                                                             : "";
}

bool is_retired_node(const Deployment& deployment, NodeId node) {
  return node.role == Role::kRouter && deployment.routers[node.index].retired_epoch;
}

ApiResponse serve_revision(const ApiContext& context, const RevisionServer& server,
                           const ApiRequest& /*request*/) {
  return {format_json(describe_revision(context, server))};
}

ApiResponse serve_node_reports(const ApiContext& context, const RevisionServer& server,
                               const ApiRequest& /*request*/) {
  pb::NodeReports message;
  message.set_has_revision_log(true);
  for (const auto& [node, received] : server.get_reports()) {
    (*message.mutable_reports())[format_node_id(node)] = received.report;
  }
  if (const auto revision = server.get_revision()) {
    message.set_revision(revision->get_message().SerializeAsString());
  }
  const std::string access_path = get_access_list_path(context.deployment.get_authority_path());
  if (context.deployment.signed_files || std::filesystem::exists(access_path)) {
    auto& tokens = *message.mutable_accepted_tokens();
    const auto list = AccessListWatcher(access_path).get_list(/*max_age_us=*/0);
    for (const auto& [name, token] : list->tokens) tokens.add_digests(token.digest);
    message.mutable_revocations()->insert(list->revoked_keys.begin(), list->revoked_keys.end());
  }
  return {.body = message.SerializeAsString(), .content_type = "application/octet-stream"};
}

}  // namespace

Json describe_revision(const ApiContext& context, const RevisionServer& server) {
  const Deployment& deployment = context.deployment;
  const std::shared_ptr<const Revision> revision = server.get_revision();
  const std::map<NodeId, ReceivedReport> reports = server.get_reports();
  const uint64_t revision_number = revision ? revision->get_number() : 0;
  Json nodes_behind = Json::array();
  Json nodes_ahead = Json::array();
  Json next_expiry;
  size_t reporting_count = 0;
  for (const NodeId node : list_nodes(deployment)) {
    if (is_retired_node(deployment, node)) continue;
    const std::string name = deployment.get_node_name(node);
    const auto add_node_behind = [&](const std::string& reason, bool is_reporting, Json time_us) {
      nodes_behind.push_back({{"node", name},
                              {"reason", reason},
                              {"is_reporting", is_reporting},
                              {"last_report_us", std::move(time_us)}});
    };
    if (!reports.contains(node)) {
      if (revision) add_node_behind("has not reported to this collector", false, nullptr);
      continue;
    }
    const auto& [report, received_us, is_recent] = reports.at(node);
    reporting_count += is_recent;
    const std::string reason = find_reason_behind(report, deployment, revision.get());
    if (!reason.empty()) add_node_behind(reason, is_recent, received_us);
    if (const uint64_t number = get_known_revision(report).number; number > revision_number) {
      nodes_ahead.push_back({{"node", name}, {"revision", number}, {"is_reporting", is_recent}});
    }
    if (next_expiry.is_null() ||
        report.certificate_expiry_us() < next_expiry["time_us"].get<int64_t>()) {
      next_expiry = {{"node", name}, {"time_us", report.certificate_expiry_us()}};
    }
  }
  return {{"revision", revision_number},
          {"published_us", revision ? Json(revision->get_time_us()) : Json()},
          {"reporting_node_count", reporting_count},
          {"nodes_behind", std::move(nodes_behind)},
          {"nodes_ahead", std::move(nodes_ahead)},
          {"next_certificate_expiry", std::move(next_expiry)}};
}

std::vector<std::string> list_routers_without_key(const Deployment& deployment,
                                                  const RevisionServer& server, uint32_t key_id) {
  const std::map<NodeId, ReceivedReport> reports = server.get_reports();
  std::vector<std::string> names;
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    const bool has_key = reports.contains(node) &&
                         std::ranges::count(reports.at(node).report.hash_key_ids(), key_id) > 0;
    if (!has_key && !is_retired_node(deployment, node)) {
      names.push_back(deployment.routers[node.index].name);
    }
  }
  return names;
}

ApiRoutes make_revision_routes(const ApiContext& context, const RevisionServer& server) {
  return {{.method = "GET",
           .path = "/v1/revision",
           .summary = "The newest revision of the deployment",
           .handle = std::bind_front(serve_revision, std::cref(context), std::cref(server)),
           .response_description = "Its number, and the nodes that are behind. Needs no quorum"},
          {.method = "GET",
           .path = "/v1/revision/reports",
           .summary = "The last report of each node, for `flowstitch publish`",
           .handle = std::bind_front(serve_node_reports, std::cref(context), std::cref(server)),
           .response_description = "A NodeReports message of revision.proto. Needs no quorum",
           .response_types = {"application/octet-stream"}}};
}

}  // namespace flowstitch::collector

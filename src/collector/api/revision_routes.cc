#include "collector/api/revision_routes.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "collector/api/shard_announcement.h"
#include "common/api/json_text.h"
#include "common/config/revision_marker.h"
#include "common/revision/server.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

// What an up-to-date node reports.
struct ExpectedReport {
  uint64_t revision_number = 0;
  uint16_t shard_count = 0;
  std::string files_digest;  // Empty if unknown.
  std::string files_source;
};

// Returns an empty string if the node is up to date.
std::string find_reason_behind(const pb::NodeReport& report, const ExpectedReport& expected) {
  if (!report.problem().empty()) return report.problem();
  if (report.applied_number() < expected.revision_number) {
    return fmt::format("has not applied revision {}", expected.revision_number);
  }
  if (get_known_revision_number(report) > expected.revision_number) return "";
  if (report.shard_count() < expected.shard_count) return "its deployment.toml lacks a shard";
  if (expected.files_digest.empty() || report.files_digest() == expected.files_digest) return "";
  return "its shared files differ from those of " + expected.files_source;
}

bool is_retired_node(const Deployment& deployment, NodeId node) {
  return node.role == Role::kRouter && deployment.routers[node.index].retired_epoch;
}

// Batches that a router has made for an added shard are saved only if that keeps its first epoch.
void check_shard_unused(const ApiContext& context, const RevisionServer& server, Epoch min_epoch) {
  const uint16_t shard_count = context.deployment.get_shard_count();
  const std::optional<Epoch> first_epoch = find_announced_first_epoch(context);
  if (!first_epoch || *first_epoch >= min_epoch) return;
  for (const auto& [node, received] : server.get_reports()) {
    if (node.role != Role::kRouter || received.report.shard_count() <= shard_count) continue;
    throw InputError(
        "{} already records for the added shard, so first_epoch of its collectors must be {}; "
        "copy the files with that value to every host and restart the nodes before you publish",
        context.deployment.get_node_name(node), *first_epoch);
  }
}

// Routers send the epoch before a shard's first one to that shard too, so it must not have ended.
void check_added_shards(const ApiContext& context, const RevisionServer& server,
                        const Deployment& next) {
  const size_t first_index = context.deployment.collectors.size();
  if (next.collectors.size() == first_index) return;
  const Epoch min_epoch = next.timing.get_epoch(context.get_time_us()) + 2;
  check_shard_unused(context, server, min_epoch);
  if (next.collectors[first_index].first_epoch >= min_epoch) return;
  throw InputError("first_epoch of the added collectors is {}; raise it to at least {} in {}",
                   next.collectors[first_index].first_epoch, min_epoch, kConfigFileName);
}

ApiResponse serve_revision(const ApiContext& context, const RevisionServer& server,
                           const ApiRequest& /*request*/) {
  return {format_json(describe_revision(context, server))};
}

ApiResponse serve_node_reports(const RevisionServer& server, const ApiRequest& /*request*/) {
  pb::NodeReports message;
  for (const auto& [node, received] : server.get_reports()) {
    (*message.mutable_reports())[format_node_id(node)] = received.report;
  }
  if (const auto revision = server.get_revision()) {
    message.set_revision(revision->serialize_for_recovery());
  }
  return {.body = message.SerializeAsString(), .content_type = "application/octet-stream"};
}

ApiResponse accept_revision(const ApiContext& context, RevisionServer& server,
                            const ApiRequest& request) {
  const auto revision =
      std::make_shared<const Revision>(request.body, context.deployment.directory);
  check_transition(context.deployment, revision->get_deployment());
  check_added_shards(context, server, revision->get_deployment());
  // An announcement cannot be withdrawn, so a revision that is about to be refused gets none.
  if (revision->get_number() > server.get_number()) {
    announce_added_shards(context, revision->get_deployment());
  }
  // A client repeats a request whose answer was lost.
  if (!server.store_revision(revision) &&
      server.get_revision()->get_time_us() != revision->get_time_us()) {
    throw InputError("the revision has number {}, but the cluster has revision {} already",
                     revision->get_number(), server.get_number());
  }
  return serve_revision(context, server, request);
}

}  // namespace

Json describe_revision(const ApiContext& context, const RevisionServer& server) {
  const Deployment& deployment = context.deployment;
  const std::shared_ptr<const Revision> revision = server.get_revision();
  const std::map<NodeId, ReceivedReport> reports = server.get_reports();
  ExpectedReport expected{.shard_count = deployment.get_shard_count()};
  if (revision) {
    expected.revision_number = revision->get_number();
    expected.files_digest = revision->get_files_digest();
    expected.files_source = fmt::format("revision {}", revision->get_number());
  } else if (const NodeId self{Role::kCollector, context.collector_index}; reports.contains(self)) {
    expected.files_digest = reports.at(self).report.files_digest();
    expected.files_source = deployment.get_node_name(self);
  }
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
    const std::string reason = find_reason_behind(report, expected);
    if (!reason.empty()) add_node_behind(reason, is_recent, received_us);
    if (const uint64_t number = get_known_revision_number(report);
        number > expected.revision_number) {
      nodes_ahead.push_back({{"node", name}, {"revision", number}, {"is_reporting", is_recent}});
    }
    if (next_expiry.is_null() ||
        report.certificate_expiry_us() < next_expiry["time_us"].get<int64_t>()) {
      next_expiry = {{"node", name}, {"time_us", report.certificate_expiry_us()}};
    }
  }
  return {{"revision", expected.revision_number},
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

ApiRoutes make_revision_routes(const ApiContext& context, RevisionServer& server) {
  return {{.method = "GET",
           .path = "/v1/revision",
           .summary = "The newest revision of the deployment",
           .handle = std::bind_front(serve_revision, std::cref(context), std::cref(server)),
           .response_description = "Its number, and the nodes that are behind. Needs no quorum"},
          {.method = "GET",
           .path = "/v1/revision/reports",
           .summary = "The last report of each node, for `flowstitch publish`",
           .handle = std::bind_front(serve_node_reports, std::cref(server)),
           .response_description = "A NodeReports message of revision.proto. Needs no quorum",
           .response_types = {"application/octet-stream"}},
          {.method = "POST",
           .path = "/v1/revision",
           .summary = "Publish a revision of the deployment",
           .handle = std::bind_front(accept_revision, std::cref(context), std::ref(server)),
           .response_description = "As for GET, once this collector has stored the revision",
           .body_description = "A revision that `flowstitch publish` has signed",
           .body_type = "application/octet-stream"}};
}

}  // namespace flowstitch::collector

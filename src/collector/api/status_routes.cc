#include "collector/api/status_routes.h"

#include <algorithm>
#include <future>
#include <map>
#include <nlohmann/json.hpp>

#include "collector/api/clock_errors.h"
#include "collector/api/coverage_json.h"
#include "common/api/json_text.h"
#include "common/base/parallel.h"
#include "common/revision/server.h"
#include "common/versions/version.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kDefaultVersionEpochCount = 10;

Json describe_time(int64_t time_us) { return time_us == 0 ? Json() : Json(time_us); }

Json describe_timeline(const Deployment& deployment, const pb::VersionTimeline* timeline) {
  if (timeline == nullptr || timeline->version() == 0) return nullptr;
  const auto describe_phase = [&](int64_t time_us) {
    return time_us == 0 ? Json() : Json(convert_to_seconds(time_us - timeline->detected_us()));
  };
  const Json slowest_router = timeline->has_slowest_router()
                                  ? Json(describe_router(deployment, timeline->slowest_router()))
                                  : Json();
  return {{"version", timeline->version()},
          {"detected_us", timeline->detected_us()},
          {"solved_seconds", describe_phase(timeline->solved_us())},
          {"committed_seconds", describe_phase(timeline->committed_us())},
          {"sent_seconds", describe_phase(timeline->sent_us())},
          {"delivered",
           {{"p50_seconds", describe_phase(timeline->delivered_p50_us())},
            {"p90_seconds", describe_phase(timeline->delivered_p90_us())},
            {"max_seconds", describe_phase(timeline->delivered_max_us())},
            {"slowest_router", slowest_router}}}};
}

Json describe_version(const Deployment& deployment, const pb::VersionInfo& version) {
  const auto describe_router_list = [&](const auto& routers) {
    Json names = Json::array();
    for (const uint32_t router : routers) names.push_back(describe_router(deployment, router));
    return names;
  };
  const pb::HashKeySchedule& keys = version.hash_keys();
  const Json next_key = {{"id", keys.next_key_id()}, {"first_epoch", keys.next_key_epoch()}};
  return {{"version", version.version()},
          {"link_event_count", version.link_event_count()},
          {"cause", version.cause()},
          {"cause_us", version.cause_us()},
          {"commit_us", version.commit_us()},
          {"send_us", describe_time(version.send_us())},
          {"cutover_us", version.cutover_us()},
          {"timeline", describe_timeline(deployment, &version.timeline())},
          {"hash_key_id", keys.key_id()},
          {"next_hash_key", keys.next_key_id() == 0 ? Json() : next_key},
          {"drained_routers", describe_router_list(version.drained_routers())},
          {"fenced_routers", describe_router_list(version.fenced_routers())},
          {"unreachable_routers", describe_router_list(version.unreachable_routers())},
          {"planned_min_coverage", version.min_coverage()},
          {"planned_total_coverage", version.total_coverage()},
          {"planned_peak_utilization", version.peak_utilization()},
          {"moved_share", version.moved_share()}};
}

template <typename Versions>
Json describe_versions(const Deployment& deployment, const Versions& versions) {
  Json list = Json::array();
  for (const auto& version : versions) list.push_back(describe_version(deployment, version));
  return list;
}

Json describe_alternatives(const pb::ControllerStatus& status) {
  if (!status.has_alternatives()) return nullptr;
  const pb::PlanAlternatives& other = status.alternatives();
  return {{"total_coverage", other.total_coverage()},
          {"total_coverage_with_cap_0", other.total_coverage_with_cap_0()},
          {"min_coverage_with_overlap", other.min_coverage_with_overlap()},
          {"total_coverage_with_overlap", other.total_coverage_with_overlap()}};
}

Json describe_controller(const Deployment& deployment, const std::optional<LeaderStatus>& leader) {
  if (!leader) return nullptr;
  const pb::ControllerStatus& status = leader->status;
  Json routers = Json::array();
  const Epoch epoch = deployment.timing.get_epoch(leader->received_us);
  for (uint32_t id = 0; std::cmp_less(id, status.routers_size()); ++id) {
    if (id < deployment.routers.size() &&
        deployment.routers[id].retired_epoch.value_or(UINT64_MAX) <= epoch)
      continue;
    const pb::RouterStatus& router = status.routers(static_cast<int>(id));
    routers.push_back({{"router", describe_router(deployment, id)},
                       {"state", router.state()},
                       {"is_reachable", router.is_reachable()},
                       {"last_report_us", describe_time(router.last_report_us())},
                       {"acknowledged_version", router.acknowledged_version()},
                       {"record_count", router.record_count()},
                       {"record_budget", router.record_budget()},
                       {"expected_utilization", router.expected_utilization()},
                       {"retained_share", router.retained_share()},
                       {"limiting_weight", router.limiting_weight()},
                       {"needed_budget", router.needed_budget()}});
  }
  return {{"leader_index", status.leader_index()},
          {"leader_term", status.leader_term()},
          {"is_current", leader->is_current},
          {"received_us", leader->received_us},
          {"last_feed_update_us", describe_time(status.last_feed_update_us())},
          {"requested_hash_key_id", status.requested_hash_key_id()},
          {"versions", describe_versions(deployment, status.versions())},
          {"last_timeline", describe_timeline(deployment, find_last_timeline(status))},
          {"alternatives", describe_alternatives(status)},
          {"routers", std::move(routers)}};
}

std::string get_replica_state(const ReplicaHealth& health) {
  if (!health.stall_error.empty()) return "disk_stalled";
  if (!health.write_error.empty()) return "write_error";
  if (health.reachable_peer_count == 0) return "no_quorum";
  if (health.hides_present) return "clock_error";
  return health.is_caught_up ? "healthy" : "catching_up";
}

Json describe_collector(const Deployment& deployment, uint16_t index, const std::string& state) {
  return {{"collector", index},
          {"shard", index / kReplicaCount},
          {"address", format_address(deployment.collectors[index].api_address)},
          {"state", state},
          {"error", nullptr}};
}

Json describe_local_replica(const ApiContext& context, const StatusSources& sources) {
  const Timing& timing = context.deployment.timing;
  const ReplicaHealth health = sources.get_replica_health();
  // The blocked call may hold the store's lock.
  const auto epochs = health.stall_error.empty()
                          ? context.store.list_local_epochs(kFirstTimedEpoch,
                                                            timing.get_epoch(context.get_time_us()))
                          : std::vector<EpochDigest>();
  Json replica =
      describe_collector(context.deployment, context.collector_index, get_replica_state(health));
  if (!health.read_error.empty()) replica["error"] = health.read_error;
  if (!health.write_error.empty()) replica["error"] = health.write_error;
  if (!health.stall_error.empty()) replica["error"] = health.stall_error;
  replica["software_version"] = FLOWSTITCH_VERSION;
  replica["reachable_peer_count"] = health.reachable_peer_count;
  replica["stored_bytes"] = health.used_bytes;
  replica["max_stored_bytes"] = health.max_bytes == UINT64_MAX ? 0 : health.max_bytes;
  replica["epoch_count"] = epochs.size();
  replica["oldest_us"] = epochs.empty() ? Json() : Json(timing.get_start_us(epochs.front().epoch));
  replica["first_continuous_epoch"] = context.store.get_first_served_epoch();
  Json& outdated_nodes = replica["nodes_with_outdated_shards"] = Json::array();
  for (const auto& [node, received] : sources.revisions.get_reports()) {
    if (received.report.shard_count() >= context.deployment.get_shard_count() ||
        !context.deployment.parse_node_id(format_node_id(node))) {
      continue;
    }
    outdated_nodes.push_back(context.deployment.get_node_name(node));
  }
  replica["time_us"] = context.get_time_us();
  return replica;
}

Json describe_replica(const ApiContext& context, const StatusSources& sources, uint16_t index) {
  if (index == context.collector_index) return describe_local_replica(context, sources);
  try {
    const int64_t start_us = context.get_time_us();
    Json replica = Json::parse(sources.fetch_replica_status(index));
    const int64_t end_us = std::max(context.get_time_us(), start_us);
    const int64_t time_us = replica.at("time_us");
    // The part of the difference that the round trip cannot explain.
    replica["clock_offset_us"] = time_us - std::clamp(time_us, start_us, end_us);
    return replica;
  } catch (const std::exception& error) {
    Json replica = describe_collector(context.deployment, index, "unreachable");
    replica["error"] = error.what();
    return replica;
  }
}

Json describe_replicas(const ApiContext& context, const StatusSources& sources) {
  std::vector<std::future<Json>> results;
  for (uint16_t index = 0; index < context.deployment.collectors.size(); ++index) {
    results.push_back(std::async(std::launch::async, describe_replica, std::cref(context),
                                 std::cref(sources), index));
  }
  Json replicas = Json::array();
  for (std::future<Json>& result : results) replicas.push_back(result.get());
  return replicas;
}

ApiResponse serve_status(const ApiContext& context, const StatusSources& sources,
                         const ApiRequest& request) {
  const Deployment& deployment = context.deployment;
  const std::optional<LeaderStatus> leader = sources.versions.get_leader_status();
  Json status = {{"time_us", context.get_time_us()},
                 {"epoch_us", deployment.timing.epoch_us},
                 {"collector", context.collector_index},
                 {"controller", describe_controller(deployment, leader)},
                 {"deployment", describe_revision(context, sources.revisions)}};
  status["timeline"] = describe_latest_timeline(deployment, sources.timeline);
  if (leader) {
    const uint32_t key_id = leader->status.requested_hash_key_id();
    status["controller"]["routers_without_requested_key"] =
        key_id == 0 ? std::vector<std::string>()
                    : list_routers_without_key(deployment, sources.revisions, key_id);
  }
  ClockOffsets offsets = leader ? list_reported_clock_offsets(*leader) : ClockOffsets();
  offsets[{Role::kCollector, context.collector_index}] = 0;
  if (request.get_flag("replicas")) {
    status["replicas"] = describe_replicas(context, sources);
    for (const Json& replica : status["replicas"]) {
      if (!replica.contains("clock_offset_us")) continue;
      offsets[{Role::kCollector, replica["collector"].get<uint16_t>()}] =
          replica["clock_offset_us"];
    }
  }
  ClockOffsets errors = sources.clock_agreement.list_system_offsets_us();
  errors.merge(find_clock_errors(deployment.timing, offsets));
  Json& clock_errors = status["clock_errors"] = Json::array();
  for (const auto& [node, offset_us] : errors) {
    if (!deployment.parse_node_id(format_node_id(node))) continue;
    clock_errors.push_back({{"node", deployment.get_node_name(node)}, {"offset_us", offset_us}});
  }
  return {format_json(status)};
}

ApiResponse serve_replica(const ApiContext& context, const StatusSources& sources,
                          const ApiRequest& request) {
  const ReplicaHealth health = sources.get_replica_health();
  if (request.get_flag("quorum") && !health.stall_error.empty()) {
    throw UnavailableError("{}", health.stall_error);
  }
  if (request.get_flag("quorum") && health.reachable_peer_count == 0) {
    throw UnavailableError("no quorum: this replica reaches no other replica of its shard");
  }
  return {format_json(describe_local_replica(context, sources))};
}

// A shard never receives the versions that began and ended while it had no quorum, unless their
// leader lasts until its return.
Json add_missed_versions(const ApiContext& context, const ApiRequest& request, Json local_rows) {
  ApiRequest shard_request{
      .path = request.path, .parameters = request.parameters, .cancellation = request.cancellation};
  shard_request.parameters.erase("local_shard");
  shard_request.parameters.emplace("local_shard", "true");
  std::vector<Json> lists(context.deployment.get_shard_count());
  run_tasks(lists.size(), {lists.size()}, [&](size_t shard, size_t /*thread_index*/) {
    if (shard == context.get_local_shard()) return;
    try {
      lists[shard] = Json::parse(context.fetch_from_shard(shard, shard_request)).at("versions");
    } catch (const Error&) {
      return;  // It has no quorum, or has release 0.6.0, under which every shard has every version.
    }
  });
  lists.insert(lists.begin(), std::move(local_rows));
  std::map<uint32_t, Json> rows;
  for (Json& list : lists) {
    for (Json& row : list) {
      const uint32_t number = row.at("version");
      rows.try_emplace(number, std::move(row));
    }
  }
  Json merged = Json::array();
  for (auto& [number, row] : rows) merged.push_back(std::move(row));
  return merged;
}

ApiResponse serve_versions(const ApiContext& context, const StatusSources& sources,
                           const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  const int64_t now_us = context.get_time_us();
  EpochRange range =
      parse_epoch_range(request, timing, now_us, kDefaultVersionEpochCount * timing.epoch_us);
  if (!request.get_text("to") && !request.get_text("epoch")) range.last = timing.get_epoch(now_us);
  std::vector<pb::VersionInfo> versions;
  if (range.first <= range.last) {
    versions = sources.versions.list_versions(range.first, range.last, request.cancellation);
  }
  Json rows = describe_versions(context.deployment, versions);
  if (!request.get_flag("local_shard")) rows = add_missed_versions(context, request, rows);
  return {format_json({{"versions", std::move(rows)}})};
}

ApiResponse serve_health(const ApiContext& /*context*/, const StatusSources& sources,
                         const ApiRequest& /*request*/) {
  const std::string state = get_replica_state(sources.get_replica_health());
  return {.body = format_json({{"state", state}}),
          .status = state == "healthy" ? kHttpOk : kHttpUnavailable};
}

}  // namespace

ApiRoutes make_status_routes(const ApiContext& context, const StatusSources& sources) {
  const auto bind = [&](auto handler) {
    return std::bind_front(handler, std::cref(context), sources);
  };
  return {
      {.method = "GET",
       .path = "/healthz",
       .summary = "Whether this replica is healthy",
       .handle = bind(serve_health),
       .response_description = "Its state. Status 503 unless that is healthy",
       .is_public = true},
      {"GET",
       "/v1/status",
       "Controller, rollout and routers",
       {{"replicas", "Also ask every collector for its state", "boolean"}},
       bind(serve_status),
       "The last status that the leader sent. Needs no quorum"},
      {"GET",
       "/v1/replica",
       "State of this replica",
       {{"quorum", "Fail with status 503 if it reaches no other replica", "boolean"}},
       bind(serve_replica),
       "Its state, peers and disk use"},
      {.method = "GET",
       .path = "/v1/versions",
       .summary = "Assignment versions",
       .parameters = add_time_range_parameters(
           {{"local_shard", "List only the versions that this collector's shard has", "boolean"}}),
       .handle = bind(serve_versions),
       .response_description = "The versions that were in force in the period, ascending",
       .is_bulk = true}};
}

}  // namespace flowstitch::collector

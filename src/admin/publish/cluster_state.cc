#include "admin/publish/cluster_state.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <stop_token>
#include <thread>
#include <utility>
#include <vector>

#include "common/base/error.h"
#include "common/base/sleep.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/protocol/message.h"

namespace flowstitch::admin {
namespace {

constexpr std::chrono::seconds kMinorityTimeout(1);

struct CollectorState {
  size_t reporting_node_count = 0;
  pb::NodeReports reports;
};

CollectorState fetch_collector_state(const ApiClient& client, const std::stop_token& cancellation) {
  const auto revision =
      nlohmann::json::parse(client.fetch({.path = kRevisionPath, .cancellation = cancellation}));
  return {revision.at("reporting_node_count"),
          parse_proto<pb::NodeReports>(
              client.fetch({.path = "/v1/revision/reports", .cancellation = cancellation}))};
}

// At one revision number, a later report may have more hash keys, by a copy.
auto rank_report(const pb::NodeReport& report) {
  return std::pair(get_known_revision(report).number, report.hash_key_ids_size());
}

void add_collector_answer(const pb::NodeReports& answer, const std::string& directory,
                          ClusterState& cluster) {
  if (!answer.revision().empty()) {
    cluster.known.add_revision(std::make_shared<Revision>(answer.revision(), directory));
  }
  for (const auto& [node_id, report] : answer.reports()) {
    pb::NodeReport& chosen = cluster.reports[node_id];
    if (rank_report(report) >= rank_report(chosen)) chosen = report;
  }
  if (!answer.has_accepted_tokens()) return;
  auto& digests = cluster.known.token_digests;
  if (!digests) digests.emplace();
  digests->insert(answer.accepted_tokens().digests().begin(),
                  answer.accepted_tokens().digests().end());
}

}  // namespace

std::vector<size_t> select_collectors(const std::map<size_t, size_t>& node_counts) {
  std::vector<size_t> indexes;
  for (const auto& [index, count] : node_counts) {
    if (index < kReplicaCount) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, std::greater{},
                           [&](size_t index) { return node_counts.at(index); });
  return indexes;
}

ClusterState fetch_cluster_state(const Deployment& deployment) {
  const std::string token = load_api_token(deployment.get_operator_directory());
  std::stop_source cancellation;
  std::atomic<size_t> answer_count = 0;
  std::jthread timer;
  const auto query_collector = [&](const std::shared_ptr<ApiClient>& client) {
    CollectorState state = fetch_collector_state(*client, cancellation.get_token());
    if (++answer_count == deployment.collectors.size() / 2 + 1) {
      timer = std::jthread([&](const std::stop_token& stop) {
        if (sleep_unless_stopped(stop, kMinorityTimeout)) cancellation.request_stop();
      });
    }
    return state;
  };
  std::vector<std::pair<std::shared_ptr<ApiClient>, std::future<CollectorState>>> requests;
  for (const CollectorConfig& collector : deployment.collectors) {
    const auto client = std::make_shared<ApiClient>(std::vector{collector.api_address},
                                                    deployment.get_authority_path(), token);
    requests.emplace_back(client, std::async(std::launch::async, query_collector, client));
  }
  ClusterState cluster;
  std::map<size_t, size_t> node_counts;
  std::set<std::string> revoked_digests;
  for (size_t index = 0; index < requests.size(); ++index) {
    try {
      const CollectorState state = requests[index].second.get();
      add_collector_answer(state.reports, deployment.directory, cluster);
      for (const auto& [digest, owner] : state.reports.revocations()) {
        if (!revoked_digests.insert(digest).second)
          cluster.known.confirmed_revocations[digest] = owner;
      }
      if (!state.reports.has_revision_log()) throw Error("collector-{} runs release 0.6.0", index);
      node_counts[index] = state.reporting_node_count;
    } catch (const Error& error) {
      cluster.failures += fmt::format("\n{}", error.what());
    }
  }
  for (const size_t index : select_collectors(node_counts)) {
    cluster.clients.push_back(requests[index].first);
  }
  return cluster;
}

uint32_t find_max_used_key_id(const Deployment& deployment, const ClusterState& cluster,
                              int64_t now_us) {
  // An id that an earlier rotation chose in this way is less than the present time.
  const auto time_based_id = static_cast<uint32_t>(now_us / kSecondUs);
  uint32_t max_id = 0;
  for (NodeId node{Role::kRouter, 0}; node.index < deployment.routers.size(); ++node.index) {
    if (deployment.routers[node.index].retired_epoch) continue;
    const auto report = cluster.reports.find(format_node_id(node));
    if (report == cluster.reports.end() || report->second.hash_key_ids().empty())
      return time_based_id;
    max_id = std::max(max_id, std::ranges::max(report->second.hash_key_ids()));
  }
  return std::min(max_id, time_based_id);  // A compromised router must not exhaust the ids.
}

uint32_t synchronize_hash_keys(const std::string& config_path) {
  const ClusterState cluster = fetch_cluster_state(load_deployment(config_path));
  const LockedDeployment locked = lock_deployment(config_path);
  merge_hash_keys(locked.deployment, cluster.known);
  return find_max_used_key_id(locked.deployment, cluster, read_clock_us());
}

}  // namespace flowstitch::admin

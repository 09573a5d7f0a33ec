#include "admin/publish/cluster_state.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <nlohmann/json.hpp>
#include <stop_token>
#include <thread>
#include <utility>
#include <vector>

#include "admin/publish/directory_recovery.h"
#include "common/base/error.h"
#include "common/base/sleep.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/protocol/message.h"

namespace flowstitch::admin {
namespace {

constexpr std::chrono::seconds kMinorityTimeout(1);

struct CollectorState {
  uint64_t revision_number = 0;
  size_t reporting_node_count = 0;
  pb::NodeReports reports;
};

CollectorState fetch_collector_state(const ApiClient& client, const std::stop_token& cancellation) {
  const auto revision =
      nlohmann::json::parse(client.fetch({.path = kRevisionPath, .cancellation = cancellation}));
  CollectorState state{revision.at("revision"), revision.at("reporting_node_count")};
  if (revision.contains("nodes_ahead")) {  // Release 0.5.0 lacks this field and the route.
    state.reports = parse_proto<pb::NodeReports>(
        client.fetch({.path = "/v1/revision/reports", .cancellation = cancellation}));
  }
  return state;
}

// At one revision number, a later report may have more hash keys and revocations, by a copy.
auto rank_report(const pb::NodeReport& report) {
  return std::pair(get_known_revision_number(report),
                   report.hash_key_ids_size() + report.revoked_keys().size());
}

void add_node_reports(const pb::NodeReports& reports, ClusterState& cluster) {
  for (const auto& [node_id, report] : reports.reports()) {
    cluster.newest_number = std::max(cluster.newest_number, get_known_revision_number(report));
    pb::NodeReport& chosen = (*cluster.reports.mutable_reports())[node_id];
    if (rank_report(report) >= rank_report(chosen)) chosen = report;
  }
}

}  // namespace

std::vector<size_t> select_collectors(const std::map<size_t, size_t>& node_counts) {
  size_t max_count = 0;
  for (const auto& [index, count] : node_counts) max_count = std::max(max_count, count);
  std::vector<size_t> indexes;
  for (const auto& [index, count] : node_counts) {
    if (count == max_count || (index < kReplicaCount && 2 * count > max_count)) {
      indexes.push_back(index);
    }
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
  uint64_t max_stored_number = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    try {
      const CollectorState state = requests[index].second.get();
      add_node_reports(state.reports, cluster);
      cluster.newest_number = std::max(cluster.newest_number, state.revision_number);
      if (state.revision_number > max_stored_number && !state.reports.revision().empty()) {
        max_stored_number = state.revision_number;
        cluster.reports.set_revision(state.reports.revision());
      }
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

uint32_t synchronize_hash_keys(const std::string& config_path) {
  const ClusterState cluster = fetch_cluster_state(load_deployment(config_path));
  return prepare_key_rotation(lock_deployment(config_path).deployment, cluster.reports,
                              read_clock_us());
}

}  // namespace flowstitch::admin

#include "client/publish/cluster_state.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <nlohmann/json.hpp>
#include <stop_token>
#include <thread>
#include <utility>
#include <vector>

#include "common/base/error.h"
#include "common/base/sleep.h"
#include "common/config/revision_marker.h"
#include "common/config/secrets.h"
#include "common/protocol/message.h"
#include "common/revision/directory_recovery.h"

namespace flowstitch::client {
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
  size_t max_node_count = 0;
  uint64_t max_stored_number = 0;
  for (auto& [client, result] : requests) {
    try {
      const CollectorState state = result.get();
      add_node_reports(state.reports, cluster);
      cluster.newest_number = std::max(cluster.newest_number, state.revision_number);
      if (state.revision_number > max_stored_number && !state.reports.revision().empty()) {
        max_stored_number = state.revision_number;
        cluster.reports.set_revision(state.reports.revision());
      }
      if (state.reporting_node_count < max_node_count) continue;
      if (state.reporting_node_count > max_node_count) cluster.clients.clear();
      cluster.clients.push_back(client);
      max_node_count = state.reporting_node_count;
    } catch (const Error& error) {
      cluster.failures += fmt::format("\n{}", error.what());
    }
  }
  return cluster;
}

uint32_t synchronize_hash_keys(const std::string& config_path) {
  const ClusterState cluster = fetch_cluster_state(load_deployment(config_path));
  return prepare_key_rotation(lock_deployment(config_path).deployment, cluster.reports,
                              read_clock_us());
}

}  // namespace flowstitch::client

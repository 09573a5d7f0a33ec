#include "admin/publish/publisher.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "admin/authority/secrets.h"
#include "admin/publish/cluster_state.h"
#include "admin/publish/directory_recovery.h"
#include "common/api_client/client.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/certificate.h"
#include "common/config/revision_marker.h"
#include "common/formats/network_files.h"
#include "common/revision/revision.h"

namespace flowstitch::admin {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr std::chrono::milliseconds kPollInterval(100);

// A table of an earlier revision is checked again, because the routers may have changed.
void read_new_table(const std::string& new_path, const fs::path& published_path,
                    const std::function<void(const std::string&)>& check_table,
                    FileContents& new_tables) {
  if (!new_path.empty()) {
    check_table(new_path);
    new_tables[published_path.filename().string()] = read_file(new_path);
  } else if (fs::exists(published_path)) {
    check_table(published_path);
  }
}

// A node that uses this directory installs nothing once the directory is marked.
void mark_as_published(const Deployment& deployment, uint64_t number) {
  for (const char* name : kHostTableFileNames) {
    const fs::path path = get_authority_directory(deployment) / name;
    if (fs::exists(path)) store_table(deployment, name, read_file(path));
  }
  mark_all_directories(deployment, number);
}

// Returns the first collector that has stored the revision.
const ApiClient& post_revision(const std::vector<std::shared_ptr<ApiClient>>& clients,
                               const std::string& revision) {
  for (size_t index = 0;; ++index) {
    try {
      clients[index]->fetch({.method = "POST", .path = kRevisionPath, .body = revision});
      return *clients[index];
    } catch (const InputError&) {
      throw;
    } catch (const Error& error) {
      if (index + 1 == clients.size()) throw;
      fmt::print(stderr, "{}; trying another collector\n", error.what());
    }
  }
}

// Returns the nodes that are behind, none of which is running.
Json wait_for_nodes(const ApiClient& client, uint64_t number, const PublishOptions& options) {
  const double timeout_seconds = options.timeout_seconds;
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + convert_to_us(timeout_seconds);
  while (true) {
    const std::string body = client.fetch({.path = kRevisionPath});
    const Json state = Json::parse(body);
    Json nodes = state.at("nodes_behind");
    // A node that knows a greater number ignores the revision.
    for (const Json& node : state.value("nodes_ahead", Json::array())) nodes.push_back(node);
    const auto pending_count = std::count_if(nodes.begin(), nodes.end(), [](const Json& node) {
      return node.at("is_reporting") == true;
    });
    if (pending_count > 0 && read_clock_us(CLOCK_MONOTONIC) < deadline_us) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    options.print_state(body);
    if (pending_count == 0) return nodes;
    throw Error("revision {} is published, but {} running nodes are still behind after {} s",
                number, pending_count, timeout_seconds);
  }
}

// Only its controller installs the etcd.crl of a member, which may run without it.
void check_etcd_members(const Deployment& deployment, const pb::NodeReports& reports,
                        const Json& nodes_behind) {
  const SerialNumbers revoked =
      load_etcd_revocations(deployment, get_authority_directory(deployment));
  std::string names;
  for (NodeId node{Role::kController, 0};
       node.index < std::min(deployment.controllers.size(), deployment.etcd_members.size());
       ++node.index) {
    const bool is_behind = std::any_of(
        nodes_behind.begin(), nodes_behind.end(),
        [&](const Json& entry) { return entry.at("node") == deployment.get_node_name(node); });
    const auto report = reports.reports().find(format_node_id(node));
    const SerialNumbers installed = parse_revocation_list(
        report == reports.reports().end() ? "" : report->second.etcd_revocation_list(),
        deployment.get_etcd_tls_files("").authority_path);
    if (is_behind && !std::ranges::includes(installed, revoked)) {
      names += fmt::format("{}etcd-{}", names.empty() ? "" : ", ", node.index);
    }
  }
  if (names.empty()) return;
  throw Error(
      "the revision is published, but {} may still accept revoked certificates; start the "
      "controller on each such host, or copy nodes/etcd-INDEX/{} to it",
      names, kEtcdRevocationListFileName);
}

}  // namespace

void publish_revision(const std::string& config_path, const PublishOptions& options,
                      const TableChecks& checks) {
  const Deployment unlocked = load_deployment(config_path);
  const fs::path authority_directory = get_authority_directory(unlocked);
  if (!fs::exists(authority_directory)) {
    throw InputError("{} is absent; publish from the directory that `init` wrote",
                     authority_directory.string());
  }
  const ClusterState cluster = fetch_cluster_state(unlocked);  // May be slow, so it holds no lock.
  LockedDeployment locked = lock_deployment(config_path);
  const Deployment& deployment = locked.deployment;
  if (fs::exists(deployment.get_demands_path())) {
    read_demands(deployment.get_demands_path(), load_initial_topology(deployment));
  }
  FileContents new_tables;
  read_new_table(options.interfaces_path, authority_directory / kInterfacesFileName,
                 std::bind_front(checks.check_interfaces, deployment), new_tables);
  read_new_table(options.ospf_routers_path, authority_directory / kOspfRoutersFileName,
                 std::bind_front(checks.check_ospf_routers, deployment), new_tables);
  read_new_table(options.isis_routers_path, authority_directory / kIsisRoutersFileName,
                 std::bind_front(checks.check_isis_routers, deployment), new_tables);

  const auto& [clients, newest_number, reports, failures] = cluster;
  if (clients.empty())
    throw UnavailableError("publishing needs one running collector:{}", failures);
  const uint64_t last_signed_number = read_revision_marker(authority_directory);
  const bool is_outdated = newest_number > last_signed_number;
  if (is_outdated && !options.is_forced) {
    throw InputError(
        "the cluster has revision {}, but the last one from {} is {}; --force would undo the "
        "changes between them",
        newest_number, deployment.directory, last_signed_number);
  }
  for (const std::string& message :
       recover_directory(deployment, reports, is_outdated, new_tables)) {
    fmt::print(stderr, "{}\n", message);
  }
  const uint64_t number = std::max(newest_number, last_signed_number) + 1;
  const std::string revision = create_revision(deployment, number, read_clock_us(), new_tables);
  write_revision_marker(authority_directory, number);  // A failed request may still take effect.
  const ApiClient& client = post_revision(clients, revision);
  for (const auto& [name, content] : new_tables) write_file(authority_directory / name, content);
  mark_as_published(deployment, number);
  clear_unverified_tokens(deployment);
  locked.lock = FileDescriptor();  // Nodes on this host need it to apply the revision.
  fmt::print(stderr, "Published revision {}; waiting for the running nodes\n", number);
  check_etcd_members(deployment, reports, wait_for_nodes(client, number, options));
}

}  // namespace flowstitch::admin

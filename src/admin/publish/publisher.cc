#include "admin/publish/publisher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "admin/authority/secrets.h"
#include "admin/publish/cluster_state.h"
#include "admin/publish/signing.h"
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

// Returns the first collector that has answered. A repeated request is harmless.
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
    for (const Json& node : state.at("nodes_ahead")) nodes.push_back(node);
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
void check_etcd_members(const Deployment& deployment, const ClusterState& cluster,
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
    const auto report = cluster.reports.find(format_node_id(node));
    const size_t count =
        report == cluster.reports.end() ? 0 : report->second.etcd_revocation_count();
    if (is_behind && count < revoked.size()) {
      names += fmt::format("{}etcd-{}", names.empty() ? "" : ", ", node.index);
    }
  }
  if (names.empty()) return;
  throw Error(
      "the revision is published, but {} may still accept revoked certificates; start the "
      "controller on each such host, or copy nodes/etcd-INDEX/{} to it",
      names, kEtcdRevocationListFileName);
}

FileContents read_new_tables(const Deployment& deployment, const PublishOptions& options,
                             const TableChecks& checks) {
  if (fs::exists(deployment.get_demands_path())) {
    read_demands(deployment.get_demands_path(), load_initial_topology(deployment));
  }
  const fs::path directory = get_authority_directory(deployment);
  FileContents tables;
  read_new_table(options.interfaces_path, directory / kInterfacesFileName,
                 std::bind_front(checks.check_interfaces, deployment), tables);
  read_new_table(options.ospf_routers_path, directory / kOspfRoutersFileName,
                 std::bind_front(checks.check_ospf_routers, deployment), tables);
  read_new_table(options.isis_routers_path, directory / kIsisRoutersFileName,
                 std::bind_front(checks.check_isis_routers, deployment), tables);
  return tables;
}

// The collectors accept operator/api.token, and signing overwrites it with the authority's.
void check_api_token(const Deployment& deployment) {
  const fs::path directory = get_authority_directory(deployment);
  if (load_api_token(directory) == load_api_token(deployment.get_operator_directory())) return;
  throw InputError(
      "{} differs from operator/api.token, which the collectors accept; after a restore, copy a "
      "collector's api.token to both; to replace the token, run `flowstitch init --update`",
      (directory / kApiTokenFileName).string());
}

// Returns the lock, which the revision needs until it is recorded.
std::pair<LockedDeployment, RevisionPointer> sign_next_revision(const std::string& config_path,
                                                                const ClusterState& cluster,
                                                                const PublishOptions& options,
                                                                const TableChecks& checks) {
  LockedDeployment locked = lock_deployment(config_path);
  Deployment& deployment = locked.deployment;
  KnownRevisions known = cluster.known;
  known.add_revision(load_revision(deployment.directory, deployment.directory));
  if (!options.is_offline && cluster.clients.empty()) {
    read_new_tables(deployment, options, checks);
    throw UnavailableError("publishing needs two running collectors of shard 0, or --offline:{}",
                           cluster.failures);
  }
  check_api_token(deployment);
  const uint64_t number =
      choose_revision_number(deployment, known, cluster.reports, options.overrides_nodes);
  Messages messages;
  const absl::Cleanup print_messages = [&] {
    for (const std::string& message : messages) fmt::print(stderr, "{}\n", message);
  };
  deployment = merge_revisions(deployment, known, options.is_forced, messages);
  RevisionPointer revision =
      create_revision(deployment, {.number = number,
                                   .time_us = read_clock_us(),
                                   .parent = known.get_newest(),
                                   .names_ancestors = !options.overrides_nodes,
                                   .is_offline = options.is_offline,
                                   .replacements = read_new_tables(deployment, options, checks)});
  record_signed_revision(deployment, *revision);
  return {std::move(locked), std::move(revision)};
}

RevisionId get_newest_id(const ClusterState& cluster) {
  const RevisionPointer newest = cluster.known.get_newest();
  return newest ? newest->get_id() : RevisionId();
}

}  // namespace

uint64_t choose_revision_number(const Deployment& deployment, const KnownRevisions& known,
                                const std::map<std::string, pb::NodeReport>& reports,
                                bool overrides_nodes) {
  constexpr uint64_t kMaxNumberStep =
      1'000'000;  // A compromised node must not exhaust the numbers.
  const RevisionPointer parent = known.get_newest();
  const RevisionId base = read_revision_marker(get_authority_directory(deployment));
  uint64_t number = base.number;
  for (const RevisionPointer& revision : known.revisions)
    number = std::max(number, revision->get_number());
  const uint64_t max_number = number + kMaxNumberStep;
  // A directory of release 0.6.0 includes its last revision without having the file.
  const uint64_t parent_number =
      std::max(parent ? parent->get_number() : 0, base.digest.empty() ? base.number : 0);
  for (const auto& [node_id, report] : reports) {
    const RevisionId id = get_known_revision(report);
    number = std::max(number, std::min(id.number, max_number));
    const bool is_ancestor =
        id.digest.empty() ? id.number <= parent_number : parent && parent->includes(id);
    if (is_ancestor || overrides_nodes) continue;
    const auto node = deployment.parse_node_id(node_id);
    const std::string name = node ? deployment.get_node_name(*node) : node_id;
    if (std::ranges::count(known.revisions, id, &Revision::get_id) > 0) {
      throw InputError(
          "{} has a revision {} on another branch than the cluster's revision {}; --override-nodes "
          "replaces it, and keeps only its revocations and hash keys",
          name, id.number, parent->get_number());
    }
    throw InputError(
        "{} has a revision {} that the collectors lack; to keep its changes, copy the file `{}` "
        "from that host to {}, and to discard them, use --override-nodes",
        name, id.number, kRevisionFileName, deployment.directory);
  }
  return number + 1;
}

void publish_revision(const std::string& config_path, const PublishOptions& options,
                      const TableChecks& checks) {
  const Deployment unlocked = load_deployment(config_path);
  if (const fs::path directory = get_authority_directory(unlocked); !fs::exists(directory)) {
    throw InputError("{} is absent; publish from the directory that `init` wrote",
                     directory.string());
  }
  if (options.is_offline) {
    const auto [locked, revision] = sign_next_revision(config_path, {}, options, checks);
    record_published_revision(locked.deployment, *revision);
    return fmt::print(
        "Wrote revision {} to {}/{}; copy it to one collector or controller, and to each host that "
        "cannot reach them\n",
        revision->get_number(), unlocked.directory, kRevisionFileName);
  }
  ClusterState cluster = fetch_cluster_state(unlocked);  // May be slow, so it holds no lock.
  while (true) {
    auto [locked, revision] = sign_next_revision(config_path, cluster, options, checks);
    const ApiClient* client = nullptr;
    try {
      client = &post_revision(cluster.clients, revision->get_message().SerializeAsString());
    } catch (const InputError&) {
      // Another publisher has won, or the collector has completed an interrupted publication.
      locked.lock = FileDescriptor();
      const RevisionId former_id =
          get_newest_id(std::exchange(cluster, fetch_cluster_state(unlocked)));
      if (get_newest_id(cluster).number <= former_id.number) throw;
      continue;
    }
    record_published_revision(locked.deployment, *revision);
    locked.lock = FileDescriptor();  // Nodes on this host need it to apply the revision.
    fmt::print(stderr, "Published revision {}; waiting for the running nodes\n",
               revision->get_number());
    return check_etcd_members(locked.deployment, cluster,
                              wait_for_nodes(*client, revision->get_number(), options));
  }
}

}  // namespace flowstitch::admin

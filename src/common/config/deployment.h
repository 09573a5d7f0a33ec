// deployment.toml, which every node shares, and the layout of the directory around it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/base/context.h"
#include "common/base/node_id.h"
#include "common/base/shard_layout.h"
#include "common/base/time.h"
#include "common/topology/topology.h"

namespace flowstitch {

struct Address {
  std::string host;  // A DNS name or an IP address without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses HOST:PORT or [IPV6]:PORT. Throws InputError.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

// Such as "router:17". This is the common name in a node's certificate.
std::string format_node_id(NodeId node);

inline constexpr uint32_t kMaxRecordBudget = 16'000'000;
inline constexpr uint32_t kDefaultRecordBudget = 150'000;

struct RouterConfig {
  std::string name;
  uint32_t record_budget = kDefaultRecordBudget;
  bool is_edge = true;    // Traffic may enter and leave here. Paths run between edge routers.
  Epoch first_epoch = 0;  // Not 0 for a router that was added to an existing deployment.
  std::optional<Epoch> retired_epoch;  // The first epoch in which the network lacks this router.
  std::vector<std::pair<Epoch, Epoch>> former_retirements;  // Half-open ranges that were undone.
  Epoch first_edge_epoch = 0;  // Not 0 for a core router that became an edge router.

  bool is_active(Epoch epoch) const {
    for (const auto& [begin, end] : former_retirements) {
      if (begin <= epoch && epoch < end) return false;
    }
    return epoch >= first_epoch && (!retired_epoch || epoch < *retired_epoch);
  }
  bool is_edge_in(Epoch epoch) const { return is_edge && epoch >= first_edge_epoch; }
};

struct CollectorConfig {
  Address address;        // Mutual TLS, for nodes.
  Address api_address;    // HTTPS with a bearer token, for clients.
  Epoch first_epoch = 0;  // Of its shard. Not 0 if that was added to an existing deployment.
  bool is_draft = false;  // Its shard is added but not published, so no node may use it.
};

struct EtcdMemberConfig {
  Address client_address;
  Address peer_address;
};

// PEM files.
struct TlsFiles {
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
};

using FileContents = std::map<std::string, std::string>;  // By path in the deployment directory.

struct Deployment {
  std::string directory;  // Absolute path of the directory that holds deployment.toml.
  Timing timing;
  uint64_t shard_seed = 0;                  // Seeds the hash that maps a flow to a shard.
  std::vector<RouterConfig> routers;        // Indexed by RouterId; append-only.
  std::vector<CollectorConfig> collectors;  // kReplicaCount per shard.
  std::vector<Address> controllers;
  std::vector<EtcdMemberConfig> etcd_members;
  std::optional<uint32_t> default_record_budget;  // For routers that `init --update` adds.
  // If a revision holds this deployment, its links and demands, which replace those of `directory`.
  std::shared_ptr<const FileContents> signed_files;

  uint16_t get_shard_count() const {
    return static_cast<uint16_t>(collectors.size() / kReplicaCount);
  }
  // The shards below this number hold the flows of `epoch`.
  uint16_t get_shard_count(Epoch epoch) const { return get_shard_layout().get_shard_count(epoch); }
  ShardLayout get_shard_layout() const;
  std::vector<std::string> get_router_names() const;
  // Throws InputError for an unknown name.
  RouterId get_router_id(std::string_view name) const;
  // The inverse of format_node_id. Empty unless the deployment has that node.
  std::optional<NodeId> parse_node_id(std::string_view text) const;
  // Empty for routers and feeds, which do not listen.
  std::optional<Address> get_listen_address(NodeId node) const;
  // Such as "collector-0" or "router-NAME". Safe as a file name.
  std::string get_node_name(NodeId node) const;

  std::string get_config_path() const { return directory + "/deployment.toml"; }
  // The prior for the first plan, in the format of demands.csv. The file is optional.
  std::string get_demands_path() const { return directory + "/demands.csv"; }
  // Signs node certificates, which the HTTPS API uses too.
  std::string get_authority_path() const { return directory + "/ca.crt"; }
  // Holds the secrets of one node. Only that node's host needs it.
  std::string get_node_directory(NodeId node) const;
  // Holds the secrets of command-line clients.
  std::string get_operator_directory() const { return directory + "/operator"; }
  TlsFiles get_tls_files(NodeId node) const;
  // etcd has its own authority. `owner_directory` is a controller's or the operator's directory.
  TlsFiles get_etcd_tls_files(const std::string& owner_directory) const;
  // For `etcd --config-file`. The member keeps its data in ./data, under its working directory.
  std::string get_etcd_config_path(size_t member_index) const;
};

// In the directory of each collector and the operator: the bearer token, on one line.
inline constexpr std::string_view kApiTokenFileName = "api.token";
// In the directory of each router: one line per key, "ID HEX", with ids from 1 and 16-byte keys.
inline constexpr std::string_view kHashKeysFileName = "hash.keys";

// Throws InputError.
Deployment load_deployment(const std::string& config_path);
void save_deployment(const Deployment& deployment);

// Reads initial-topology.toml or demands.csv. Empty if `deployment` has no such file.
std::optional<std::string> read_shared_file(const Deployment& deployment, const std::string& name);

// The links given to `init`, which apply until a topology feed reports. Throws InputError.
Topology load_initial_topology(const Deployment& deployment);
void save_initial_topology(const Deployment& deployment, const Topology& topology);

}  // namespace flowstitch

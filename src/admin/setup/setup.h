// Turns an operator's input files into a deployment directory.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/config/deployment.h"

namespace flowstitch {

struct NetworkInputs {
  std::string topology_path;       // Optional in an update.
  std::string demands_path;        // Optional. Without it every new router is an edge router.
  std::string budgets_path;        // Optional.
  std::optional<uint32_t> budget;  // Of new routers. By default that of the deployment.
  std::vector<std::pair<std::string, std::string>> renames;  // Old and new name. Updates only.
  // Optional. Throws to refuse the resulting topology, before any file is written.
  std::function<void(const Topology&)> check_topology;
  std::optional<Topology> topology;  // Replaces topology_path.
};

struct ServerLayout {
  std::vector<std::string> collector_hosts{kReplicaCount, "127.0.0.1"};
  std::vector<std::string> controller_hosts{3, "127.0.0.1"};  // Each also runs an etcd member.
  uint16_t first_port = 7400;  // Every listener gets the next port, so hosts may repeat.
};

// Throws InputError if `directory` already holds a deployment.
Deployment create_deployment(const std::string& directory, const NetworkInputs& inputs,
                             const ServerLayout& layout, const Timing& timing);

struct ShardAddition {
  std::vector<std::string> collector_hosts;  // Three per shard. Empty adds none.
  int64_t delay_us = 86'400 * kSecondUs;     // It must be published within this time.
};

struct DeploymentUpdate {
  Deployment deployment;
  std::vector<std::string> changes;  // One sentence each.
};

// Renames routers, appends the topology's new ones, retires those that it lacks and replaces the
// initial links. Known routers keep their ids and secrets, and their budgets unless `inputs` lists
// them. Throws InputError before it changes a file.
DeploymentUpdate update_deployment(const std::string& directory, const NetworkInputs& inputs,
                                   int64_t now_us, const ShardAddition& shards = {});

}  // namespace flowstitch

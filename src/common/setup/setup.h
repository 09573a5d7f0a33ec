// Turns an operator's input files into a deployment directory.
#pragma once

#include <string>
#include <vector>

#include "common/config/deployment.h"

namespace flowstitch {

struct NetworkInputs {
  std::string topology_path;
  std::string demands_path;  // Optional. Without it every new router is an edge router.
  std::string budgets_path;  // Optional.
  uint32_t default_budget = kDefaultRecordBudget;
};

struct ServerLayout {
  std::vector<std::string> collector_hosts{kReplicaCount, "127.0.0.1"};
  std::vector<std::string> controller_hosts{3, "127.0.0.1"};  // Each also runs an etcd member.
  uint16_t first_port = 7400;  // Every listener gets the next port, so hosts may repeat.
};

// Throws InputError if `directory` already holds a deployment.
Deployment create_deployment(const std::string& directory, const NetworkInputs& inputs,
                             const ServerLayout& layout, const Timing& timing);

// Appends the topology's new routers and replaces the initial links. Known routers keep their ids
// and secrets, and their budgets unless `inputs` lists them.
Deployment update_deployment(const std::string& directory, const NetworkInputs& inputs);

}  // namespace flowstitch

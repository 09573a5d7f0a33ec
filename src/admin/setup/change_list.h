#pragma once

#include <string>
#include <vector>

#include "common/config/deployment.h"

namespace flowstitch {

// The content of a deployment's shared files. All three members use the same router ids.
struct DeploymentFiles {
  Deployment deployment;
  Topology topology;
  std::vector<Demand> demands;
};

// One sentence per difference, for an operator. `after` has every router of `before`.
std::vector<std::string> list_changes(const DeploymentFiles& before, const DeploymentFiles& after);

}  // namespace flowstitch

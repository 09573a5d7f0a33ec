// One node's copy of the deployment directory. Each function blocks, and throws Error.
#pragma once

#include <cstdint>
#include <string>

#include "common/config/deployment.h"

namespace flowstitch {

class Revision;
namespace pb {
class NodeReport;
}

// The shared files that a node reads only at its start and for a new revision.
struct LoadedDeployment {
  Deployment deployment;
  uint64_t revision_number = 0;  // 0 at the start, until a collector has sent its revision.
  std::string config_digest;
  std::string topology_digest;

  // Changes with deployment.toml and initial-topology.toml.
  std::string get_digest() const { return config_digest + topology_digest; }
};

LoadedDeployment load_node_deployment(const std::string& config_path);

// Finds the directory of `node` by its certificate, if another node of the host has installed a
// deployment.toml that gives `node` a new name.
void move_renamed_directory(const Deployment& deployment, NodeId node);

// Replaces the files of `node`, unless they include `revision` already. They may then be later
// edits, which stay. No revocation and no hash key is ever removed.
// See check_transition for `fixed_collector_count`. Returns a problem for the node's report if a
// later copy of a shared file stays, and otherwise an empty string.
std::string install_revision(const Revision& revision, const Deployment& running, NodeId node,
                             size_t fixed_collector_count = SIZE_MAX);

// Installs only the revocations of `revision`, in the access.toml of `directory`.
void install_revocations(const Revision& revision, const std::string& directory);

// Sets the fields of `report` that depend on files which a node rereads while it runs.
void describe_node_files(const LoadedDeployment& loaded, NodeId node, pb::NodeReport& report);

// Among the certificates that `node` installs, and their authority.
int64_t read_earliest_expiry_us(const Deployment& deployment, NodeId node);

}  // namespace flowstitch

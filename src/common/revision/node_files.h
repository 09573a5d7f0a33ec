// One node's copy of the deployment directory. Each function blocks, and throws Error.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/config/revision_marker.h"

namespace flowstitch {

class Revision;
namespace pb {
class NodeReport;
}

// What a node runs with: a revision, or the plain files as long as it has none.
struct LoadedDeployment {
  Deployment deployment;
  std::shared_ptr<const Revision> revision;  // Null for the plain files.
  RevisionId id;                             // For the plain files, that of the node's marker.
  bool is_installed = false;                 // The node has written all its files of `revision`.
  std::string files_digest;

  // Changes with deployment.toml and initial-topology.toml.
  const std::string& get_digest() const { return files_digest; }
  // See RevisionLineage. 0 for the plain files.
  uint64_t get_agreed_number() const;
};

bool is_draft_collector(const Deployment& deployment, NodeId node);

// Reads and installs the file `revision` beside `config_path`. Reads the plain files instead if
// that is absent, lacks the node, or does not include the last revision that the node has
// installed. The result has no draft shard, unless `node` belongs to one.
LoadedDeployment load_node_deployment(const std::string& config_path, NodeId node);
LoadedDeployment load_router_deployment(const std::string& config_path, const std::string& name);

// Whether `node` should install `revision`. Throws InputError if that has a greater number but does
// not descend from `current`.
bool needs_revision(const LoadedDeployment& current, const Revision& revision, NodeId node);

// Applies the access list of `revision`, stores `revision` for all nodes of the host, and writes
// the files that are read from the disk. No revocation and no hash key is ever removed.
LoadedDeployment install_revision(const std::shared_ptr<const Revision>& revision,
                                  const Deployment& running, NodeId node);

// Finds the directory of `node` by its certificate, if `deployment` gives `node` a new name.
void move_renamed_directory(const Deployment& deployment, NodeId node);

// Sets the ids of a router's hash keys, or the number of revocations of a controller's etcd member.
void describe_node_keys(const Deployment& deployment, NodeId node, pb::NodeReport& report);

// Among the certificates that `node` installs, and their authority.
int64_t read_earliest_expiry_us(const Deployment& deployment, NodeId node);

}  // namespace flowstitch

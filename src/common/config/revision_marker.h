// The files named revision.toml, which state the last revision that a node has installed, or in
// authority/ the last one that the administration directory includes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"

namespace flowstitch {

struct RevisionId {
  uint64_t number = 0;
  std::string digest;  // Of the signed index. Empty unless the revision names its ancestors.

  bool operator==(const RevisionId&) const = default;
};

// Returns number 0 if `directory` has no marker. Throws InputError if it is malformed.
RevisionId read_revision_marker(const std::string& directory);
void write_revision_marker(const std::string& directory, const RevisionId& id);

// Waits until no other process edits `directory` or installs a revision in it. Not reentrant.
FileDescriptor lock_revision_files(const std::string& directory);

struct LockedDeployment {
  FileDescriptor lock;
  Deployment deployment;
};

// Locks the directory and then loads the deployment. Every command that edits it starts with this.
LockedDeployment lock_deployment(const std::string& config_path);

// Includes the retired routers.
std::vector<NodeId> list_nodes(const Deployment& deployment);

// The same as load_deployment, for the content of the file. Throws InputError.
Deployment parse_deployment_text(const std::string& config_path, std::string_view text);

}  // namespace flowstitch

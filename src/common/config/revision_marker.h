// The files named revision.toml, which state the last revision that a directory's files include.
// The deployment directory and each node's directory have one, because they are copied separately.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"

namespace flowstitch {

std::string get_revision_marker_path(const std::string& directory);

// Returns 0 if `directory` has no marker. Throws InputError if it is malformed.
uint64_t read_revision_marker(const std::string& directory);
void write_revision_marker(const std::string& directory, uint64_t number);

// Marks the deployment directory and the directories of all nodes. The caller holds the lock.
void mark_all_directories(const Deployment& deployment, uint64_t number);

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

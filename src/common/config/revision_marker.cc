#include "common/config/revision_marker.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <cstring>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/config/toml_document.h"

namespace flowstitch {

std::string get_revision_marker_path(const std::string& directory) {
  return directory + "/revision.toml";
}

uint64_t read_revision_marker(const std::string& directory) {
  const std::string path = get_revision_marker_path(directory);
  if (!std::filesystem::exists(path)) return 0;
  return parse_document(path, read_file(path, kMaxFileBytes), [](const toml::table& root) {
    return get_number<int64_t>(root["revision"], "revision", 0, INT64_MAX);
  });
}

void write_revision_marker(const std::string& directory, uint64_t number) {
  if (read_revision_marker(directory) == number) return;
  write_file(get_revision_marker_path(directory),
             fmt::format("format_version = {}\nrevision = {}\n", kFormatVersion, number));
}

void mark_all_directories(const Deployment& deployment, uint64_t number) {
  write_revision_marker(deployment.directory, number);
  for (const NodeId node : list_nodes(deployment)) {
    write_revision_marker(deployment.get_node_directory(node), number);
  }
}

// ca.crt is the only file that every host has and no revision replaces.
FileDescriptor lock_revision_files(const std::string& directory) {
  const std::string path = Deployment{directory}.get_authority_path();
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock.get() < 0) throw InputError("cannot read {}: {}", path, strerror(errno));
  while (flock(lock.get(), LOCK_EX) != 0) {
    if (errno != EINTR) throw Error("cannot lock {}: {}", path, strerror(errno));
  }
  return lock;
}

LockedDeployment lock_deployment(const std::string& config_path) {
  return {lock_revision_files(load_deployment(config_path).directory),
          load_deployment(config_path)};
}

}  // namespace flowstitch

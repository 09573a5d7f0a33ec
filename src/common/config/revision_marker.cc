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
namespace {

std::string get_revision_marker_path(const std::string& directory) {
  return directory + "/revision.toml";
}

}  // namespace

RevisionId read_revision_marker(const std::string& directory) {
  const std::string path = get_revision_marker_path(directory);
  if (!std::filesystem::exists(path)) return {};
  return parse_document(path, read_file(path, kMaxFileBytes), [](const toml::table& root) {
    const auto number = get_number<int64_t>(root["revision"], "revision", 0, INT64_MAX);
    return RevisionId{static_cast<uint64_t>(number), root["sha256"].value_or(std::string())};
  });
}

void write_revision_marker(const std::string& directory, const RevisionId& id) {
  if (read_revision_marker(directory) == id) return;
  write_file(get_revision_marker_path(directory),
             fmt::format("format_version = {}\nrevision = {}\nsha256 = \"{}\"\n", kFormatVersion,
                         id.number, id.digest));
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

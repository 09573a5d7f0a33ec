#include "router/node/recovery_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "common/base/boot_id.h"
#include "common/base/directory_lock.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"

namespace flowstitch::router {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryPrefix = "flowstitch-router-";
constexpr const char* kOwnerFileName = "owner";
constexpr const char* kReferenceFileName = "recovery-directory";

std::string read_if_present(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

// Any user can create entries in /dev/shm.
bool is_own_recovery_directory(const fs::path& path) {
  struct stat status {};
  return path.filename().string().starts_with(kDirectoryPrefix) &&
         lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

// The lock protects a running router whose data directory is in another mount namespace.
void remove_unless_locked(const fs::path& path) {
  try {
    if (const auto lock = try_lock_directory(path)) fs::remove_all(path);
  } catch (const std::exception& error) {
    log_warning("cannot remove the abandoned {}: {}", path.string(), error.what());
  }
}

// Returns an empty path if no directory has this `owner`, whose first line is `data_directory`.
fs::path find_directory_and_remove_abandoned(const fs::path& memory_directory,
                                             const fs::path& data_directory,
                                             const std::string& owner) {
  fs::path found;
  for (const auto& entry : fs::directory_iterator(memory_directory)) {
    const fs::path& path = entry.path();
    if (!is_own_recovery_directory(path)) continue;
    const std::string stated_owner = read_if_present(path / kOwnerFileName);
    if (stated_owner.empty()) continue;  // Another router is creating it.
    const fs::path owner_directory = stated_owner.substr(0, stated_owner.find('\n'));
    const bool is_referenced =
        read_if_present(owner_directory / kReferenceFileName) == path.filename();
    if (is_referenced && stated_owner == owner) {
      found = path;
    } else if (!is_referenced || owner_directory == data_directory) {
      remove_unless_locked(path);
    }
  }
  return found;
}

// The reference needs no fsync, because the directory does not survive a power loss either.
fs::path create_recovery_directory(const fs::path& memory_directory, const fs::path& data_directory,
                                   const std::string& owner) {
  std::string path = (memory_directory / kDirectoryPrefix).string() + "XXXXXX";
  if (mkdtemp(path.data()) == nullptr) throw Error("cannot create {}: {}", path, strerror(errno));
  std::ofstream reference(data_directory / kReferenceFileName);
  reference << fs::path(path).filename().string() << std::flush;
  write_file(fs::path(path) / kOwnerFileName, owner, 0600);
  if (!reference) throw Error("cannot write {} in {}", kReferenceFileName, data_directory.string());
  return path;
}

}  // namespace

RecoveryDirectory::RecoveryDirectory(const std::string& memory_directory,
                                     const std::string& data_directory,
                                     const std::string& identity) {
  try {
    const fs::path data_path = fs::canonical(data_directory);
    const std::string owner =
        fmt::format("{}\n{}\n{}", data_path.string(), identity, read_boot_id());
    fs::create_directories(memory_directory);
    fs::path path = find_directory_and_remove_abandoned(memory_directory, data_path, owner);
    if (path.empty()) path = create_recovery_directory(memory_directory, data_path, owner);
    lock_ = try_lock_directory(path);
    if (!lock_) throw Error("another process uses {}", path.string());
    path_ = path;
  } catch (const std::exception& error) {
    log_warning("--memory-directory {} is unusable, so a crash would lose the open epoch: {}",
                memory_directory, error.what());
  }
}

void RecoveryDirectory::remove_directory() {
  std::error_code ignored_error;
  if (!path_.empty()) fs::remove_all(path_, ignored_error);
}

}  // namespace flowstitch::router

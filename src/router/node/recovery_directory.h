#pragma once

#include <optional>
#include <string>

#include "common/base/file_descriptor.h"

namespace flowstitch::router {

// The directory on a tmpfs in which a router keeps the epochs that are not yet in its spool. It
// belongs to one data directory, whose lock the caller must hold.
class RecoveryDirectory {
 public:
  // Reuses the directory below `memory_directory` that an earlier process created since the last
  // boot, for the same data directory and `identity`. Otherwise creates one, or logs why it cannot.
  // Deletes this user's directories there whose data directories were wiped.
  RecoveryDirectory(const std::string& memory_directory, const std::string& data_directory,
                    const std::string& identity);

  // Empty if there is no directory.
  const std::string& get_path() const { return path_; }
  void remove_directory();

 private:
  std::string path_;
  std::optional<FileDescriptor> lock_;
};

}  // namespace flowstitch::router

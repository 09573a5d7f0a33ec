#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/base/error.h"

namespace flowstitch {

// A new directory that is deleted with this object.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : TemporaryDirectory(std::filesystem::temp_directory_path()) {}
  explicit TemporaryDirectory(const std::filesystem::path& parent)
      : path_(parent / "flowstitch-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) throw Error("cannot create {}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace flowstitch

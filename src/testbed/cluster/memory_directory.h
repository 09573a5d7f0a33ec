#pragma once

#include <cstdio>
#include <memory>
#include <string>

namespace flowstitch::testbed {

// A new directory in /dev/shm for the tables of routers, which the testbed always ends with
// SIGKILL. It is deleted with this object, and also if this process is killed.
class MemoryDirectory {
 public:
  // Throws Error.
  MemoryDirectory();

  const std::string& get_path() const { return path_; }

 private:
  std::string path_ = "/dev/shm/flowstitch-testbed-XXXXXX";
  std::unique_ptr<FILE, int (*)(FILE*)> cleanup_input_{nullptr, pclose};
};

}  // namespace flowstitch::testbed

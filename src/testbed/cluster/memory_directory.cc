#include "testbed/cluster/memory_directory.h"

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::testbed {

// A shell waits for the end of its input. Its first attempt fails if a dying router adds a file.
MemoryDirectory::MemoryDirectory() {
  if (mkdtemp(path_.data()) == nullptr) throw Error("cannot create {}: {}", path_, strerror(errno));
  const std::string command = fmt::format(
      "exec >/dev/null 2>&1; trap '' INT TERM HUP; read -r _; rm -rf {0} || (sleep 1; rm -rf {0})",
      path_);
  cleanup_input_.reset(popen(command.c_str(), "we"));
  if (!cleanup_input_) throw Error("cannot start a shell to delete {}: {}", path_, strerror(errno));
}

}  // namespace flowstitch::testbed

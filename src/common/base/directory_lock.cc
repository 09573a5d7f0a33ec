#include "common/base/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch {

std::optional<FileDescriptor> try_lock_directory(const std::string& path) {
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.get() >= 0 && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) return std::nullopt;
  throw InputError("cannot lock directory {}: {}", path, strerror(errno));
}

}  // namespace flowstitch

#include "common/base/file_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"

namespace flowstitch {

SharedBytes map_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (file.get() < 0 || fstat(file.get(), &status) != 0) {
    throw Error("cannot open {}: {}", path, strerror(errno));
  }
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) return {};
  void* data = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) throw Error("cannot map {}: {}", path, strerror(errno));
  madvise(data, size, MADV_RANDOM);
  return {std::shared_ptr<void>(data, [size](void* address) { munmap(address, size); }),
          {static_cast<const char*>(data), size}};
}

}  // namespace flowstitch

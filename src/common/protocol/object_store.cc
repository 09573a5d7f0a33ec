#include "common/protocol/object_store.h"

#include <sys/stat.h>
#include <unistd.h>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "common/base/log.h"

namespace flowstitch {

SharedBytes ObjectStore::read_cache_file(Epoch epoch, std::string_view name) {
  constexpr off_t kMinMappedBytes = 64 << 10;  // Copying a smaller file costs less than unmapping.
  const std::string path = fmt::format("{}/{}", get_cache_path(epoch), name);
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  try {
    return status.st_size < kMinMappedBytes ? SharedBytes(read_file(path)) : map_file(path);
  } catch (const Error&) {
    return {};
  }
}

bool ObjectStore::write_cache_file(Epoch epoch, std::string_view name, std::string_view content) {
  try {
    write_file(fmt::format("{}/{}", get_cache_directory(epoch), name), content);
    return true;
  } catch (const std::exception& error) {
    log_warning("cannot cache {} of epoch {}: {}", name, epoch, error.what());
    return false;
  }
}

void ObjectStore::remove_cache_file(Epoch epoch, std::string_view name) {
  unlink(fmt::format("{}/{}", get_cache_path(epoch), name).c_str());
}

}  // namespace flowstitch

#include "collector/index/partial_file.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kWritebackBytes = 8 << 20;

}  // namespace

PartialFile::PartialFile(std::string path)
    : path_(std::move(path)),
      partial_path_(path_ + ".partial"),
      file_(open(partial_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)) {
  if (file_.get() < 0) throw Error("cannot create {}: {}", partial_path_, strerror(errno));
}

PartialFile::~PartialFile() { unlink(partial_path_.c_str()); }

void PartialFile::append_bytes(std::string_view bytes) {
  const uint64_t previous_size = size_;
  while (!bytes.empty()) {
    const ssize_t size = write(file_.get(), bytes.data(), bytes.size());
    if (size < 0) throw Error("cannot write {}: {}", partial_path_, strerror(errno));
    bytes.remove_prefix(size);
    size_ += size;
  }
  // Gigabytes of dirty pages would delay the syncs that uploads wait for.
  if (size_ / kWritebackBytes > previous_size / kWritebackBytes)
    sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
}

void PartialFile::sync_content() {
  if (fdatasync(file_.get()) != 0)
    throw Error("cannot sync {}: {}", partial_path_, strerror(errno));
}

void PartialFile::finish_file() {
  if (rename(partial_path_.c_str(), path_.c_str()) != 0)
    throw Error("cannot replace {}: {}", path_, strerror(errno));
}

}  // namespace flowstitch::collector

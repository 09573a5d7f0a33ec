#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <set>

#include "common/base/directory_lock.h"
#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/base/file_mapping.h"
#include "common/storage/disk.h"

namespace flowstitch {
namespace {

namespace fs = std::filesystem;

void check_result(bool succeeded, std::string_view operation, const fs::path& path) {
  if (!succeeded) throw Error("cannot {} {}: {}", operation, path.string(), strerror(errno));
}

FileDescriptor open_file(const fs::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, 0640));
  check_result(file.get() >= 0, "open", path);
  return file;
}

void create_directory_tree(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) throw Error("cannot create {}: {}", path.string(), error.message());
}

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(const std::string& directory) : root_(directory) {
    unsynced_ancestors_ = {root_ / ".."};
    for (fs::path entry = root_.parent_path(); !entry.empty() && access(entry.c_str(), F_OK) != 0;
         entry = entry.parent_path()) {
      unsynced_ancestors_.push_back(entry / "..");
    }
    create_directory_tree(root_);
    std::optional<FileDescriptor> lock = flowstitch::try_lock_directory(directory);
    if (!lock) throw InputError("another process uses the data directory {}", directory);
    lock_ = std::move(*lock);
  }

  std::vector<std::string> list_directory(const std::string& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      throw Error("cannot list {}: {}", (root_ / directory).string(), error.message());
    }
    std::ranges::sort(names);
    return names;
  }

  uint64_t get_used_bytes(const std::string& path) override {
    return measure_usage(path).used_bytes;
  }

  DiskUsage measure_usage(const std::string& path) override {
    struct stat status {};
    if (const fs::path full_path = root_ / path; stat(full_path.c_str(), &status) != 0) {
      check_result(errno == ENOENT, "examine", full_path);
      return {};
    }
    const auto allocated_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
    const auto size = static_cast<uint64_t>(status.st_size);
    if (!S_ISDIR(status.st_mode)) return {size, std::max(allocated_bytes, size) - size};
    DiskUsage total{0, allocated_bytes};
    for (const std::string& name : list_directory(path)) {
      const DiskUsage usage = measure_usage(fs::path(path) / name);
      total.used_bytes += usage.used_bytes;
      total.overhead_bytes += usage.overhead_bytes;
    }
    return total;
  }

  SharedBytes map_file(const std::string& path) override {
    return flowstitch::map_file(root_ / path);
  }

  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override {
    write_parts(path, open_for_writing(path, O_APPEND), parts);
  }

  std::string read_at(const std::string& path, uint64_t offset, size_t size) override {
    const FileDescriptor file = open_file(root_ / path, O_RDONLY);
    std::string content(size, '\0');
    for (size_t position = 0; position < size;) {
      const ssize_t read_bytes = TEMP_FAILURE_RETRY(pread(
          file.get(), &content[position], size - position, static_cast<off_t>(offset + position)));
      check_result(read_bytes >= 0, "read", root_ / path);
      position += read_bytes;
      if (read_bytes == 0) size = position;
    }
    content.resize(size);
    return content;
  }

  void write_at(const std::string& path, uint64_t offset, std::string_view content) override {
    const FileDescriptor file = open_for_writing(path, 0);
    check_result(lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) >= 0, "write",
                 root_ / path);
    write_parts(path, file, {&content, 1});
  }

  void link_file(const std::string& path, const std::string& new_path) override {
    prepare_new_file(new_path);
    check_result(link((root_ / path).c_str(), (root_ / new_path).c_str()) == 0, "link",
                 root_ / path);
  }

  std::shared_ptr<void> try_lock_directory(const std::string& directory) override {
    std::optional<FileDescriptor> lock = flowstitch::try_lock_directory(root_ / directory);
    return lock ? std::make_shared<FileDescriptor>(*std::move(lock)) : nullptr;
  }

  // Since Linux 4.17, fsync on a new descriptor reports a writeback error that nobody has seen.
  void sync_file(const std::string& path) override {
    sync_path(root_ / path);
    const std::lock_guard lock(mutex_);
    if (linked_paths_.contains(path)) return;
    for (fs::path entry = path; !entry.empty(); entry = entry.parent_path()) {
      sync_path(root_ / entry.parent_path());
    }
    std::ranges::for_each(unsynced_ancestors_, sync_path);
    unsynced_ancestors_.clear();
    linked_paths_.insert(path);
  }

  void remove_path(const std::string& path) override {
    std::error_code error;
    fs::remove_all(root_ / path, error);
    if (error) throw Error("cannot remove {}: {}", (root_ / path).string(), error.message());
  }

 private:
  void prepare_new_file(const std::string& path) {
    create_directory_tree((root_ / path).parent_path());
    const std::lock_guard lock(mutex_);
    linked_paths_.clear();
  }

  FileDescriptor open_for_writing(const std::string& path, int flags) {
    if (access((root_ / path).c_str(), F_OK) != 0) prepare_new_file(path);
    return open_file(root_ / path, O_WRONLY | O_CREAT | flags);
  }

  void write_parts(const std::string& path, const FileDescriptor& file,
                   std::span<const std::string_view> parts) const {
    for (std::string_view part : parts) {
      while (!part.empty()) {
        const ssize_t written_bytes =
            TEMP_FAILURE_RETRY(write(file.get(), part.data(), part.size()));
        check_result(written_bytes >= 0, "write", root_ / path);
        part.remove_prefix(written_bytes);
      }
    }
    // NFS may report a write error only to the first close, and `file` discards the result of its
    // own.
    const int duplicate = fcntl(file.get(), F_DUPFD_CLOEXEC, 0);
    check_result(duplicate >= 0 && close(duplicate) == 0, "write", root_ / path);
  }

  // After a failed writeback Linux keeps the pages cached and marks them clean. They are evicted,
  // so that a later process verifies what the disk holds.
  static void sync_path(const fs::path& path) {
    const FileDescriptor file = open_file(path, O_RDONLY);
    const bool is_synced = fsync(file.get()) == 0;
    if (!is_synced) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // Preserves errno.
    check_result(is_synced, "sync", path);
  }

  fs::path root_;
  FileDescriptor lock_;

  // Recent files whose directory entries were all synced. Further appends to them need one fsync.
  std::mutex mutex_;
  std::set<std::string> linked_paths_;
  // The parents of the root and of every directory that was created above it.
  std::vector<fs::path> unsynced_ancestors_;
};

}  // namespace

std::unique_ptr<Disk> open_disk(const std::string& directory) {
  return std::make_unique<PosixDisk>(directory);
}

}  // namespace flowstitch

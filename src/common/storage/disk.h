#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/base/shared_bytes.h"

namespace flowstitch {

struct DiskUsage {
  uint64_t used_bytes = 0;      // See Disk::get_used_bytes.
  uint64_t overhead_bytes = 0;  // Of directories, and from rounding files up to whole blocks.
};

// A node's data directory. Paths are relative to it. Every call blocks and may throw Error, so
// state machines write, sync and remove only through a TaskExecutor. Thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;

  // The sorted names in `directory`; empty if it does not exist.
  virtual std::vector<std::string> list_directory(const std::string& directory) = 0;
  // The total size of the files at or below `path`; 0 if it does not exist.
  virtual uint64_t get_used_bytes(const std::string& path) = 0;
  virtual DiskUsage measure_usage(const std::string& path) { return {get_used_bytes(path)}; }
  // The file's current content, which stays readable after the file is extended or removed.
  virtual SharedBytes map_file(const std::string& path) = 0;
  // Creates the file and its directories if necessary. A failure may leave a part appended.
  virtual void append_to_file(const std::string& path, std::span<const std::string_view> parts) = 0;
  // Up to `size` bytes from `offset`; fewer at the end of the file.
  virtual std::string read_at(const std::string& path, uint64_t offset, size_t size) = 0;
  // Like append_to_file, but overwrites or extends the file at `offset`. A hole reads as zeros.
  virtual void write_at(const std::string& path, uint64_t offset, std::string_view content) = 0;
  // Gives the file `path` the further name `new_path`, which must not exist.
  virtual void link_file(const std::string& path, const std::string& new_path) = 0;
  // Holds an exclusive flock on `directory` until the result is destroyed. Null if another process
  // holds a lock on it.
  virtual std::shared_ptr<void> try_lock_directory(const std::string& directory) = 0;
  // Makes the file's content and its directory entries durable.
  virtual void sync_file(const std::string& path) = 0;
  // Removes a file or a directory tree, if it exists.
  virtual void remove_path(const std::string& path) = 0;
};

// Creates `directory` if necessary and locks it. Throws InputError if another process uses it.
std::unique_ptr<Disk> open_disk(const std::string& directory);

}  // namespace flowstitch

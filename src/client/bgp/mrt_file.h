// Divides an MRT table dump (RFC 6396, RFC 8050) into records for bgpdump, which names no offset
// and skips or guesses what is cut off.
#pragma once

#include <sys/stat.h>

#include <cstdio>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/bgp/child_process.h"
#include "common/base/error.h"

namespace flowstitch::client {

class DumpError : public InputError {
 public:
  // `offset` counts the bytes after decompression.
  DumpError(const std::string& path, uint64_t offset, std::string_view cause)
      : InputError("{}: offset {}: {}", path, offset, cause), offset_(offset) {}

  uint64_t get_offset() const { return offset_; }

 private:
  uint64_t offset_;
};

// The routes of one prefix. Its lengths are consistent.
struct MrtRecord {
  uint64_t offset = 0;
  std::string bytes;
  std::vector<bool> has_local_preference;  // By route.
};

struct MrtChunk {
  std::string peer_table;  // The record that names the peers. Empty in the older format.
  std::vector<MrtRecord> records;
};

// Not thread-safe. Its functions throw InputError.
class MrtFile {
 public:
  // The file may be compressed with gzip or bzip2.
  explicit MrtFile(std::string path);

  // The next records with unicast routes. It has none at the end of the file.
  MrtChunk read_chunk();
  // Of the earliest record that has been read.
  int64_t get_time_us() const;

 private:
  std::optional<MrtRecord> read_record();
  void check_end(const MrtRecord& record, size_t read_size);
  void add_time(uint32_t time);

  const std::string path_;
  const FileDescriptor file_;
  struct stat status_ {};
  std::optional<ChildProcess> decompressor_;
  std::unique_ptr<FILE, int (*)(FILE*)> stream_{nullptr, fclose};
  bool has_ended_ = false;
  uint64_t offset_ = 0;
  std::string peer_table_;
  uint32_t first_time_ = UINT32_MAX;
  uint32_t last_time_ = 0;
};

}  // namespace flowstitch::client

#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/flow/flow_row.h"

namespace flowstitch::client {

// The entries of one flow are summed modulo 2^64, so an entry can also subtract.
struct LogEntry {
  uint64_t key_hash = 0;
  uint64_t packets = 0;
  uint64_t bytes = 0;
};

struct FlowVolume {
  uint64_t packets = 0;
  uint64_t bytes = 0;
};

using FlowVolumes = absl::flat_hash_map<uint64_t, FlowVolume>;  // By key hash.

uint64_t hash_flow_key(const FlowKey& key);
std::vector<LogEntry> make_log_entries(std::span<const FlowRow> rows);

// The counters that have been exported for each flow of one epoch, in an append-only file. An
// interrupted or revised epoch is read again, and only the remainder is sent. Throws Error.
class ExportLog {
 public:
  // Creates the file if necessary.
  explicit ExportLog(std::string path);

  // Omits the flows whose sum is 0.
  FlowVolumes read_volumes() const;
  uint64_t get_entry_count() const { return entry_count_; }
  void append_entries(std::span<const LogEntry> entries);
  void truncate_entries(uint64_t entry_count);
  void sync_file();

 private:
  void migrate_reservation();
  void check_result(bool succeeded) const;

  std::string path_;
  FileDescriptor descriptor_;
  uint64_t entry_count_ = 0;
};

}  // namespace flowstitch::client

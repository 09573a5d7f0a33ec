#include "client/ipfix/export_log.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>

#include "common/base/boot_id.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/batch/byte_io.h"

namespace flowstitch::client {

uint64_t hash_flow_key(const FlowKey& key) { return XXH3_64bits(&key, sizeof key); }

std::vector<LogEntry> make_log_entries(std::span<const FlowRow> rows) {
  std::vector<LogEntry> entries;
  entries.reserve(rows.size());
  for (const FlowRow& row : rows) {
    entries.push_back({hash_flow_key(row.key), row.counters.packets, row.counters.bytes});
  }
  return entries;
}

ExportLog::ExportLog(std::string path)
    : path_(std::move(path)),
      descriptor_(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)) {
  check_result(descriptor_.get() >= 0);
  entry_count_ = std::filesystem::file_size(path_) / sizeof(LogEntry);  // Ignores a torn entry.
  migrate_reservation();
}

// State format 1 kept a reservation beside the log: a hash of the boot id, the log's synced size,
// and entries that count as exported after a reboot.
void ExportLog::migrate_reservation() {
  const std::string path = path_ + ".reserved";
  if (!std::filesystem::exists(path)) return;
  const std::string content = read_file(path);
  const std::string boot_id = read_boot_id();
  ByteCursor cursor(content);
  if (cursor.read_value<uint64_t>() != XXH3_64bits(boot_id.data(), boot_id.size())) {
    truncate_entries(cursor.read_value<uint64_t>() / sizeof(LogEntry));
    std::vector<LogEntry> entries;
    while (cursor.get_remaining_size() > 0) entries.push_back(cursor.read_value<LogEntry>());
    append_entries(entries);
    log_warning("up to {} flows of {} were not exported before the reboot", entries.size(), path_);
  }
  sync_file();
  std::filesystem::remove(path);
}

FlowVolumes ExportLog::read_volumes() const {
  const std::string content = read_file(path_, SIZE_MAX);
  FlowVolumes volumes(entry_count_);
  for (size_t index = 0; index < content.size() / sizeof(LogEntry); ++index) {
    const auto entry = load_value<LogEntry>(content.data(), index);
    FlowVolume& volume = volumes[entry.key_hash];
    volume.packets += entry.packets;
    volume.bytes += entry.bytes;
    if (volume.packets == 0 && volume.bytes == 0) volumes.erase(entry.key_hash);
  }
  return volumes;
}

void ExportLog::append_entries(std::span<const LogEntry> entries) {
  const auto offset = static_cast<off_t>(entry_count_ * sizeof(LogEntry));
  errno = ENOSPC;  // The cause of a short write, which sets no error number.
  if (pwrite(descriptor_.get(), entries.data(), entries.size_bytes(), offset) !=
      static_cast<ssize_t>(entries.size_bytes())) {
    truncate_entries(entry_count_);
    check_result(false);
  }
  entry_count_ += entries.size();
}

void ExportLog::truncate_entries(uint64_t entry_count) {
  entry_count_ = entry_count;
  const auto size = static_cast<off_t>(entry_count * sizeof(LogEntry));
  check_result(ftruncate(descriptor_.get(), size) == 0);
}

void ExportLog::sync_file() { check_result(fsync(descriptor_.get()) == 0); }

void ExportLog::check_result(bool succeeded) const {
  if (!succeeded) throw Error("cannot write {}: {}", path_, strerror(errno));
}

}  // namespace flowstitch::client

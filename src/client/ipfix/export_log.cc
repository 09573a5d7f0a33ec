#include "client/ipfix/export_log.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <xxhash.h>

#include <filesystem>

#include "common/base/boot_id.h"
#include "common/base/file.h"
#include "common/batch/byte_io.h"

namespace flowstitch::client {
namespace {

struct Entry {
  uint64_t key_hash = 0;
  uint64_t packets = 0;
  uint64_t bytes = 0;
};

uint64_t hash_key(const FlowKey& key) { return XXH3_64bits(&key, sizeof key); }

struct ReservationHeader {
  uint64_t boot_id_hash = 0;
  uint64_t synced_log_size = 0;  // The reserved entries follow these bytes of the log.
};

uint64_t hash_boot_id() {
  const std::string boot_id = read_boot_id();
  return XXH3_64bits(boot_id.data(), boot_id.size());
}

std::string encode_entries(std::span<const FlowRow> rows) {
  std::string entries;
  entries.reserve(rows.size() * sizeof(Entry));
  for (const FlowRow& row : rows) {
    append_value(Entry{hash_key(row.key), row.counters.packets, row.counters.bytes}, entries);
  }
  return entries;
}

}  // namespace

struct ExportLog::Index {
  absl::flat_hash_map<uint64_t, std::pair<uint64_t, uint64_t>> packets_and_bytes;
};

ExportLog::ExportLog(const std::string& path)
    : path_(path),
      reservation_path_(path + ".reserved"),
      descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)),
      index_(std::make_unique<Index>()) {
  check_result(descriptor_.get() >= 0);
  recover_reservation();
  const std::string content = read_file(path, SIZE_MAX);
  const size_t entry_count = content.size() / sizeof(Entry);  // Ignores a torn last entry.
  size_ = static_cast<off_t>(entry_count * sizeof(Entry));
  index_->packets_and_bytes.reserve(entry_count);
  for (size_t index = 0; index < entry_count; ++index) {
    const auto entry = load_value<Entry>(content.data(), index);
    auto& [packets, bytes] = index_->packets_and_bytes[entry.key_hash];
    packets += entry.packets;
    bytes += entry.bytes;
  }
}

ExportLog::~ExportLog() = default;

std::vector<FlowRow> ExportLog::subtract_exported(std::span<const FlowRow> rows) const {
  std::vector<FlowRow> remainders;
  remainders.reserve(rows.size());
  for (FlowRow row : rows) {
    const auto entry = index_->packets_and_bytes.find(hash_key(row.key));
    if (entry != index_->packets_and_bytes.end()) {
      const auto [packets, bytes] = entry->second;
      row.counters.packets -= std::min(row.counters.packets, packets);
      row.counters.bytes -= std::min(row.counters.bytes, bytes);
      if (row.counters.packets == 0 && row.counters.bytes == 0) continue;
    }
    remainders.push_back(row);
  }
  return remainders;
}

// Within one boot, the page cache has kept every entry of the log, even those of a killed process.
void ExportLog::recover_reservation() {
  if (!std::filesystem::exists(reservation_path_)) return;
  const std::string content = read_file(reservation_path_);
  if (content.size() < sizeof(ReservationHeader)) throw Error("{} is truncated", reservation_path_);
  const auto header = load_value<ReservationHeader>(content.data(), 0);
  if (header.boot_id_hash != hash_boot_id()) {
    size_ = static_cast<off_t>(header.synced_log_size);
    write_entries(std::string_view(content).substr(sizeof header));
  }
  release_reservation();
}

void ExportLog::reserve_rows(std::span<const FlowRow> rows) {
  sync_file();
  std::string header;
  append_value(ReservationHeader{hash_boot_id(), static_cast<uint64_t>(size_)}, header);
  write_file(reservation_path_, header + encode_entries(rows), 0600);
}

void ExportLog::release_reservation() {
  sync_file();
  std::filesystem::remove(reservation_path_);
}

void ExportLog::append_rows(std::span<const FlowRow> rows) { write_entries(encode_entries(rows)); }

void ExportLog::write_entries(std::string_view entries) {
  size_before_append_ = size_;
  size_ += std::ssize(entries);
  errno = ENOSPC;  // The cause of a short write, which sets no error number.
  if (pwrite(descriptor_.get(), entries.data(), entries.size(), size_before_append_) !=
      std::ssize(entries)) {
    undo_last_append();
    check_result(false);
  }
}

void ExportLog::undo_last_append() {
  size_ = size_before_append_;
  check_result(ftruncate(descriptor_.get(), size_) == 0);
}

void ExportLog::sync_file() { check_result(fsync(descriptor_.get()) == 0); }

void ExportLog::check_result(bool succeeded) const {
  if (!succeeded) throw Error("cannot write {}: {}", path_, strerror(errno));
}

}  // namespace flowstitch::client

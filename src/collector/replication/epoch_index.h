// An epoch's index file, which spares a scan of its segments. It can be recomputed, except for the
// write times, whose loss only postpones the epoch's deletion.
#pragma once

#include <map>
#include <optional>

#include "common/storage/object_file.h"

namespace flowstitch::collector {

struct RecordPosition {
  uint32_t segment = 0;
  uint64_t offset = 0;

  auto operator<=>(const RecordPosition&) const = default;
};

struct IndexEntry {
  RecordPosition position;
  uint64_t checksum = 0;
  uint32_t size = 0;
};

using IndexEntries = std::map<ObjectId, IndexEntry>;
using SegmentSizes = std::map<uint32_t, uint64_t>;

// When an epoch last received an object of any kind, and a fence. See LocalStore::get_elapsed_us.
struct WriteTimes {
  static constexpr int64_t kNeverUs = INT64_MIN / 2;

  int64_t object_us = kNeverUs;
  int64_t fence_us = kNeverUs;
};

struct EpochIndex {
  SegmentSizes segment_sizes;
  uint64_t digest = 0;
  size_t object_count = 0;
  IndexEntries entries;
  std::optional<WriteTimes> write_times;
};

enum class IndexParts { kWithoutEntries, kAll };

std::string get_epoch_directory(Epoch epoch);

// Empty if the file is missing, unreadable, damaged or of another format version.
std::optional<EpochIndex> read_index_file(Disk& disk, Epoch epoch, IndexParts parts);

// Replaces the file without a sync. All that `index` describes must be durable. Throws Error.
void write_index_file(Disk& disk, Epoch epoch, const EpochIndex& index);

}  // namespace flowstitch::collector

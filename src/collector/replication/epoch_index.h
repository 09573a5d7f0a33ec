// An epoch's index file, which spares a scan of its segments. It can be recomputed, except for the
// write times, whose loss only postpones the epoch's deletion.
#pragma once

#include <map>
#include <optional>

#include "common/protocol/object_store.h"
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

// A stub has the id of a batch that a run has replaced, and no content.
inline bool is_stub(const ObjectId& id, size_t content_size) {
  return id.kind == ObjectKind::kBatch && content_size == 0;
}
inline ObjectRecord make_stub(const ObjectId& id, int64_t min_age_us = 0) {
  return {{id, compute_checksum({})}, {}, min_age_us};
}

struct BatchCounts {
  size_t with_content = 0;
  size_t stubs = 0;
};

struct EpochIndex {
  SegmentSizes segment_sizes;
  uint64_t digest = 0;
  size_t object_count = 0;
  IndexEntries entries;
  // When the newest object first reached any replica, or later, on the store's clock.
  std::optional<int64_t> write_time_us;
  std::optional<BatchCounts> batch_counts;  // Empty in the files of release 0.6.0 and earlier.
};

enum class IndexParts { kWithoutEntries, kAll };

std::string get_epoch_directory(Epoch epoch);
std::string get_index_path(Epoch epoch);

// Empty if the file is missing, unreadable, damaged or of another format version. With
// `is_selected`, the result has only the entries that pass it.
std::optional<EpochIndex> read_index_file(Disk& disk, Epoch epoch, IndexParts parts,
                                          const ObjectIdFilter& is_selected = {});

// Replaces the file without a sync. All that `index` describes must be durable. Throws Error.
void write_index_file(Disk& disk, Epoch epoch, const EpochIndex& index);

}  // namespace flowstitch::collector

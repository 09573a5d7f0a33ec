#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/object_store.h"
#include "storage/object_file.h"

namespace flowstitch {

// Orders the records of an epoch by the time at which they were written.
struct RecordPosition {
  uint32_t segment = 0;
  uint64_t offset = 0;

  auto operator<=>(const RecordPosition&) const = default;
};

// Selects the objects that were durable at one moment, and some that arrived later.
struct EpochSelection {
  Epoch epoch = 0;
  uint64_t digest = 0;  // Of the objects through last_position.
  RecordPosition last_position;
  std::vector<ObjectId> later_ids;  // Sorted.
};

std::string get_epoch_directory(Epoch epoch);
std::string get_segment_path(Epoch epoch, uint32_t segment);
std::string get_index_path(Epoch epoch, uint32_t segment);
// Empty unless the file exists and describes a segment of `segment_size` bytes.
std::vector<ObjectLocation> read_index_file(Disk& disk, const std::string& path,
                                            uint64_t segment_size);

// The durable objects of one epoch on one replica. Its index is loaded on demand. Not thread-safe.
class StoredEpoch {
 public:
  // Reads the epoch's files, if any, and syncs those that an earlier process may not have.
  StoredEpoch(Disk& disk, Epoch epoch);

  EpochSelection select_all() const { return {epoch_, digest_, last_position_}; }
  size_t get_object_count() const { return object_count_; }
  const std::map<uint32_t, uint64_t>& get_segment_sizes() const { return segment_sizes_; }
  // True once after an object that was durable has been found missing or corrupt.
  bool take_loss() { return std::exchange(has_loss_, false); }

  bool contains_object(const ObjectId& id) { return load_index().entries.contains(id); }
  // Sorted. With `kind`, only objects of that kind.
  std::vector<ObjectId> list_ids(std::optional<ObjectKind> kind);
  // Does not verify the content.
  std::optional<ObjectRecord> read_object(const ObjectId& id);
  // Verifies and, if corrupt, discards every object but batches, which have their own checksums.
  EpochSnapshotPointer make_snapshot(const EpochSelection& selection);

  void add_objects(uint32_t segment, uint64_t segment_size,
                   std::span<const ObjectLocation> objects);
  void discard_object(const ObjectId& id);
  uint32_t allocate_segment() { return next_segment_++; }
  void unload_index() { index_.reset(); }

 private:
  struct Entry {
    RecordPosition position;
    uint64_t checksum = 0;
    uint32_t size = 0;
    bool is_verified = false;
  };

  struct Index {
    std::map<ObjectId, Entry> entries;
    std::map<uint32_t, SharedBytes> mappings;  // By segment.
    EpochSnapshotPointer snapshot;             // The last one made.
  };

  Index& load_index();
  void read_entries();
  std::vector<ObjectLocation> read_locations(uint32_t segment, uint64_t size);
  SharedBytes map_content(const Entry& entry);

  Disk& disk_;
  Epoch epoch_;
  std::map<uint32_t, uint64_t> segment_sizes_;  // The durable bytes of each segment.
  uint32_t next_segment_ = 0;
  RecordPosition last_position_;
  uint64_t digest_ = 0;
  size_t object_count_ = 0;
  bool has_loss_ = false;
  std::set<RecordPosition> discarded_positions_;
  std::optional<Index> index_;
};

}  // namespace flowstitch

#pragma once

#include <set>

#include "collector/replication/epoch_index.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The time until an epoch's segments are rewritten. Guarded like its StoredEpoch.
struct SegmentGeneration {
  std::optional<IndexEntries> final_entries;  // Set by the rewrite.
};

// Selects the objects that were durable at one moment, and some that arrived later.
struct EpochSelection {
  Epoch epoch = 0;
  uint64_t digest = 0;                                  // Of the objects within segment_sizes.
  std::shared_ptr<const SegmentSizes> segment_sizes;    // Null if the epoch did not exist.
  std::vector<ObjectId> later_ids;                      // Sorted.
  std::shared_ptr<const SegmentGeneration> generation;  // To which segment_sizes refer.

  // `position` is the object's current one.
  bool contains_object(const ObjectId& id, RecordPosition position) const;
  // Includes later_ids.
  uint64_t compute_total_digest() const;
};

// An epoch's digest is the sum of these, so it does not depend on the order of arrival.
uint64_t hash_object_id(const ObjectId& id);

std::string get_segment_path(Epoch epoch, uint32_t segment);

// The durable objects of one epoch on one replica. Its index is loaded on demand. Not thread-safe.
// No method throws for a disk error. The digest and the lists omit the unreadable objects instead,
// and has_unreadable_data is true until those are readable again, replaced or forgotten.
class StoredEpoch {
 public:
  struct Index {
    IndexEntries entries;
    std::map<uint32_t, SharedBytes> mappings;  // By segment.
  };

  // Syncs and verifies whatever an earlier process appended after it wrote the index file.
  StoredEpoch(Disk& disk, Epoch epoch);

  EpochSelection select_all() const {
    return {epoch_, digest_, shared_segment_sizes_, {}, generation_};
  }
  uint64_t get_digest() const { return digest_; }
  size_t get_object_count() const { return object_count_; }
  uint64_t count_segment_bytes() const;
  bool has_stubs() const { return batch_counts_ && batch_counts_->stubs > 0; }
  // Also true if that is unknown until the index is loaded.
  bool has_batch_content() const {
    return batch_counts_ ? batch_counts_->with_content > 0 : object_count_ > 0;
  }
  bool is_index_loaded() const { return index_.has_value(); }
  // Empty if neither the index file nor raise_write_time has stated it. See EpochIndex.
  std::optional<int64_t> get_write_time_us() const { return write_time_us_; }
  // True once after an object that was durable has been found missing, corrupt or unreadable.
  bool take_loss() { return std::exchange(has_loss_, false); }
  bool has_unreadable_data() const { return has_unscanned_data_ || !unreadable_ids_.empty(); }
  bool has_unscanned_data() const { return has_unscanned_data_; }
  const std::set<ObjectId>& get_unreadable_ids() const { return unreadable_ids_; }
  // The cause, while has_unreadable_data is true.
  const std::string& get_read_error() const { return read_error_; }

  bool contains_object(const ObjectId& id) { return load_index().entries.contains(id); }
  // Sorted. With `kind`, only objects of that kind.
  std::vector<ObjectId> list_ids(std::optional<ObjectKind> kind);
  // The sorted ids of the batches that are stubs, or of those that are not.
  std::vector<ObjectId> list_batches(bool are_stubs);
  // Neither reads nor verifies any content.
  std::optional<ObjectRecord> map_object(const ObjectId& id);
  // The same, sorted by id. Empty `kinds` stand for all kinds.
  std::vector<ObjectRecord> map_objects(const EpochSelection& selection,
                                        std::span<const ObjectKind> kinds);
  EpochIndex copy_index();

  void add_objects(uint32_t segment, uint64_t segment_size,
                   std::span<const ObjectLocation> objects);
  // The synced `segment` has all objects, so that the others can be removed. Earlier selections
  // keep their objects.
  void replace_segments(uint32_t segment, uint64_t segment_size,
                        std::span<const ObjectLocation> objects);
  // Counts the stubs that are not among the sorted `listed_ids` as lost.
  void discard_stubs(std::span<const ObjectId> listed_ids);
  void raise_write_time(int64_t time_us) {
    write_time_us_ = std::max(write_time_us_.value_or(time_us), time_us);
  }
  // `state` is kCorrupt or kUnreadable.
  void discard_object(const ObjectId& id, ContentState state);
  // Takes the objects of `reopened`, which has read the same directory again since the last write,
  // unless it could not determine them.
  void replace_objects(StoredEpoch reopened);
  void forget_unreadable_data();
  uint32_t allocate_segment() { return next_segment_++; }
  // Takes the content of the index file from a caller that has read it without holding a lock.
  void load_index_from(EpochIndex stored);
  // Returns the index, so that the caller can unmap its segments without holding a lock.
  std::optional<Index> unload_index() {
    return has_unreadable_data() ? std::nullopt : std::exchange(index_, std::nullopt);
  }

 private:
  Index& load_index();
  EpochIndex read_stored_index() const;
  void find_segments(SegmentSizes& indexed_sizes);
  void read_entries(EpochIndex stored);
  void scan_segment(uint32_t segment, uint64_t begin, uint64_t end, IndexEntries& entries);
  std::optional<ObjectRecord> map_entry(ObjectId id, IndexEntry entry);
  size_t& get_batch_count(const IndexEntry& entry);
  void remove_entry(const ObjectId& id);
  void report_read_error(const std::string& error);
  void add_unscanned_data(const std::string& error);

  Disk& disk_;
  Epoch epoch_;
  SegmentSizes segment_sizes_;                                // The durable bytes of each segment.
  std::shared_ptr<const SegmentSizes> shared_segment_sizes_;  // As of the last write.
  std::shared_ptr<SegmentGeneration> generation_ = std::make_shared<SegmentGeneration>();
  uint32_t next_segment_ = 0;
  uint64_t digest_ = 0;
  size_t object_count_ = 0;
  std::optional<BatchCounts> batch_counts_;  // Set whenever the index is loaded.
  std::optional<int64_t> write_time_us_;
  bool has_loss_ = false;
  std::set<RecordPosition> discarded_positions_;
  std::set<ObjectId> unreadable_ids_;
  bool has_unscanned_data_ = false;  // Unreadable data whose ids are unknown.
  std::string read_error_;
  std::optional<Index> index_;
};

}  // namespace flowstitch::collector

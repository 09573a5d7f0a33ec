#include "collector/replication/stored_epoch.h"

#include <algorithm>

#include "collector/replication/sorted_ids.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {

uint64_t hash_object_id(const ObjectId& id) { return compute_checksum(encode_object_id(id)); }

bool EpochSelection::contains_object(const ObjectId& id, RecordPosition position) const {
  if (generation && generation->final_entries) {
    const auto entry = generation->final_entries->find(id);
    position = entry == generation->final_entries->end() ? RecordPosition{UINT32_MAX}
                                                         : entry->second.position;
  }
  return (segment_sizes && segment_sizes->contains(position.segment) &&
          position.offset <= segment_sizes->at(position.segment)) ||
         std::ranges::binary_search(later_ids, id);
}

uint64_t EpochSelection::compute_total_digest() const {
  uint64_t total_digest = digest;
  for (const ObjectId& id : later_ids) total_digest += hash_object_id(id);
  return total_digest;
}

std::string get_segment_path(Epoch epoch, uint32_t segment) {
  return fmt::format("{}/{}.objects", get_epoch_directory(epoch), segment);
}

StoredEpoch::StoredEpoch(Disk& disk, Epoch epoch) : disk_(disk), epoch_(epoch) {
  EpochIndex summary =
      read_index_file(disk_, epoch_, IndexParts::kWithoutEntries).value_or(EpochIndex());
  try {
    find_segments(summary.segment_sizes);
  } catch (const Error& error) {
    add_unscanned_data(error.what());
  }
  // The number of a deleted segment is not reused while the index file still describes it.
  if (!summary.segment_sizes.empty()) next_segment_ = summary.segment_sizes.rbegin()->first + 1;
  digest_ = summary.digest;
  object_count_ = summary.object_count;
  batch_counts_ = summary.batch_counts;
  write_time_us_ = summary.write_time_us;
  if (summary.segment_sizes != segment_sizes_ || has_unscanned_data_) {
    read_entries(read_stored_index());
  }
  shared_segment_sizes_ = std::make_shared<SegmentSizes>(segment_sizes_);
}

// Adds the segments that the index file lacks to `indexed_sizes`, with size 0.
void StoredEpoch::find_segments(SegmentSizes& indexed_sizes) {
  for (const std::string& name : disk_.list_directory(get_epoch_directory(epoch_))) {
    const auto segment = static_cast<uint32_t>(std::strtoul(name.c_str(), nullptr, 10));
    const std::string path = get_segment_path(epoch_, segment);
    if (!path.ends_with("/" + name)) continue;
    segment_sizes_[segment] = indexed_sizes[segment];
    try {
      const uint64_t size = disk_.get_used_bytes(path);
      if (size != indexed_sizes[segment]) disk_.sync_file(path);
      segment_sizes_[segment] = size;
    } catch (const Error& error) {
      add_unscanned_data(error.what());
    }
  }
}

uint64_t StoredEpoch::count_segment_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [segment, size] : segment_sizes_) byte_count += size;
  return byte_count;
}

std::vector<ObjectId> StoredEpoch::list_ids(std::optional<ObjectKind> kind) {
  const auto& entries = load_index().entries;
  std::vector<ObjectId> ids;
  for (auto entry = kind ? entries.lower_bound({epoch_, *kind}) : entries.begin();
       entry != entries.end() && (!kind || entry->first.kind == kind); ++entry) {
    ids.push_back(entry->first);
  }
  return ids;
}

std::vector<ObjectId> StoredEpoch::list_batches(bool are_stubs) {
  std::vector<ObjectId> ids = list_ids(ObjectKind::kBatch);
  std::erase_if(ids, [&](const ObjectId& id) {
    return is_stub(id, index_->entries.at(id).size) != are_stubs;
  });
  return ids;
}

std::optional<ObjectRecord> StoredEpoch::map_object(const ObjectId& id) {
  if (!contains_object(id)) return std::nullopt;
  return map_entry(id, index_->entries.at(id));
}

std::vector<ObjectRecord> StoredEpoch::map_objects(const EpochSelection& selection,
                                                   std::span<const ObjectKind> kinds) {
  std::vector<ObjectRecord> records;
  const IndexEntries& entries = load_index().entries;
  for (auto next = entries.begin(); next != entries.end();) {
    const auto [id, entry] = *next++;  // map_entry may remove it.
    if ((kinds.empty() || std::ranges::count(kinds, id.kind) > 0) &&
        selection.contains_object(id, entry.position)) {
      if (auto record = map_entry(id, entry)) records.push_back(*std::move(record));
    }
  }
  return records;
}

EpochIndex StoredEpoch::copy_index() {
  const Index& index = load_index();
  return {segment_sizes_, digest_, object_count_, index.entries, write_time_us_, batch_counts_};
}

void StoredEpoch::add_objects(uint32_t segment, uint64_t segment_size,
                              std::span<const ObjectLocation> objects) {
  Index& index = load_index();
  segment_sizes_[segment] = segment_size;
  shared_segment_sizes_ = std::make_shared<SegmentSizes>(segment_sizes_);
  for (const auto& [info, offset] : objects) {
    const IndexEntry entry{{segment, offset}, info.checksum, info.size};
    if (index.entries.emplace(info.id, entry).second) {
      digest_ += hash_object_id(info.id);
      if (info.id.kind == ObjectKind::kBatch) ++get_batch_count(entry);
    }
    unreadable_ids_.erase(info.id);
  }
  object_count_ = index.entries.size();
}

void StoredEpoch::replace_segments(uint32_t segment, uint64_t segment_size,
                                   std::span<const ObjectLocation> objects) {
  generation_->final_entries = std::move(load_index().entries);
  generation_ = std::make_shared<SegmentGeneration>();
  index_ = Index();
  segment_sizes_.clear();
  digest_ = 0;
  batch_counts_ = BatchCounts();
  add_objects(segment, segment_size, objects);
}

void StoredEpoch::discard_stubs(std::span<const ObjectId> listed_ids) {
  const std::vector<ObjectId> ids = subtract_ids(list_batches(true), listed_ids);
  if (ids.empty()) return;
  log_error(
      "the run with {} batches of epoch {} is missing; restoring them from the other replicas",
      ids.size(), epoch_);
  for (const ObjectId& id : ids) remove_entry(id);
}

size_t& StoredEpoch::get_batch_count(const IndexEntry& entry) {
  return entry.size == 0 ? batch_counts_->stubs : batch_counts_->with_content;
}

void StoredEpoch::discard_object(const ObjectId& id, ContentState state) {
  if (!contains_object(id)) return;
  const auto [segment, offset] = index_->entries.at(id).position;
  const std::string location = fmt::format("{} at offset {} of {}", format_object_id(id), offset,
                                           get_segment_path(epoch_, segment));
  if (state == ContentState::kUnreadable) {
    report_read_error(fmt::format("{} is unreadable or corrupt", location));
    unreadable_ids_.insert(id);
  } else {
    log_error("{} is corrupt; restoring it from the other replicas", location);
  }
  remove_entry(id);
}

void StoredEpoch::remove_entry(const ObjectId& id) {
  const IndexEntry entry = index_->entries.extract(id).mapped();
  discarded_positions_.insert(entry.position);
  if (id.kind == ObjectKind::kBatch) --get_batch_count(entry);
  digest_ -= hash_object_id(id);
  --object_count_;
  has_loss_ = true;
}

void StoredEpoch::report_read_error(const std::string& error) {
  if (has_unreadable_data()) return;
  read_error_ = error;
  log_error("{}; epoch {} is unavailable until it is readable or restored from the other replicas",
            error, epoch_);
}

void StoredEpoch::add_unscanned_data(const std::string& error) {
  report_read_error(error);
  has_unscanned_data_ = true;
}

void StoredEpoch::replace_objects(StoredEpoch reopened) {
  const IndexEntries& entries = reopened.load_index().entries;
  if (reopened.has_unscanned_data_ || !has_unreadable_data()) return;
  has_loss_ |= std::ranges::any_of(
      load_index().entries, [&](const auto& entry) { return !entries.contains(entry.first); });
  segment_sizes_ = std::move(reopened.segment_sizes_);
  shared_segment_sizes_ = std::move(reopened.shared_segment_sizes_);
  next_segment_ = std::max(next_segment_, reopened.next_segment_);
  digest_ = reopened.digest_;
  object_count_ = reopened.object_count_;
  batch_counts_ = reopened.batch_counts_;
  discarded_positions_ = std::move(reopened.discarded_positions_);
  unreadable_ids_ = std::move(reopened.unreadable_ids_);
  has_unscanned_data_ = false;
  read_error_ = std::move(reopened.read_error_);
  index_ = std::move(reopened.index_);
}

void StoredEpoch::forget_unreadable_data() {
  unreadable_ids_.clear();
  has_unscanned_data_ = false;
}

void StoredEpoch::load_index_from(EpochIndex stored) {
  if (index_) return;
  const uint64_t expected_digest = digest_;
  read_entries(std::move(stored));
  has_loss_ |= digest_ != expected_digest;
  if (digest_ == expected_digest) forget_unreadable_data();
}

StoredEpoch::Index& StoredEpoch::load_index() {
  if (!index_) load_index_from(read_stored_index());
  return *index_;
}

EpochIndex StoredEpoch::read_stored_index() const {
  return read_index_file(disk_, epoch_, IndexParts::kAll).value_or(EpochIndex());
}

void StoredEpoch::read_entries(EpochIndex stored) {
  for (auto& [segment, size] : segment_sizes_) {
    try {
      size = std::min(size, disk_.get_used_bytes(get_segment_path(epoch_, segment)));
    } catch (const Error&) {
      continue;  // The size stays as last known. Reading the segment reports the error.
    }
  }
  const auto is_truncated = [&](const auto& indexed_segment) {
    const auto& [segment, size] = indexed_segment;
    return !segment_sizes_.contains(segment) || segment_sizes_.at(segment) < size;
  };
  if (std::ranges::any_of(stored.segment_sizes, is_truncated)) stored = {};
  std::erase_if(stored.entries, [&](const auto& entry) {
    return discarded_positions_.contains(entry.second.position);
  });
  for (const auto& [segment, size] : segment_sizes_) {
    scan_segment(segment, stored.segment_sizes[segment], size, stored.entries);
  }
  digest_ = 0;
  batch_counts_ = BatchCounts();
  for (const auto& [id, entry] : stored.entries) {
    digest_ += hash_object_id(id);
    if (id.kind == ObjectKind::kBatch) ++get_batch_count(entry);
  }
  object_count_ = stored.entries.size();
  index_ = Index{std::move(stored.entries)};
}

// A power loss can leave a valid header before content that never reached the disk, so the content
// is verified too. A later record of the same id replaces a corrupt one. A stub replaces nothing,
// so that an interrupted rewrite is repeated.
void StoredEpoch::scan_segment(uint32_t segment, uint64_t begin, uint64_t end,
                               IndexEntries& entries) {
  if (begin == end) return;
  const std::string path = get_segment_path(epoch_, segment);
  SharedBytes file;
  try {
    file = disk_.map_file(path);
  } catch (const Error& error) {
    return add_unscanned_data(error.what());
  }
  const SharedBytes tail = file.substr(std::min<uint64_t>(begin, file.size()), end - begin);
  ObjectFileScan scan = scan_object_file(tail.view());
  for (const auto& [info, offset] : scan.objects) {
    const ContentState state = check_content(tail.view().substr(offset, info.size), info.checksum);
    if (state == ContentState::kValid) {
      const IndexEntry entry{{segment, begin + offset}, info.checksum, info.size};
      if (discarded_positions_.contains(entry.position)) continue;
      if (!is_stub(info.id, info.size) || !entries.contains(info.id)) entries[info.id] = entry;
    } else {
      scan.unreadable_bytes += info.size;
      scan.has_read_error |= state == ContentState::kUnreadable;
    }
  }
  if (scan.has_read_error) return add_unscanned_data(fmt::format("cannot read {}", path));
  if (scan.unreadable_bytes > 0) {
    log_warning("{} has {} unreadable bytes, from an interrupted write or corruption", path,
                scan.unreadable_bytes);
  }
}

// Content that is missing from the file comes back short, and then fails its checksum.
std::optional<ObjectRecord> StoredEpoch::map_entry(ObjectId id, IndexEntry entry) {
  const auto [segment, offset] = entry.position;
  SharedBytes& mapping = index_->mappings[segment];
  if (mapping.size() < offset + entry.size) {
    try {
      mapping = disk_.map_file(get_segment_path(epoch_, segment));
    } catch (const Error& error) {
      report_read_error(error.what());
      unreadable_ids_.insert(id);
      remove_entry(id);
      return std::nullopt;
    }
  }
  return ObjectRecord{{id, entry.checksum, entry.size},
                      mapping.substr(std::min<uint64_t>(offset, mapping.size()), entry.size)};
}

}  // namespace flowstitch::collector

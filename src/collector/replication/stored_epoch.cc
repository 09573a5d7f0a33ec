#include "collector/replication/stored_epoch.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {

uint64_t hash_object_id(const ObjectId& id) { return compute_checksum(encode_object_id(id)); }

bool EpochSelection::contains_object(const ObjectId& id, RecordPosition position) const {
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
  for (const std::string& name : disk_.list_directory(get_epoch_directory(epoch_))) {
    const auto segment = static_cast<uint32_t>(std::strtoul(name.c_str(), nullptr, 10));
    const std::string path = get_segment_path(epoch_, segment);
    if (!path.ends_with("/" + name)) continue;
    const uint64_t size = segment_sizes_[segment] = disk_.get_used_bytes(path);
    if (size != summary.segment_sizes[segment]) disk_.sync_file(path);
  }
  // The number of a deleted segment is not reused while the index file still describes it.
  if (!summary.segment_sizes.empty()) next_segment_ = summary.segment_sizes.rbegin()->first + 1;
  digest_ = summary.digest;
  object_count_ = summary.object_count;
  write_times_ = summary.write_times;
  if (summary.segment_sizes != segment_sizes_) read_entries(read_stored_index());
  shared_segment_sizes_ = std::make_shared<SegmentSizes>(segment_sizes_);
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

std::optional<ObjectRecord> StoredEpoch::map_object(const ObjectId& id) {
  if (!contains_object(id)) return std::nullopt;
  const IndexEntry& entry = index_->entries.at(id);
  return ObjectRecord{{id, entry.checksum, entry.size}, map_content(entry)};
}

std::vector<ObjectRecord> StoredEpoch::map_objects(const EpochSelection& selection,
                                                   std::span<const ObjectKind> kinds) {
  std::vector<ObjectRecord> records;
  for (const auto& [id, entry] : load_index().entries) {
    if ((kinds.empty() || std::ranges::count(kinds, id.kind) > 0) &&
        selection.contains_object(id, entry.position)) {
      records.push_back({{id, entry.checksum, entry.size}, map_content(entry)});
    }
  }
  return records;
}

EpochIndex StoredEpoch::copy_index() {
  const Index& index = load_index();
  return {segment_sizes_, digest_, object_count_, index.entries, write_times_};
}

void StoredEpoch::add_objects(uint32_t segment, uint64_t segment_size,
                              std::span<const ObjectLocation> objects) {
  Index& index = load_index();
  segment_sizes_[segment] = segment_size;
  shared_segment_sizes_ = std::make_shared<SegmentSizes>(segment_sizes_);
  for (const auto& [info, offset] : objects) {
    const IndexEntry entry{{segment, offset}, info.checksum, info.size};
    if (index.entries.emplace(info.id, entry).second) digest_ += hash_object_id(info.id);
  }
  object_count_ = index.entries.size();
}

void StoredEpoch::add_write_times(const WriteTimes& times) {
  const WriteTimes former = write_times_.value_or(WriteTimes());
  write_times_ = {std::max(former.object_us, times.object_us),
                  std::max(former.fence_us, times.fence_us)};
}

void StoredEpoch::discard_object(const ObjectId& id) {
  if (!contains_object(id)) return;
  const RecordPosition position = index_->entries.extract(id).mapped().position;
  log_error("{} at offset {} of {} is corrupt; restoring it from the other replicas",
            format_object_id(id), position.offset, get_segment_path(epoch_, position.segment));
  discarded_positions_.insert(position);
  digest_ -= hash_object_id(id);
  --object_count_;
  has_loss_ = true;
}

void StoredEpoch::load_index_from(EpochIndex stored) {
  if (index_) return;
  const uint64_t expected_digest = digest_;
  read_entries(std::move(stored));
  has_loss_ |= digest_ != expected_digest;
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
    size = std::min(size, disk_.get_used_bytes(get_segment_path(epoch_, segment)));
  }
  const auto is_truncated = [&](const auto& indexed_segment) {
    const auto& [segment, size] = indexed_segment;
    return !segment_sizes_.contains(segment) || segment_sizes_.at(segment) < size;
  };
  if (std::ranges::any_of(stored.segment_sizes, is_truncated)) stored = {};
  for (const auto& [segment, size] : segment_sizes_) {
    scan_segment(segment, stored.segment_sizes[segment], size, stored.entries);
  }
  std::erase_if(stored.entries, [&](const auto& entry) {
    return discarded_positions_.contains(entry.second.position);
  });
  digest_ = 0;
  for (const auto& [id, entry] : stored.entries) digest_ += hash_object_id(id);
  object_count_ = stored.entries.size();
  index_ = Index{std::move(stored.entries)};
}

// A power loss can leave a valid header before content that never reached the disk, so the content
// is verified too. A later record of the same id replaces a corrupt one.
void StoredEpoch::scan_segment(uint32_t segment, uint64_t begin, uint64_t end,
                               IndexEntries& entries) {
  if (begin == end) return;
  const std::string path = get_segment_path(epoch_, segment);
  const SharedBytes tail = disk_.map_file(path).substr(begin, end - begin);
  ObjectFileScan scan = scan_object_file(tail.view());
  for (const auto& [info, offset] : scan.objects) {
    if (has_valid_content(tail.view(), {info, offset})) {
      entries[info.id] = {{segment, begin + offset}, info.checksum, info.size};
    } else {
      scan.unreadable_bytes += info.size;
    }
  }
  if (scan.unreadable_bytes > 0) {
    log_warning("{} has {} unreadable bytes, from an interrupted write or corruption", path,
                scan.unreadable_bytes);
  }
}

// Content that is missing from the file comes back short, and then fails its checksum.
SharedBytes StoredEpoch::map_content(const IndexEntry& entry) {
  const auto [segment, offset] = entry.position;
  SharedBytes& mapping = index_->mappings[segment];
  if (mapping.size() < offset + entry.size) {
    const std::string path = get_segment_path(epoch_, segment);
    if (disk_.get_used_bytes(path) > 0) mapping = disk_.map_file(path);
  }
  return mapping.substr(std::min<uint64_t>(offset, mapping.size()), entry.size);
}

}  // namespace flowstitch::collector

#include "collector/stored_epoch.h"

#include <algorithm>

#include "base/error.h"
#include "base/log.h"
#include "protocol/object_ids.h"

namespace flowstitch {
namespace {

// An epoch's digest is the sum of these, so it does not depend on the order of arrival.
uint64_t hash_id(const ObjectId& id) { return compute_checksum(encode_object_id(id)); }

}  // namespace

std::vector<ObjectLocation> read_index_file(Disk& disk, const std::string& path,
                                            uint64_t segment_size) {
  if (disk.get_used_bytes(path) == 0) return {};
  return decode_locations(disk.map_file(path).view(), segment_size);
}

std::string get_epoch_directory(Epoch epoch) { return fmt::format("epochs/{}", epoch); }

std::string get_segment_path(Epoch epoch, uint32_t segment) {
  return fmt::format("{}/{}.objects", get_epoch_directory(epoch), segment);
}

std::string get_index_path(Epoch epoch, uint32_t segment) {
  return fmt::format("{}/{}.index", get_epoch_directory(epoch), segment);
}

StoredEpoch::StoredEpoch(Disk& disk, Epoch epoch) : disk_(disk), epoch_(epoch) {
  for (const std::string& name : disk_.list_directory(get_epoch_directory(epoch_))) {
    const auto segment = static_cast<uint32_t>(std::strtoul(name.c_str(), nullptr, 10));
    const std::string path = get_segment_path(epoch_, segment);
    next_segment_ = std::max(next_segment_, segment + 1);
    if (!path.ends_with("/" + name)) continue;
    const uint64_t size = segment_sizes_[segment] = disk_.get_used_bytes(path);
    last_position_ = std::max(last_position_, RecordPosition{segment, size});
    // An index file is written only after its segment is durable.
    if (read_index_file(disk_, get_index_path(epoch_, segment), size).empty())
      disk_.sync_file(path);
  }
  read_entries();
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

std::optional<ObjectRecord> StoredEpoch::read_object(const ObjectId& id) {
  if (!contains_object(id)) return std::nullopt;
  const Entry& entry = index_->entries.at(id);
  return ObjectRecord{{id, entry.checksum, entry.size}, map_content(entry)};
}

EpochSnapshotPointer StoredEpoch::make_snapshot(const EpochSelection& selection) {
  Index& index = load_index();
  if (index.snapshot && index.snapshot->digest == selection.digest && selection.later_ids.empty()) {
    return index.snapshot;
  }
  EpochSnapshot snapshot{epoch_};
  std::vector<ObjectId> corrupt_ids;
  for (auto& [id, entry] : index.entries) {
    if (entry.position > selection.last_position &&
        !std::ranges::binary_search(selection.later_ids, id)) {
      continue;
    }
    SharedBytes content = map_content(entry);
    if (id.kind != ObjectKind::kBatch && !std::exchange(entry.is_verified, true) &&
        compute_checksum(content.view()) != entry.checksum) {
      corrupt_ids.push_back(id);
      continue;
    }
    snapshot.digest += hash_id(id);
    snapshot.objects.push_back({id, std::move(content)});
  }
  for (const ObjectId& id : corrupt_ids) discard_object(id);
  return index.snapshot = std::make_shared<const EpochSnapshot>(std::move(snapshot));
}

void StoredEpoch::add_objects(uint32_t segment, uint64_t segment_size,
                              std::span<const ObjectLocation> objects) {
  Index& index = load_index();
  segment_sizes_[segment] = segment_size;
  last_position_ = {segment, segment_size};
  for (const auto& [info, offset] : objects) {
    const Entry entry{{segment, offset}, info.checksum, info.size, true};
    if (index.entries.emplace(info.id, entry).second) digest_ += hash_id(info.id);
  }
  object_count_ = index.entries.size();
}

void StoredEpoch::discard_object(const ObjectId& id) {
  if (!contains_object(id)) return;
  const RecordPosition position = index_->entries.extract(id).mapped().position;
  log_error("{} at offset {} of {} is corrupt; restoring it from the other replicas",
            format_object_id(id), position.offset, get_segment_path(epoch_, position.segment));
  discarded_positions_.insert(position);
  index_->snapshot.reset();
  digest_ -= hash_id(id);
  --object_count_;
  has_loss_ = true;
}

StoredEpoch::Index& StoredEpoch::load_index() {
  if (!index_) {
    const uint64_t expected_digest = digest_;
    read_entries();
    has_loss_ |= digest_ != expected_digest;
  }
  return *index_;
}

// A later record of the same id replaces a corrupt one.
void StoredEpoch::read_entries() {
  Index index;
  for (const auto& [segment, size] : segment_sizes_) {
    for (const auto& [info, offset] : read_locations(segment, size)) {
      if (discarded_positions_.contains({segment, offset})) {
        index.entries.erase(info.id);
      } else {
        index.entries[info.id] = {{segment, offset}, info.checksum, info.size};
      }
    }
  }
  digest_ = 0;
  for (const auto& [id, entry] : index.entries) digest_ += hash_id(id);
  object_count_ = index.entries.size();
  index_ = std::move(index);
}

std::vector<ObjectLocation> StoredEpoch::read_locations(uint32_t segment, uint64_t size) {
  const std::string path = get_segment_path(epoch_, segment);
  size = std::min(size, disk_.get_used_bytes(path));
  std::vector<ObjectLocation> locations =
      read_index_file(disk_, get_index_path(epoch_, segment), size);
  if (!locations.empty() || size == 0) return locations;
  ObjectFileScan scan = scan_object_file(disk_.map_file(path).view().substr(0, size));
  if (scan.unreadable_bytes > 0) {
    log_warning("{} has {} unreadable bytes, from an interrupted write or corruption", path,
                scan.unreadable_bytes);
  }
  return std::move(scan.objects);
}

// Content that is missing from the file comes back short, and then fails its checksum.
SharedBytes StoredEpoch::map_content(const Entry& entry) {
  const auto [segment, offset] = entry.position;
  SharedBytes& mapping = index_->mappings[segment];
  if (mapping.size() < offset + entry.size) {
    const std::string path = get_segment_path(epoch_, segment);
    if (disk_.get_used_bytes(path) > 0) mapping = disk_.map_file(path);
  }
  return mapping.substr(std::min<uint64_t>(offset, mapping.size()), entry.size);
}

}  // namespace flowstitch

#include "collector/replication/local_store.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxLoadedIndexCount = 128;
constexpr size_t kMinWriteBytesPerThread = size_t{4} << 20;
// Bounds the time for which one call of write_index_files delays the writing of objects.
constexpr int kMaxIndexWriteCount = 64;
// Holds one empty file, whose name is the first retained epoch.
constexpr const char* kRetentionDirectory = "first-retained-epoch";

}  // namespace

template <typename Visit>
auto LocalStore::visit_epoch(Epoch epoch, Visit visit) {
  const std::scoped_lock lock(mutex_);
  std::invoke_result_t<Visit, StoredEpoch&> result{};
  if (const auto entry = epochs_.find(epoch); entry != epochs_.end()) {
    result = visit(entry->second);
    if (entry->second.take_loss()) {
      epochs_with_loss_.insert(epoch);
      unindexed_epochs_.insert(epoch);
      ++loss_count_;
    }
    limit_loaded_indexes(epoch);
  }
  return result;
}

LocalStore::LocalStore(Disk& disk, size_t write_thread_count)
    : disk_(disk), write_thread_count_(write_thread_count) {
  for (const std::string& name : disk_.list_directory("epochs")) {
    const Epoch epoch = std::strtoull(name.c_str(), nullptr, 10);
    if (name != std::to_string(epoch)) continue;
    StoredEpoch& stored = epochs_.try_emplace(epoch, disk_, epoch).first->second;
    if (stored.is_index_loaded()) unindexed_epochs_.insert(epoch);
    stored.unload_index();
    used_bytes_ += epoch_bytes_[epoch] = disk_.get_used_bytes(get_epoch_directory(epoch));
  }
  for (const std::string& name : disk_.list_directory(kRetentionDirectory)) {
    const Epoch epoch = std::strtoull(name.c_str(), nullptr, 10);
    first_retained_epoch_ = std::max(first_retained_epoch_.load(), epoch);
  }
}

std::vector<EpochSelection> LocalStore::select_epochs(Epoch first, Epoch last, size_t max_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<EpochSelection> selections;
  for (auto entry = std::make_reverse_iterator(epochs_.upper_bound(last));
       entry != epochs_.rend() && entry->first >= first && selections.size() < max_count; ++entry) {
    if (entry->second.get_object_count() > 0) selections.push_back(entry->second.select_all());
  }
  std::ranges::reverse(selections);
  return selections;
}

std::pair<EpochSelection, std::vector<ObjectId>> LocalStore::read_inventory(Epoch epoch) {
  auto inventory = visit_epoch(epoch, [](StoredEpoch& stored) {
    std::vector<ObjectId> ids = stored.list_ids(std::nullopt);
    return std::pair(stored.select_all(), std::move(ids));
  });
  inventory.first.epoch = epoch;
  return inventory;
}

std::vector<ObjectId> LocalStore::list_ids(Epoch epoch, ObjectKind kind) {
  return visit_epoch(epoch, [&](StoredEpoch& stored) { return stored.list_ids(kind); });
}

bool LocalStore::contains_object(const ObjectId& id) {
  return visit_epoch(id.epoch, [&](StoredEpoch& stored) { return stored.contains_object(id); });
}

std::optional<uint64_t> LocalStore::find_verified_checksum(const ObjectId& id) {
  return visit_epoch(id.epoch,
                     [&](StoredEpoch& stored) { return stored.find_verified_checksum(id); });
}

std::optional<ObjectRecord> LocalStore::read_verified_object(const ObjectId& id) {
  auto record = visit_epoch(id.epoch, [&](StoredEpoch& stored) { return stored.read_object(id); });
  if (!record || has_checksum(record->content.view(), record->info.checksum)) return record;
  return visit_epoch(id.epoch, [&](StoredEpoch& stored) {
    stored.discard_object(id);
    return std::optional<ObjectRecord>();
  });
}

EpochSnapshotPointer LocalStore::make_snapshot(const EpochSelection& selection) {
  auto snapshot = visit_epoch(selection.epoch,
                              [&](StoredEpoch& stored) { return stored.make_snapshot(selection); });
  return snapshot ? snapshot
                  : std::make_shared<const EpochSnapshot>(EpochSnapshot{selection.epoch});
}

std::set<Epoch> LocalStore::take_epochs_with_loss() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(epochs_with_loss_, {});
}

Epoch LocalStore::get_first_served_epoch() const {
  const Epoch first = std::max(first_retained_epoch_.load(), peer_first_retained_epoch_.load());
  return first > kFirstTimedEpoch ? first + 1 : kFirstTimedEpoch;
}

void LocalStore::mark_size_changed(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  resized_epochs_.insert(epoch);
}

void LocalStore::write_objects(std::vector<ObjectRecord> records) {
  std::map<Epoch, std::vector<ObjectRecord>> records_by_epoch;
  for (ObjectRecord& record : records) {
    const Epoch epoch = record.info.id.epoch;
    if (!is_expired(epoch, first_retained_epoch_))
      records_by_epoch[epoch].push_back(std::move(record));
  }
  for (const auto& [epoch, epoch_records] : records_by_epoch) write_epoch(epoch, epoch_records);
}

void LocalStore::write_epoch(Epoch epoch, std::span<const ObjectRecord> records) {
  size_t byte_count = 0;
  for (const ObjectRecord& record : records) byte_count += record.info.size;
  const size_t part_count = std::clamp<size_t>(byte_count / kMinWriteBytesPerThread, 1,
                                               std::min(write_thread_count_, records.size()));
  auto& slots = open_segments_[epoch];
  slots.resize(write_thread_count_);
  run_tasks(part_count, {part_count}, [&](size_t index, size_t /*thread_index*/) {
    const size_t begin = index * records.size() / part_count;
    const size_t end = (index + 1) * records.size() / part_count;
    append_to_segment(epoch, records.subspan(begin, end - begin), slots[index]);
  });
}

void LocalStore::append_to_segment(Epoch epoch, std::span<const ObjectRecord> records,
                                   std::optional<OpenSegment>& slot) {
  // The segment is reopened only after success: a failed write may have left a torn record.
  const std::optional<OpenSegment> open_segment = std::exchange(slot, std::nullopt);
  OpenSegment segment;
  if (open_segment) {
    segment = *open_segment;
  } else {
    const std::scoped_lock lock(mutex_);
    segment.number = epochs_.try_emplace(epoch, disk_, epoch).first->second.allocate_segment();
  }
  const std::string path = get_segment_path(epoch, segment.number);
  std::vector<ObjectLocation> locations;
  try {
    locations = append_records(disk_, path, records, segment.size);
    disk_.sync_file(path);
    if (disk_.get_used_bytes(path) != segment.size) {
      throw Error("{} was changed by another process", path);
    }
  } catch (const Error&) {
    if (!open_segment) disk_.remove_path(path);
    throw;
  }
  slot = segment;
  visit_epoch(epoch, [&](StoredEpoch& stored) {
    unindexed_epochs_.insert(epoch);
    stored.add_objects(segment.number, segment.size, locations);
    return resized_epochs_.insert(epoch).second;
  });
}

void LocalStore::write_index_files() {
  for (int write_count = 0; write_count < kMaxIndexWriteCount; ++write_count) {
    const std::optional<Epoch> epoch = take_unindexed_epoch();
    if (!epoch) return;
    const auto index =
        visit_epoch(*epoch, [](StoredEpoch& stored) { return std::optional(stored.copy_index()); });
    if (index) write_index_file(disk_, *epoch, *index);
  }
}

std::optional<Epoch> LocalStore::take_unindexed_epoch() {
  const std::scoped_lock lock(mutex_);
  if (unindexed_epochs_.empty()) return std::nullopt;
  return unindexed_epochs_.extract(std::prev(unindexed_epochs_.end())).value();
}

void LocalStore::measure_resized_epochs() {
  // A cache file appears some time after mark_size_changed, so each epoch is measured twice.
  std::set<Epoch> resized_epochs = std::move(previously_resized_epochs_);
  {
    const std::scoped_lock lock(mutex_);
    previously_resized_epochs_ = resized_epochs_;
    resized_epochs.merge(std::exchange(resized_epochs_, {}));
  }
  for (const Epoch epoch : resized_epochs) {
    const uint64_t bytes = disk_.get_used_bytes(get_epoch_directory(epoch));
    used_bytes_ += bytes - std::exchange(epoch_bytes_[epoch], bytes);
  }
}

void LocalStore::apply_retention(Epoch first, uint64_t max_bytes, Epoch first_protected) {
  measure_resized_epochs();
  const size_t epoch_count = epoch_bytes_.size();
  first_retained_epoch_ = std::max(first_retained_epoch_.load(), std::min(first, first_protected));
  for (auto entry = epoch_bytes_.lower_bound(kFirstTimedEpoch); entry != epoch_bytes_.end();
       entry = epoch_bytes_.erase(entry)) {
    const auto [epoch, bytes] = *entry;
    if (epoch >= first_retained_epoch_ && (used_bytes_ <= max_bytes || epoch >= first_protected)) {
      break;
    }
    if (epoch >= first_retained_epoch_) {
      ++early_deletion_count_;
      log_warning("deleting epoch {} before its retention age: {} bytes exceed the limit of {}",
                  epoch, used_bytes_.load(), max_bytes);
    }
    first_retained_epoch_ = std::max(first_retained_epoch_.load(), epoch + 1);
    {
      const std::scoped_lock lock(mutex_);
      epochs_.erase(epoch);
      std::erase(loaded_epochs_, epoch);
    }
    open_segments_.erase(epoch);
    disk_.remove_path(get_epoch_directory(epoch));
    used_bytes_ -= bytes;
  }
  if (epoch_bytes_.size() < epoch_count) save_first_retained_epoch();
}

// Keeps the next catch-up from fetching the deleted epochs again. It follows the deletion, which
// must work on a full disk.
void LocalStore::save_first_retained_epoch() {
  const std::string path = fmt::format("{}/{}", kRetentionDirectory, first_retained_epoch_.load());
  disk_.remove_path(kRetentionDirectory);
  disk_.append_to_file(path, {});
  disk_.sync_file(path);
}

void LocalStore::limit_loaded_indexes(Epoch used_epoch) {
  if (!loaded_epochs_.empty() && loaded_epochs_.front() == used_epoch) return;
  std::erase(loaded_epochs_, used_epoch);
  loaded_epochs_.push_front(used_epoch);
  if (loaded_epochs_.size() <= kMaxLoadedIndexCount) return;
  epochs_.at(loaded_epochs_.back()).unload_index();
  loaded_epochs_.pop_back();
}

}  // namespace flowstitch::collector

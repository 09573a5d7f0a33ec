#include "collector/replication/local_store.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "collector/replication/retention_marker.h"
#include "common/base/error.h"
#include "common/base/invariant.h"
#include "common/base/parallel.h"
#include "common/storage/readable_memory.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxLoadedIndexCount = 128;
constexpr size_t kMinWriteBytesPerThread = size_t{4} << 20;
// Bounds the time for which one call of write_index_files delays the writing of objects.
constexpr int kMaxIndexWriteCount = 64;
// The same for retry_unreadable_epochs.
constexpr int64_t kMaxRetryDurationUs = kSecondUs;
// A snapshot's copies stay correct. Verifying the disk again only starts a repair before the scrub.
constexpr int64_t kVerificationIntervalUs = kSecondUs;

// Null if `cached`, which may be null, lacks the object.
const SharedBytes* find_cached_content(const EpochSnapshotPointer& cached, const ObjectId& id) {
  if (!cached) return nullptr;
  const auto object = std::ranges::lower_bound(cached->objects, id, {}, &StoredObject::id);
  return object != cached->objects.end() && object->id == id ? &object->content : nullptr;
}

}  // namespace

template <typename Visit>
auto LocalStore::visit_epoch(Epoch epoch, Visit visit) {
  std::optional<StoredEpoch::Index> unloaded_index;  // Destroyed after the lock is released.
  const std::scoped_lock lock(mutex_);
  std::invoke_result_t<Visit, StoredEpoch&> result{};
  if (const auto entry = epochs_.find(epoch); entry != epochs_.end()) {
    const bool was_unreadable = entry->second.has_unreadable_data();
    result = visit(entry->second);
    if (entry->second.has_unreadable_data() != was_unreadable)
      set_unreadable(epoch, !was_unreadable);
    if (entry->second.take_loss()) {
      epochs_with_loss_.insert(epoch);
      unindexed_epochs_.insert(epoch);
      ++loss_count_;
    }
    unloaded_index = limit_loaded_indexes(epoch);
  }
  return result;
}

LocalStore::LocalStore(Disk& disk, StoreOptions options)
    : disk_(disk), options_(std::move(options)), runs_(disk) {
  for (const std::string& name : disk_.list_directory("epochs")) {
    const Epoch epoch = std::strtoull(name.c_str(), nullptr, 10);
    if (name != std::to_string(epoch)) continue;
    StoredEpoch& stored = epochs_.try_emplace(epoch, disk_, epoch).first->second;
    if (stored.is_index_loaded()) unindexed_epochs_.insert(epoch);
    stored.unload_index();
    if (stored.has_unreadable_data()) set_unreadable(epoch, true);
    measure_epoch(epoch);
  }
  first_retained_epoch_ = marked_epoch_ = read_retention_marker(disk_);
  for (const Resolution resolution : kResolutions) {
    marked_partitions_[resolution] = read_totals_marker(disk_, resolution);
    expire_partitions_before(resolution, marked_partitions_[resolution]);
  }
  // A crash may have come between an expiry object and its marker.
  for (const EpochSelection& newest :
       select_epochs(kFirstTimedEpoch, UINT64_MAX, kProtectedEpochCount)) {
    for (const ObjectId& id : list_ids(newest.epoch, ObjectKind::kExpiry)) {
      saved_expiry_ = std::max(saved_expiry_.load(), decode_expiry_id(id));
    }
  }
  start_clock();
  for (const auto& [epoch, stored] : epochs_) {
    if (stored.has_stubs() && !is_deleted(epoch) && runs_.list_runs(epoch, epoch).empty())
      discard_stubs(epoch, {});
  }
}

void LocalStore::start_clock() {
  int64_t start_us = 0;
  for (const auto& [epoch, stored] : epochs_) {
    start_us = std::max(start_us, stored.get_write_time_us().value_or(0));
  }
  clock_origin_us_ = options_.read_monotonic_us() - start_us;

  // Releases up to 0.3.0 stored no write times. Each later epoch that they stored took one epoch of
  // real time, apart from the open one and those that hold only fences.
  constexpr int64_t kFenceLeadEpochCount = 3;
  int64_t later_epoch_count = -kFenceLeadEpochCount;
  for (auto& [epoch, stored] : epochs_ | std::views::reverse) {
    if (unindexed_epochs_.contains(epoch)) {  // The index file was missing or outdated.
      stored.raise_write_time(start_us);
    } else if (!stored.get_write_time_us() && stored.get_object_count() > 0) {
      const int64_t time_us = -std::max<int64_t>(later_epoch_count++, 0) * options_.timing.epoch_us;
      stored.raise_write_time(time_us);
    }
  }
}

int64_t LocalStore::get_min_age_us(Epoch epoch) {
  const auto time_us =
      visit_epoch(epoch, [](StoredEpoch& stored) { return stored.get_write_time_us(); });
  return time_us ? get_elapsed_us() - *time_us : 0;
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

uint64_t LocalStore::sum_digests(Epoch first, Epoch last) const {
  const std::scoped_lock lock(mutex_);
  uint64_t digest = 0;
  for (auto entry = epochs_.lower_bound(first); entry != epochs_.end() && entry->first <= last;
       ++entry) {
    digest += entry->second.get_digest();
  }
  return digest;
}

std::pair<EpochSelection, std::vector<ObjectId>> LocalStore::read_inventory(Epoch epoch) {
  load_index(epoch);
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

// Waits for the disk without the lock, which every upload needs.
void LocalStore::load_index(Epoch epoch) {
  if (!visit_epoch(epoch, [](StoredEpoch& stored) { return !stored.is_index_loaded(); })) return;
  std::optional<EpochIndex> index = read_index_file(disk_, epoch, IndexParts::kAll);
  if (!index) return;
  try {
    for (const auto& [segment, size] : index->segment_sizes) {
      disk_.get_used_bytes(get_segment_path(epoch, segment));  // Caches the inode.
    }
  } catch (const Error&) {
    return;  // StoredEpoch handles the error when it loads the index itself.
  }
  visit_epoch(epoch, [&](StoredEpoch& stored) {
    stored.load_index_from(*std::move(index));
    return true;
  });
}

void LocalStore::discard_object(const ObjectId& id, ContentState state) {
  visit_epoch(id.epoch, [&](StoredEpoch& stored) {
    stored.discard_object(id, state);
    return true;
  });
}

std::optional<ObjectRecord> LocalStore::read_verified_object(const ObjectId& id) {
  load_index(id.epoch);
  auto record = visit_epoch(id.epoch, [&](StoredEpoch& stored) { return stored.map_object(id); });
  if (!record) return std::nullopt;
  const ContentState state = copy_content(*record);
  if (state == ContentState::kValid) return record;
  discard_object(id, state);
  return std::nullopt;
}

std::vector<StoredObject> LocalStore::read_objects(const EpochSelection& selection,
                                                   std::span<const ObjectKind> kinds,
                                                   bool verifies_cached,
                                                   const ObjectIdFilter& is_selected) {
  load_index(selection.epoch);
  std::vector<ObjectRecord> records = visit_epoch(
      selection.epoch, [&](StoredEpoch& stored) { return stored.map_objects(selection, kinds); });
  const EpochSnapshotPointer cached = snapshots_.find_entry(selection.epoch).snapshot;
  std::vector<StoredObject> objects;
  for (ObjectRecord& record : records) {
    const ObjectId& id = record.info.id;
    if (is_selected && !is_selected(id)) continue;
    if (id.kind == ObjectKind::kBatch) {
      objects.push_back({id, record.content});
    } else if (is_read_on_request(id.kind) && kinds.empty()) {
      objects.push_back({id});
    } else if (const SharedBytes* content = find_cached_content(cached, id);
               content != nullptr && !verifies_cached) {
      objects.push_back({id, *content});
    } else if (const ContentState state = copy_content(record); state != ContentState::kValid) {
      discard_object(id, state);
    } else {
      // Snapshots share their copies.
      const bool is_cached = content != nullptr && content->view() == record.content.view();
      objects.push_back({id, is_cached ? *content : record.content});
      record.content = {};
    }
  }
  return objects;
}

std::optional<EpochIndex> LocalStore::copy_index(Epoch epoch) {
  return visit_epoch(epoch, [](StoredEpoch& stored) {
    EpochIndex index = stored.copy_index();
    return stored.has_unreadable_data() ? std::nullopt : std::optional(std::move(index));
  });
}

EpochSnapshotPointer LocalStore::make_snapshot(const EpochSelection& selection) {
  const int64_t now_us = get_elapsed_us();
  const uint64_t loss_count = loss_count_;
  const SnapshotCache::Entry cached = snapshots_.find_entry(selection.epoch);
  // After a loss, an equal digest may belong to a snapshot that maps the corrupt record of a batch.
  const bool is_recent = cached.snapshot && cached.loss_count == loss_count &&
                         now_us - cached.verification_us < kVerificationIntervalUs;
  if (is_recent && cached.snapshot->digest == selection.compute_total_digest())
    return cached.snapshot;
  auto snapshot = std::make_shared<EpochSnapshot>(
      EpochSnapshot{.epoch = selection.epoch, .objects = read_objects(selection, {}, !is_recent)});
  for (const StoredObject& object : snapshot->objects)
    snapshot->digest += hash_object_id(object.id);
  if (!snapshot->objects.empty()) {
    snapshots_.add_entry({snapshot, is_recent ? cached.verification_us : now_us, loss_count,
                          snapshot->count_copied_bytes()});
  }
  return snapshot;
}

std::set<Epoch> LocalStore::take_epochs_with_loss() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(epochs_with_loss_, {});
}

// Needs the lock.
void LocalStore::set_unreadable(Epoch epoch, bool is_unreadable) {
  const EpochIntervals interval{{epoch, epoch + 1}};
  unreadable_epochs_ = is_unreadable ? unite_ranges(unreadable_epochs_, interval)
                                     : subtract_ranges(unreadable_epochs_, interval);
  if (epochs_.contains(epoch)) unindexed_epochs_.insert(epoch);
}

EpochIntervals LocalStore::list_unreadable_epochs() const {
  const std::scoped_lock lock(mutex_);
  return unreadable_epochs_;
}

EpochIntervals LocalStore::list_unscanned_epochs() const {
  const std::scoped_lock lock(mutex_);
  EpochIntervals epochs;
  for (const auto& [begin, end] : unreadable_epochs_) {
    for (Epoch epoch = begin; epoch < end; ++epoch) {
      if (epochs_.at(epoch).has_unscanned_data()) epochs.push_back({epoch, epoch + 1});
    }
  }
  return normalize_ranges(std::move(epochs));
}

std::vector<ObjectId> LocalStore::list_known_ids(Epoch epoch) {
  load_index(epoch);
  return visit_epoch(epoch, [](StoredEpoch& stored) {
    const std::vector<ObjectId> readable_ids = stored.list_ids(std::nullopt);
    std::vector<ObjectId> ids;
    std::ranges::set_union(readable_ids, stored.get_unreadable_ids(), std::back_inserter(ids));
    return ids;
  });
}

bool LocalStore::is_repair_suspended(Epoch epoch) const {
  const std::scoped_lock lock(mutex_);
  return suspended_repair_epochs_.contains(epoch);
}

std::string LocalStore::find_read_error(Epoch first, Epoch last) const {
  const std::scoped_lock lock(mutex_);
  const EpochIntervals epochs = intersect_ranges(unreadable_epochs_, {{first, last + 1}});
  return epochs.empty() ? "" : epochs_.at(epochs.front().begin).get_read_error();
}

void LocalStore::forget_unreadable_data(Epoch first, Epoch end, uint64_t loss_count) {
  const std::scoped_lock lock(mutex_);
  if (loss_count != loss_count_) return;
  for (auto entry = epochs_.lower_bound(first); entry != epochs_.end() && entry->first < end;
       ++entry) {
    if (!entry->second.has_unreadable_data()) continue;
    entry->second.forget_unreadable_data();
    set_unreadable(entry->first, false);
  }
}

void LocalStore::retry_unreadable_epochs() {
  {
    const std::scoped_lock lock(mutex_);
    suspended_repair_epochs_.clear();
  }
  // A call continues after the last epoch of the previous one, so that every epoch gets its turn.
  const int64_t deadline_us = get_elapsed_us() + kMaxRetryDurationUs;
  for (const auto& [begin, end] : list_unreadable_epochs()) {
    for (next_retried_epoch_ = std::max(next_retried_epoch_, begin); next_retried_epoch_ < end;) {
      if (get_elapsed_us() > deadline_us) return;
      reopen_epoch(next_retried_epoch_++);
    }
  }
  next_retried_epoch_ = 0;
}

// Waits for the disk without the lock.
void LocalStore::reopen_epoch(Epoch epoch) {
  const std::vector<ObjectId> readable_ids = read_inventory(epoch).second;
  StoredEpoch reopened(disk_, epoch);
  for (const ObjectId& id : reopened.list_ids(std::nullopt)) {
    if (std::ranges::binary_search(readable_ids, id)) continue;
    const std::optional<ObjectRecord> record = reopened.map_object(id);
    if (!record) continue;
    const ContentState state = check_content(record->content.view(), record->info.checksum);
    if (state != ContentState::kValid) reopened.discard_object(id, state);
  }
  const bool is_readable = visit_epoch(epoch, [&](StoredEpoch& stored) {
    stored.replace_objects(std::move(reopened));
    return !stored.has_unreadable_data();
  });
  mark_size_changed(epoch);
  if (is_readable) options_.handle_arrival(epoch);
}

// The oldest retained epoch is not served, because merge needs an epoch's predecessor.
Epoch LocalStore::get_first_served_epoch() const {
  const Epoch first = get_first_shard_epoch();
  return first > kFirstTimedEpoch ? first + 1 : kFirstTimedEpoch;
}

std::vector<EpochDigest> LocalStore::list_served_epochs(Epoch first, Epoch last) {
  const Epoch first_listed = get_first_served_epoch();
  std::vector<EpochDigest> digests;
  for (const EpochSelection& selection : select_epochs(first, last)) {
    if (is_expired(selection.epoch, first_listed) || is_deleted(selection.epoch)) continue;
    digests.push_back({selection.epoch, selection.digest});
  }
  return digests;
}

void LocalStore::mark_size_changed(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  resized_epochs_.insert(epoch);
}

void LocalStore::write_objects(std::vector<ObjectRecord> records) {
  std::map<Epoch, std::vector<ObjectRecord>> records_by_epoch;
  for (ObjectRecord& record : records) {
    const Epoch epoch = record.info.id.epoch;
    if (!is_deleted(epoch)) records_by_epoch[epoch].push_back(std::move(record));
  }
  for (const auto& [epoch, epoch_records] : records_by_epoch) write_epoch(epoch, epoch_records);
}

void LocalStore::write_epoch(Epoch epoch, std::span<const ObjectRecord> records) {
  size_t byte_count = 0;
  for (const ObjectRecord& record : records) byte_count += record.info.size;
  const size_t part_count =
      std::clamp<size_t>(byte_count / kMinWriteBytesPerThread, 1,
                         std::min(options_.write_thread_count, records.size()));
  auto& slots = open_segments_[epoch];
  slots.resize(options_.write_thread_count);
  run_tasks(part_count, {part_count}, [&](size_t index, size_t /*thread_index*/) {
    const size_t begin = index * records.size() / part_count;
    const size_t end = (index + 1) * records.size() / part_count;
    append_to_segment(epoch, records.subspan(begin, end - begin), slots[index]);
  });
}

// Skips files that a failed listing has hidden, because a failed write removes its new segment.
uint32_t LocalStore::allocate_segment(Epoch epoch) {
  while (true) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_new] = epochs_.try_emplace(epoch, disk_, epoch);
    if (is_new && entry->second.has_unreadable_data()) {
      throw Error("{}", epochs_.extract(entry).mapped().get_read_error());
    }
    const uint32_t segment = entry->second.allocate_segment();
    lock.unlock();
    if (disk_.get_used_bytes(get_segment_path(epoch, segment)) == 0) return segment;
  }
}

void LocalStore::append_to_segment(Epoch epoch, std::span<const ObjectRecord> records,
                                   std::optional<OpenSegment>& slot) {
  // The segment is reopened only after success: a failed write may have left a torn record.
  const std::optional<OpenSegment> open_segment = std::exchange(slot, std::nullopt);
  OpenSegment segment = open_segment ? *open_segment : OpenSegment{allocate_segment(epoch)};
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
  if (!is_repair_readable(epoch, path, open_segment ? open_segment->size : 0)) {
    if (!open_segment) disk_.remove_path(path);
    return;
  }
  slot = segment;
  visit_epoch(epoch, [&](StoredEpoch& stored) {
    unindexed_epochs_.insert(epoch);
    stored.add_objects(segment.number, segment.size, locations);
    const int64_t elapsed_us = get_elapsed_us();
    for (const ObjectRecord& record : records) {
      stored.raise_write_time(elapsed_us - record.min_age_us);
      saved_expiry_ = std::max(saved_expiry_.load(), decode_expiry_id(record.info.id));
    }
    return resized_epochs_.insert(epoch).second;
  });
  options_.handle_arrival(epoch);
}

// While every read fails, each copy would be lost at once. That would fill the disk, and each loss
// raises the incarnation, which restarts the peers' sessions.
bool LocalStore::is_repair_readable(Epoch epoch, const std::string& path, uint64_t offset) {
  if (find_read_error(epoch, epoch).empty()) return true;
  bool is_readable = true;
  try {
    is_readable = is_memory_readable(disk_.map_file(path).substr(offset).view());
  } catch (const Error&) {
    is_readable = false;
  }
  const std::scoped_lock lock(mutex_);
  if (!is_readable) suspended_repair_epochs_.insert(epoch);
  return is_readable;
}

void LocalStore::write_index_files() {
  for (int write_count = 0; write_count < kMaxIndexWriteCount; ++write_count) {
    const std::optional<Epoch> epoch = take_unindexed_epoch();
    if (!epoch) return;
    // The former index file keeps the unreadable objects known to the next process.
    const std::optional<EpochIndex> index = copy_index(*epoch);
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
  for (const Epoch epoch : resized_epochs) measure_epoch(epoch);
}

// After an error the last known size stays, and the next measure_epochs tries again.
void LocalStore::measure_epoch(Epoch epoch) {
  try {
    set_epoch_usage(epoch, disk_.measure_usage(get_epoch_directory(epoch)));
  } catch (const Error&) {
    epoch_bytes_.try_emplace(epoch);
    previously_resized_epochs_.insert(epoch);
  }
}

void LocalStore::set_epoch_usage(Epoch epoch, const DiskUsage& usage) {
  const DiskUsage former = std::exchange(epoch_bytes_[epoch], usage);
  used_bytes_ += usage.used_bytes - former.used_bytes;
  overhead_bytes_ += usage.overhead_bytes - former.overhead_bytes;
}

std::vector<EpochUsage> LocalStore::measure_epochs() {
  measure_resized_epochs();
  const int64_t elapsed_us = get_elapsed_us();
  const std::scoped_lock lock(mutex_);
  std::vector<EpochUsage> usages;
  for (const auto& [epoch, stored] : epochs_) {
    const std::optional<int64_t> time_us = stored.get_write_time_us();
    if (epoch < first_retained_epoch_ || !time_us) continue;
    usages.push_back({epoch, epoch_bytes_[epoch].used_bytes, elapsed_us - *time_us,
                      stored.count_segment_bytes()});
  }
  for (const RunName& name : runs_.list_runs(first_retained_epoch_)) {
    const auto end = std::ranges::upper_bound(usages, name.last, {}, &EpochUsage::epoch);
    if (end != usages.begin()) std::prev(end)->run_bytes += name.page_count * kRunPageSize;
  }
  return usages;
}

uint64_t LocalStore::count_partition_bytes(Epoch first, Epoch last) const {
  uint64_t byte_count = 0;
  for (auto entry = epoch_bytes_.lower_bound(first);
       entry != epoch_bytes_.end() && entry->first <= last; ++entry) {
    byte_count += entry->second.used_bytes;
  }
  return byte_count;
}

uint64_t LocalStore::count_unremoved_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [epoch, usage] : epoch_bytes_) {
    if (is_deleted(epoch)) byte_count += usage.used_bytes;
  }
  for (const RunName& name : list_expired_runs(first_retained_epoch_))
    byte_count += name.page_count * kRunPageSize;
  return byte_count;
}

// A replica that forgot the expiry would take a deleted epoch for an empty one. So it is saved
// first, unless the disk is too full for that.
std::vector<Epoch> LocalStore::remove_expired_epochs(Epoch open_epoch) {
  const Epoch first = first_retained_epoch_;
  bool is_saved = true;
  try {
    save_expiry(open_epoch, first);
  } catch (const Error&) {
    is_saved = false;
  }
  std::vector<Epoch> removed_epochs;
  for (auto entry = epoch_bytes_.lower_bound(kFirstTimedEpoch);
       entry != epoch_bytes_.end() && entry->first < first;) {
    const Epoch epoch = (entry++)->first;
    if (remove_epoch(epoch)) removed_epochs.push_back(epoch);
  }
  remove_expired_runs(first);
  if (!is_saved) save_expiry(open_epoch, first);
  return removed_epochs;
}

// The marker comes first, so that no process serves the rest of an interrupted deletion.
void LocalStore::remove_expired_partitions() {
  for (const Resolution resolution : kResolutions) {
    const Epoch end = get_first_retained_partition(resolution);
    if (marked_partitions_[resolution] < end) {
      write_totals_marker(disk_, end);
      marked_partitions_[resolution] = end;
    }
    for (auto entry = epoch_bytes_.lower_bound(get_totals_partition(resolution, 0));
         entry != epoch_bytes_.end() && entry->first < end;) {
      remove_epoch((entry++)->first);
    }
  }
}

void LocalStore::save_expiry(Epoch open_epoch, Epoch first_retained_epoch) {
  if (marked_epoch_ < first_retained_epoch) {
    write_retention_marker(disk_, first_retained_epoch);
    marked_epoch_ = first_retained_epoch;
  }
  // The marker alone is one vote. It may date from a wrong time that the peers have since reset.
  const Epoch agreed_epoch = agreed_expiry_;
  if (saved_expiry_ < agreed_epoch) write_objects({make_expiry_object(open_epoch, agreed_epoch)});
}

bool LocalStore::remove_epoch(Epoch epoch) {
  CHECK_INVARIANT(epoch >= kFirstTotalsPartition, "retention deletes the permanent partition {}",
                  epoch);
  {
    const std::scoped_lock lock(mutex_);
    epochs_.erase(epoch);
    set_unreadable(epoch, false);
    std::erase(loaded_epochs_, epoch);
    resized_epochs_.erase(epoch);
  }
  snapshots_.remove_epoch(epoch);
  previously_resized_epochs_.erase(epoch);
  open_segments_.erase(epoch);
  try {
    disk_.remove_path(get_epoch_directory(epoch));
  } catch (const Error& error) {
    log_error("{}; retention continues with the other epochs", error.what());
    measure_epoch(epoch);
    return false;
  }
  set_epoch_usage(epoch, {});
  epoch_bytes_.erase(epoch);
  return true;
}

std::vector<RunName> LocalStore::list_expired_runs(Epoch first_retained_epoch) const {
  std::vector<RunName> names = runs_.list_runs(0, first_retained_epoch);
  std::erase_if(names, [&](const RunName& name) { return name.last >= first_retained_epoch; });
  return names;
}

void LocalStore::remove_expired_runs(Epoch first_retained_epoch) {
  for (const RunName& name : list_expired_runs(first_retained_epoch)) {
    try {
      runs_.remove_run(name);
    } catch (const Error& error) {
      log_error("{}; retention continues with the other runs", error.what());
    }
  }
}

std::vector<ObjectId> LocalStore::list_batches_with_content(Epoch epoch) {
  load_index(epoch);
  return visit_epoch(epoch, [](StoredEpoch& stored) { return stored.list_batches(false); });
}

std::vector<EpochBatches> LocalStore::find_epochs_with_batches(Epoch first, Epoch last) const {
  const std::scoped_lock lock(mutex_);
  std::vector<EpochBatches> epochs;
  for (auto entry = epochs_.lower_bound(first); entry != epochs_.end() && entry->first <= last;
       ++entry) {
    if (entry->second.has_batch_content())
      epochs.push_back({entry->first, entry->second.has_stubs()});
  }
  return epochs;
}

void LocalStore::discard_stubs(Epoch epoch, std::span<const ObjectId> listed_ids) {
  load_index(epoch);
  visit_epoch(epoch, [&](StoredEpoch& stored) {
    stored.discard_stubs(listed_ids);
    return true;
  });
}

// The new segment is durable before any other is removed. After a crash in between, the batches
// that are left take precedence over their stubs.
bool LocalStore::replace_batches(Epoch epoch, std::span<const ObjectId> batch_ids) {
  load_index(epoch);
  const std::optional<EpochIndex> index = copy_index(epoch);
  if (!index || is_deleted(epoch)) return false;
  std::vector<ObjectRecord> records;
  for (const auto& [id, entry] : index->entries) {
    std::optional<ObjectRecord> record =
        std::ranges::binary_search(batch_ids, id) ? make_stub(id) : read_verified_object(id);
    if (!record) return false;
    records.push_back(*std::move(record));
  }
  const uint32_t segment = allocate_segment(epoch);
  const std::string path = get_segment_path(epoch, segment);
  uint64_t size = 0;
  std::vector<ObjectLocation> locations;
  try {
    locations = append_records(disk_, path, records, size);
    disk_.sync_file(path);
  } catch (const Error&) {
    disk_.remove_path(path);
    throw;
  }
  open_segments_.erase(epoch);
  visit_epoch(epoch, [&](StoredEpoch& stored) {
    stored.replace_segments(segment, size, locations);
    unindexed_epochs_.insert(epoch);
    return resized_epochs_.insert(epoch).second;
  });
  snapshots_.remove_epoch(epoch);
  for (const auto& [former_segment, former_size] : index->segment_sizes) {
    disk_.remove_path(get_segment_path(epoch, former_segment));
  }
  if (const std::optional<EpochIndex> new_index = copy_index(epoch)) {
    write_index_file(disk_, epoch, *new_index);
    disk_.sync_file(get_index_path(epoch));  // Without it, the epoch would count as just written.
  }
  return true;
}

std::optional<StoredEpoch::Index> LocalStore::limit_loaded_indexes(Epoch used_epoch) {
  if (!loaded_epochs_.empty() && loaded_epochs_.front() == used_epoch) return std::nullopt;
  std::erase(loaded_epochs_, used_epoch);
  loaded_epochs_.push_front(used_epoch);
  if (loaded_epochs_.size() <= kMaxLoadedIndexCount) return std::nullopt;
  const Epoch oldest_epoch = loaded_epochs_.back();
  loaded_epochs_.pop_back();
  return epochs_.at(oldest_epoch).unload_index();
}

}  // namespace flowstitch::collector

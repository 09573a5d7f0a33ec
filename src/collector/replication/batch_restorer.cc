#include "collector/replication/batch_restorer.h"

#include <algorithm>

#include "collector/replication/run_contents.h"
#include "collector/replication/sorted_ids.h"
#include "common/base/background_pause.h"

namespace flowstitch::collector {
namespace {

// A late record changes the merges of its epoch and the next, which read three epochs.
constexpr Epoch kMinScannedEpochCount = 3;
// A merge reads two epochs, whatever their size.
constexpr size_t kMinCachedEpochCount = 2;
// Restoring an epoch of an hour costs about a tenth of a scan, so fewer would save little.
constexpr Epoch kMinSharingEpochCount = 3;
// Several readers may be at different epochs.
constexpr size_t kMaxScannedEpochCount = 16;

bool has_stubs(const EpochSnapshot& snapshot) {
  return std::ranges::any_of(snapshot.objects, [](const StoredObject& object) {
    return is_stub(object.id, object.content.size());
  });
}

void fill_stubs(std::span<const StoredObject> batches, EpochSnapshot& snapshot) {
  for (auto& [id, content] : snapshot.objects) {
    const auto batch = std::ranges::lower_bound(batches, id, {}, &StoredObject::id);
    if (content.empty() && batch != batches.end() && batch->id == id) content = batch->content;
  }
}

}  // namespace

EpochSnapshotPointer BatchRestorer::load_batches(const EpochSnapshotPointer& snapshot) {
  if (!snapshot || !has_stubs(*snapshot)) return snapshot;
  const auto loaded = std::make_shared<EpochSnapshot>(*snapshot);
  if (fill_from_cache(*loaded)) return loaded;
  const PauseScope no_pause(nullptr);
  const std::scoped_lock lock(scan_mutex_);
  if (fill_from_cache(*loaded)) return loaded;
  const Epoch epoch = snapshot->epoch;
  SavedRuns& runs = store_.get_runs();
  for (;;) {
    const std::vector<RunName> names = runs.list_runs(epoch, epoch);
    std::string error;
    std::vector<ObjectId> listed_ids;
    for (const RunName& name : names) {
      try {
        restore_from_run(name, *loaded);
        if (!has_stubs(*loaded)) return loaded;
        listed_ids = unite_ids(listed_ids, runs.list_batches(name, epoch, epoch));
      } catch (const CorruptDataError& cause) {
        error = cause.what();
        // No page has failed its checksum, so one may belong to another run.
        for (RunScan scan(name); !scan.is_finished() && runs.is_intact(name);)
          runs.verify_next_chunk(scan);
      }
    }
    if (runs.list_runs(epoch, epoch) != names) continue;  // A successor has replaced a run.
    if (store_.is_deleted(epoch)) throw UnavailableError("epoch {} has expired", epoch);
    if (error.empty()) store_.discard_stubs(epoch, listed_ids);
    throw UnavailableError("cannot read epoch {} until its run is repaired: {}", epoch,
                           error.empty() ? "a batch is missing" : error);
  }
}

bool BatchRestorer::should_restore_epoch(Epoch epoch) {
  const std::vector<RunName> names = store_.get_runs().list_runs(epoch, epoch);
  const std::scoped_lock lock(cache_mutex_);
  const auto is_scanned = [&](Epoch other) {
    return std::ranges::count(scanned_epochs_, other) > 0;
  };
  if (!is_scanned(epoch)) scanned_epochs_.push_front(epoch);
  scanned_epochs_.resize(std::min(scanned_epochs_.size(), kMaxScannedEpochCount));
  if (names.empty() || !is_scanned(epoch - 1) || !is_scanned(epoch - 2)) return false;
  if (std::ranges::count(cache_, epoch, &CachedEpoch::epoch) > 0) return true;
  if (std::min(count_cacheable_epochs(names[0]), names[0].last + 1 - epoch) < kMinSharingEpochCount)
    return false;
  next_epoch_ = epoch;
  return true;
}

bool BatchRestorer::fill_from_cache(EpochSnapshot& snapshot) {
  const std::scoped_lock lock(cache_mutex_);
  const auto cached = std::ranges::find(cache_, snapshot.epoch, &CachedEpoch::epoch);
  if (cached == cache_.end()) return false;
  cache_.splice(cache_.begin(), cache_, cached);
  fill_stubs(cached->batches, snapshot);
  return !has_stubs(snapshot);
}

void BatchRestorer::restore_from_run(const RunName& name, EpochSnapshot& snapshot) {
  const Epoch last = choose_last_epoch(name, snapshot.epoch);
  const std::vector<StoredObject> batches =
      restore_run_batches(store_.get_runs().open_file(name, options_.repair_timeout_us),
                          snapshot.epoch, last, options_.threads);
  next_epoch_ = last + 1;
  fill_stubs(batches, snapshot);
  add_to_cache(batches);
}

Epoch BatchRestorer::count_cacheable_epochs(const RunName& name) const {
  const uint64_t epoch_bytes = name.page_count * kRunPageSize / (name.last - name.first + 1) + 1;
  return std::max<Epoch>(options_.max_cached_bytes / epoch_bytes, 2) - 1;
}

// A reader that continues after the last scan gets as many epochs as the cache holds.
Epoch BatchRestorer::choose_last_epoch(const RunName& name, Epoch epoch) const {
  const Epoch max_count = count_cacheable_epochs(name);
  const Epoch count = epoch == next_epoch_ ? max_count : std::min(max_count, kMinScannedEpochCount);
  return std::min(name.last, epoch + count - 1);
}

void BatchRestorer::add_to_cache(std::span<const StoredObject> batches) {
  std::list<CachedEpoch> epochs;
  for (const StoredObject& batch : batches) {
    if (epochs.empty() || epochs.back().epoch != batch.id.epoch) epochs.push_back({batch.id.epoch});
    epochs.back().batches.push_back(batch);
    epochs.back().byte_count += batch.content.size();
  }
  const std::scoped_lock lock(cache_mutex_);
  for (const CachedEpoch& added : epochs) {
    std::erase_if(cache_, [&](const CachedEpoch& cached) { return cached.epoch == added.epoch; });
  }
  cache_.splice(cache_.begin(), epochs);
  uint64_t byte_count = 0;
  size_t epoch_count = 0;
  std::erase_if(cache_, [&](const CachedEpoch& cached) {
    byte_count += cached.byte_count;
    return ++epoch_count > kMinCachedEpochCount && byte_count > options_.max_cached_bytes;
  });
}

}  // namespace flowstitch::collector

#include "collector/merge/merge_service.h"

#include "collector/history/route_proof.h"
#include "collector/merge/batch_copier.h"
#include "collector/merge/saved_merges.h"
#include "common/base/cancellation.h"
#include "common/base/heap.h"
#include "common/base/log.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxMergeThreadCount = 8;
constexpr int kMergeNiceIncrement = 8;
constexpr size_t kEpochsPerRead = 64;
constexpr const char* kOverlayFileName = "merge.overlay";
constexpr size_t kAwaitedPerMissingManifest = 8;
// Each thread frees its buffers into another arena, so free memory would grow without a limit. It
// may reach this or the size of two epochs, because the next close would fault it in again.
constexpr size_t kMinRetainedHeapBytes = size_t{768} << 20;
// The page faults of a smaller merge take a few milliseconds, which is not worth keeping every
// query's freed buffers for. See journal/soak.md.
constexpr size_t kMinLargeEpochBytes = size_t{4} << 20;
constexpr int kSmallEpochPaddingBytes = 1 << 20;

// Returns how much free memory the heap may keep after the merge of `input`.
size_t adapt_heap_to_epoch(const MergeInput& input, uint64_t memory_limit_bytes) {
  const size_t batch_bytes = count_batch_bytes(input);
  // Near the limit, trim_heap must be able to return the buffers.
  if (batch_bytes < 2 * kMinLargeEpochBytes || batch_bytes > memory_limit_bytes / 8) {
    limit_arena_padding(kSmallEpochPaddingBytes);
    return 0;
  }
  retain_freed_memory();
  return std::max(kMinRetainedHeapBytes, batch_bytes);
}

}  // namespace

MergeOptions get_default_merge_options() {
  return {.threads = {get_usable_core_count(kMaxMergeThreadCount), kMergeNiceIncrement},
          .memory_limit_bytes = read_hard_memory_limit_bytes()};
}

MergeService::MergeService(const Timing& timing, ObjectStore& store,
                           HistoryBuilder& history_builder, const MergeOptions& options)
    : timing_(timing), store_(store), history_builder_(history_builder), options_(options) {}

std::vector<MergeInput> MergeService::read_inputs(Epoch first, Epoch last) {
  first = std::max(first, kFirstTimedEpoch);
  if (first > last) return {};
  const std::vector<EpochSnapshotPointer> snapshots = store_.read_retained(first - 1, last);
  // After the read, so that it reflects a deletion during the read.
  first = std::max(first, store_.get_first_served_epoch());
  std::vector<MergeInput> inputs;
  EpochSnapshotPointer previous;
  for (const EpochSnapshotPointer& snapshot : snapshots) {
    if (previous && previous->epoch + 1 != snapshot->epoch) previous.reset();
    if (snapshot->epoch >= first) inputs.push_back({snapshot, previous});
    previous = snapshot;
  }
  return inputs;
}

std::vector<MergedEpochPointer> MergeService::read_epochs(Epoch first, Epoch last,
                                                          const std::stop_token& cancellation) {
  std::vector<MergedEpochPointer> epochs;
  for (const MergeInput& input : read_inputs(first, last)) {
    check_not_cancelled(cancellation);
    epochs.push_back(find_or_merge_epoch(input));
  }
  return epochs;
}

std::vector<EpochStatus> MergeService::read_statuses(Epoch first, Epoch last,
                                                     bool needs_flow_counts) {
  std::vector<EpochStatus> statuses;
  const std::vector<MergeInput> inputs = read_inputs(first, last);
  const SavedMerges saved_merges(store_, timing_, first, last);
  for (const MergeInput& input : inputs) {
    if (const RunEpoch* saved = saved_merges.find_merge(input.get_identity())) {
      statuses.push_back(
          {input.get_epoch(), saved->revision, saved->record_count, saved->flow_count});
      continue;
    }
    if (const MergedEpochPointer merged =
            needs_flow_counts ? find_or_merge_epoch(input) : find_merged_epoch(input)) {
      statuses.push_back(merged->get_status());
      continue;
    }
    try {
      statuses.push_back({input.get_epoch(), input.compute_revision(timing_)});
      const EpochSnapshotPointer loaded = store_.load_batches(input.snapshot);
      for (const StoredObject& batch : get_objects(loaded, ObjectKind::kBatch)) {
        statuses.back().record_count += open_stored_batch(batch).get_record_count();
      }
    } catch (const CorruptDataError& error) {
      throw_corruption(input, error);
    }
  }
  return statuses;
}

std::vector<std::pair<Epoch, Epoch>> MergeService::split_period(Epoch first, Epoch last) {
  if (first > last) return {};
  const std::vector<EpochDigest> digests = store_.list_local_epochs(first, last);
  std::vector<std::pair<Epoch, Epoch>> parts = {{first, last}};
  for (size_t index = kEpochsPerRead; index < digests.size(); index += kEpochsPerRead) {
    parts.back().second = digests[index].epoch - 1;
    parts.emplace_back(digests[index].epoch, last);
  }
  return parts;
}

MergeInput MergeService::read_local_input(Epoch epoch) {
  return {store_.read_local(epoch), store_.read_local(epoch - 1)};
}

// The last routers leave the cores idle for about as long as a merge takes. So one starts whenever
// most of the awaited manifests have arrived, and the final merge has little left to do.
void MergeService::decode_arrivals(const MergeInput& input) {
  const size_t expected_count = get_objects(input.previous_snapshot, ObjectKind::kManifest).size();
  const size_t missing_count =
      expected_count - std::min(input.get_manifests().size(), expected_count);
  const std::lock_guard lock(merge_mutex_);
  if (std::exchange(arriving_epoch_, input.get_epoch()) != input.get_epoch())
    awaited_manifest_count_ = expected_count;
  if (!fits_memory(input)) return;
  run_merger(input, [&](EpochMerger& merger) {
    merger.decode_objects(input);
    if (missing_count == 0 ||
        missing_count > awaited_manifest_count_ / kAwaitedPerMissingManifest || input.is_legacy()) {
      return;
    }
    awaited_manifest_count_ = missing_count;
    merger.merge_objects(input, {});
  });
}

bool MergeService::has_named_batches(const MergeInput& input) {
  const std::lock_guard lock(merge_mutex_);
  const auto merger = mergers_.find(input.get_epoch());
  return merger != mergers_.end() && merger->second.has_named_batches(input);
}

void MergeService::prepare_epoch(const MergeInput& input) {
  const MergedEpochPointer merged = find_or_merge_epoch(input);
  if (merged->get_overlay().data() != get_unsaved_overlay(input.get_epoch()).data()) return;
  save_overlay(input.get_epoch(), merged->get_overlay());
  trim_heap(adapt_heap_to_epoch(input, options_.memory_limit_bytes));
}

MergedEpochPointer MergeService::open_overlay(const MergeInput& input, const SharedBytes& overlay) {
  try {
    auto merged = std::make_shared<const MergedEpoch>(
        input, overlay,
        [this, input] {
          store_.remove_cache_file(input.get_epoch(), kOverlayFileName);
          report_corrupt_batches(input);
          const std::lock_guard lock(merge_mutex_);
          remove_merger(input.get_epoch());
        },
        [this, snapshot = input.snapshot] { return store_.load_batches(snapshot); });
    return merged->get_revision() == input.compute_revision(timing_) ? merged : nullptr;
  } catch (const CorruptDataError& error) {
    log_warning("ignoring the overlay of epoch {}: {}", input.get_epoch(), error.what());
    return nullptr;
  }
}

MergedEpochPointer MergeService::find_merged_epoch(const MergeInput& input) {
  const auto try_open = [&](const SharedBytes& overlay) {
    return overlay.empty() ? nullptr : open_overlay(input, overlay);
  };
  const MergedEpochPointer unsaved = try_open(get_unsaved_overlay(input.get_epoch()));
  return unsaved ? unsaved : try_open(store_.read_cache_file(input.get_epoch(), kOverlayFileName));
}

MergedEpochPointer MergeService::find_or_merge_epoch(const MergeInput& stored_input) {
  if (MergedEpochPointer merged = find_merged_epoch(stored_input)) return merged;
  // Outside the lock, which the newest epoch needs. The predecessor's scan also restores this
  // epoch.
  MergeInput input = stored_input;
  input.previous_snapshot = store_.load_batches(input.previous_snapshot);
  input.snapshot = store_.load_batches(input.snapshot);
  std::unique_lock lock(merge_mutex_);
  if (MergedEpochPointer merged = find_merged_epoch(input)) return merged;

  const Epoch epoch = input.get_epoch();
  const size_t max_free_heap_bytes = adapt_heap_to_epoch(input, options_.memory_limit_bytes);
  SharedBytes overlay;
  run_merger(input, [&](EpochMerger& merger) {
    PathPredicate may_share_path;
    if (input.is_legacy()) {
      const EpochSnapshot& snapshot = *input.snapshot;
      may_share_path =
          std::bind_front(&RouteProof::may_share_path,
                          RouteProof(timing_, snapshot, history_builder_.build_history(snapshot)));
    }
    overlay = SharedBytes(merger.merge_objects(input, may_share_path));
  });
  {
    const std::lock_guard unsaved_lock(unsaved_mutex_);
    unsaved_epoch_ = epoch;
    unsaved_overlay_ = overlay;
  }
  handle_merge_(epoch);
  limit_mergers();
  if (epoch != arriving_epoch_) {
    save_overlay(epoch, overlay);
    trim_heap(max_free_heap_bytes);
  }
  lock.unlock();
  // The mapped file is preferred, because a caller may hold many epochs at once.
  MergedEpochPointer merged = find_merged_epoch(input);
  if (!merged) merged = open_overlay(input, overlay);
  if (!merged) throw_corruption(input, Error("one became unreadable during the merge"));
  return merged;
}

// The keys of a batch take about half of its size.
bool MergeService::fits_memory(const MergeInput& input) const {
  return count_batch_bytes(input) <= options_.memory_limit_bytes / 4;
}

EpochMerger& MergeService::get_merger(Epoch epoch) {
  const auto [entry, is_new] = mergers_.try_emplace(epoch, epoch, timing_, options_);
  if (!is_new) return entry->second;
  for (const auto& [other_epoch, other] : mergers_) {
    if (other_epoch != epoch) entry->second.share_keys(other);
  }
  // After the arriving epoch, its predecessor is the most likely one to gain objects.
  const Epoch kept_epoch = epoch == arriving_epoch_ ? epoch - 1 : arriving_epoch_;
  std::erase_if(mergers_, [&](const auto& other) {
    return other.first != epoch && other.first != kept_epoch;
  });
  return entry->second;
}

void MergeService::run_merger(const MergeInput& input,
                              const std::function<void(EpochMerger&)>& run) {
  const Epoch epoch = input.get_epoch();
  try {
    run(get_merger(epoch));
  } catch (const CorruptDataError& error) {
    throw_corruption(input, error);
  } catch (const UnavailableError& error) {
    log_error("{}", error.what());
    mergers_.clear();
    trim_heap(0);  // The freed buffers would otherwise count against the next merge.
    throw;
  }
  if (!fits_memory(input)) mergers_.erase(epoch);
}

void MergeService::limit_mergers() {
  size_t byte_count = 0;
  for (const auto& [other_epoch, merger] : mergers_) byte_count += merger.count_memory_bytes();
  if (byte_count > options_.memory_limit_bytes / 8)
    std::erase_if(mergers_, [&](const auto& other) { return other.first != arriving_epoch_; });
}

void MergeService::remove_merger(Epoch epoch) {
  mergers_.erase(epoch);
  const std::lock_guard lock(unsaved_mutex_);
  if (unsaved_epoch_ == epoch) unsaved_overlay_ = {};
}

SharedBytes MergeService::get_unsaved_overlay(Epoch epoch) {
  const std::lock_guard lock(unsaved_mutex_);
  return unsaved_epoch_ == epoch ? unsaved_overlay_ : SharedBytes();
}

void MergeService::save_overlay(Epoch epoch, const SharedBytes& overlay) {
  if (!store_.write_cache_file(epoch, kOverlayFileName, overlay.view())) return;
  const std::lock_guard lock(unsaved_mutex_);
  if (unsaved_overlay_.data() == overlay.data()) unsaved_overlay_ = {};
}

void MergeService::report_corrupt_batches(const MergeInput& input) {
  for (const auto batches : {input.get_batches(), input.get_previous_batches()}) {
    for (const StoredObject& batch : batches) {
      try {
        if (!batch.content.empty()) BatchCopier().copy_batch(batch);
      } catch (const CorruptDataError& error) {
        log_error("batch {} of router {} in epoch {} is corrupt: {}", batch.id.sequence,
                  batch.id.source, batch.id.epoch, error.what());
        store_.report_corruption(batch.id);
      }
    }
  }
}

void MergeService::throw_corruption(const MergeInput& input, const std::exception& cause) {
  report_corrupt_batches(input);
  throw UnavailableError("cannot merge epoch {} until a batch is repaired: {}", input.get_epoch(),
                         cause.what());
}

}  // namespace flowstitch::collector

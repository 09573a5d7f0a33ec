#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "collector/history/history_builder.h"
#include "collector/merge/epoch_merger.h"
#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

// Up to 8 threads, at a priority below ingest and above queries.
MergeOptions get_default_merge_options();

// Gives the merged epochs of one shard, and keeps their overlays in the store's cache directories.
// Thread-safe; it must outlive its results. Calls block, and only one merge runs at a time.
class MergeService {
 public:
  MergeService(const Timing& timing, ObjectStore& store, HistoryBuilder& history_builder,
               const MergeOptions& options = get_default_merge_options());

  // The non-empty epochs in [first, last], ascending, each with every object that was saved before
  // the call. Merges those that have no current overlay. Throws UnavailableError, also between two
  // epochs after a cancellation.
  std::vector<MergedEpochPointer> read_epochs(Epoch first, Epoch last,
                                              const std::stop_token& cancellation = {});

  // Describes the epochs of read_epochs. It merges only if `needs_flow_counts`.
  std::vector<EpochStatus> read_statuses(Epoch first, Epoch last, bool needs_flow_counts = false);

  // Results keep their files mapped, so a long period should be read in these consecutive parts,
  // each a first and a last epoch.
  std::vector<std::pair<Epoch, Epoch>> split_period(Epoch first, Epoch last);

  // This replica's own objects, for the next three functions.
  MergeInput read_local_input(Epoch epoch);
  // Decodes the new objects of the epoch that has ended last, and keeps the result for its merges
  // and those of the next epoch. From now on, only prepare_epoch saves this epoch's overlay, so
  // that no request waits for the disk.
  void decode_arrivals(const MergeInput& input);
  // True only if `input` is decoded, and has each batch that one of its manifests names.
  bool has_named_batches(const MergeInput& input);
  // Merges `input` and saves the overlay, so that a later read_epochs finds it.
  void prepare_epoch(const MergeInput& input);

  // `handler` is called after each merge, on its thread. Set it before any other call.
  void set_merge_handler(std::function<void(Epoch)> handler) { handle_merge_ = std::move(handler); }

  const Timing& get_timing() const { return timing_; }

 private:
  std::vector<MergeInput> read_inputs(Epoch first, Epoch last);
  // Null if `overlay` is corrupt or of another revision.
  MergedEpochPointer open_overlay(const MergeInput& input, const SharedBytes& overlay);
  MergedEpochPointer find_merged_epoch(const MergeInput& input);
  MergedEpochPointer find_or_merge_epoch(const MergeInput& stored_input);
  // The caller of these five holds merge_mutex_.
  EpochMerger& get_merger(Epoch epoch);
  void run_merger(const MergeInput& input, const std::function<void(EpochMerger&)>& run);
  bool fits_memory(const MergeInput& input) const;
  void limit_mergers();
  void remove_merger(Epoch epoch);
  SharedBytes get_unsaved_overlay(Epoch epoch);
  void save_overlay(Epoch epoch, const SharedBytes& overlay);
  void report_corrupt_batches(const MergeInput& input);
  [[noreturn]] void throw_corruption(const MergeInput& input, const std::exception& cause);

  const Timing timing_;
  ObjectStore& store_;
  HistoryBuilder& history_builder_;
  const MergeOptions options_;
  std::function<void(Epoch)> handle_merge_ = [](Epoch) {};

  std::mutex merge_mutex_;
  Epoch arriving_epoch_ = kPermanentEpoch;  // That of the last call of decode_arrivals.
  size_t awaited_manifest_count_ = 0;       // When that call last merged.
  std::map<Epoch, EpochMerger> mergers_;    // Of that epoch and of one other.

  // The last overlay, until the disk has accepted it.
  std::mutex unsaved_mutex_;
  Epoch unsaved_epoch_ = kPermanentEpoch;
  SharedBytes unsaved_overlay_;
};

}  // namespace flowstitch::collector

#pragma once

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

  // Opens an epoch without reading its manifests or its predecessor, so the result's snapshot has
  // only batches. `revision` is that of an earlier merge of `identity`. Null if the epoch has
  // changed or has no overlay of that revision. Throws UnavailableError.
  MergedEpochPointer open_revision(const EpochIdentity& identity, uint64_t revision);

  // Describes the epochs of read_epochs without merging any.
  std::vector<EpochStatus> read_statuses(Epoch first, Epoch last);

  // Results keep their files mapped, so a long period should be read in these consecutive parts,
  // each a first and a last epoch.
  std::vector<std::pair<Epoch, Epoch>> split_period(Epoch first, Epoch last);

  // Merges this replica's own objects, so that a later read_epochs finds the overlay.
  void prepare_epoch(Epoch epoch);

  // `handler` is called after each merge, on its thread. Set it before any other call.
  void set_merge_handler(std::function<void(Epoch)> handler) { handle_merge_ = std::move(handler); }

  const Timing& get_timing() const { return timing_; }

 private:
  std::vector<MergeInput> read_inputs(Epoch first, Epoch last);
  // Null if `overlay` is corrupt or of another revision. The default `revision` is that of `input`.
  MergedEpochPointer open_overlay(const MergeInput& input, const SharedBytes& overlay,
                                  std::optional<uint64_t> revision = {});
  MergedEpochPointer find_merged_epoch(const MergeInput& input,
                                       std::optional<uint64_t> revision = {});
  MergedEpochPointer find_or_merge_epoch(const MergeInput& input);
  void save_overlay(Epoch epoch, const SharedBytes& overlay);
  void report_corrupt_batches(const MergeInput& input);
  [[noreturn]] void throw_corruption(const MergeInput& input, const std::exception& cause);

  const Timing timing_;
  ObjectStore& store_;
  HistoryBuilder& history_builder_;
  const MergeOptions options_;
  std::function<void(Epoch)> handle_merge_ = [](Epoch) {};
  std::mutex merge_mutex_;

  // The newest overlay, while it is being written or if the disk refused it.
  std::mutex unsaved_mutex_;
  Epoch unsaved_epoch_ = kPermanentEpoch;
  SharedBytes unsaved_overlay_;
};

}  // namespace flowstitch::collector

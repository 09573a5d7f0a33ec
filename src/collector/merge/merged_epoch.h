#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "collector/merge/epoch_identity.h"
#include "collector/merge/merge_input.h"
#include "collector/merge/overlay_format.h"
#include "common/batch/numeric_key.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

class MergedBatch;

struct EpochStatus {
  Epoch epoch = 0;
  uint64_t revision = 0;
  uint64_t record_count = 0;
  std::optional<uint64_t> flow_count;  // Set once this revision has been merged on this replica.
};

// One revision of one shard's flows in an epoch. Immutable and thread-safe.
class MergedEpoch {
 public:
  // `overlay` is a result of merge_epoch. Throws CorruptDataError. When a later call finds corrupt
  // data, it runs `handle_corruption` and throws UnavailableError. `load_batches` is called for the
  // first read of a batch that a run has replaced.
  MergedEpoch(MergeInput input, SharedBytes overlay, std::function<void()> handle_corruption = {},
              std::function<EpochSnapshotPointer()> load_batches = {});

  Epoch get_epoch() const { return input_.get_epoch(); }
  EpochIdentity get_identity() const { return input_.get_identity(); }
  // See kStatedTimingBounds.
  uint64_t get_named_bounds(const Timing& configured) const {
    return input_.find_bounds(configured).named_bounds;
  }
  const EpochSnapshot& get_snapshot() const { return *input_.snapshot; }
  const SharedBytes& get_overlay() const { return overlay_; }
  // See MergeInput::compute_revision.
  uint64_t get_revision() const { return header_.revision; }
  uint64_t get_record_count() const { return header_.record_count; }
  uint64_t get_flow_count() const { return header_.flow_count; }
  // Of all flows. Overlays of releases up to 0.6.0 lack it.
  std::optional<uint64_t> get_byte_count() const { return byte_count_; }
  EpochStatus get_status() const {
    return {get_epoch(), get_revision(), get_record_count(), get_flow_count()};
  }
  size_t get_batch_count() const { return batches_.size(); }
  // With their content. Throws UnavailableError.
  std::span<const StoredObject> read_batches() const;

  // Passes every merged flow or every record to `handle_rows`.
  void scan_rows(RowKind kind, const FlowRowHandler& handle_rows) const;

  void visit_batch(size_t batch_index, RowKind kind,
                   const std::function<void(MergedBatch& batch)>& visit) const;

 private:
  void run_with_corruption_handler(const std::function<void()>& read_data) const;

  MergeInput input_;
  std::span<const StoredObject> batches_;
  SharedBytes overlay_;
  SectionReader sections_;
  OverlayHeader header_;
  std::optional<uint64_t> byte_count_;
  std::function<void()> handle_corruption_;
  std::function<EpochSnapshotPointer()> load_batches_;  // Null if no batch is replaced.
  std::unique_ptr<std::mutex> load_mutex_ = std::make_unique<std::mutex>();
  mutable EpochSnapshotPointer loaded_snapshot_;
};

using MergedEpochPointer = std::shared_ptr<const MergedEpoch>;

}  // namespace flowstitch::collector

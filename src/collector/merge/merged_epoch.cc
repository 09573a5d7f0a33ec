#include "collector/merge/merged_epoch.h"

#include "collector/merge/merged_batch.h"

namespace flowstitch::collector {

MergedEpoch::MergedEpoch(MergeInput input, SharedBytes overlay,
                         std::function<void()> handle_corruption,
                         std::function<EpochSnapshotPointer()> load_batches)
    : input_(std::move(input)),
      batches_(input_.get_batches()),
      overlay_(std::move(overlay)),
      sections_(overlay_.view(), kOverlayFormat),
      handle_corruption_(std::move(handle_corruption)),
      load_batches_(has_replaced_batch(batches_) ? std::move(load_batches) : nullptr) {
  const std::string header = sections_.copy_section(kOverlayHeaderSection);
  ByteCursor cursor(header);
  header_ = cursor.read_value<OverlayHeader>();
  if (cursor.get_remaining_size() > 0) byte_count_ = cursor.read_value<uint64_t>();
}

std::span<const StoredObject> MergedEpoch::read_batches() const {
  if (!load_batches_) return batches_;
  const std::lock_guard lock(*load_mutex_);
  if (!loaded_snapshot_) loaded_snapshot_ = load_batches_();
  return get_objects(loaded_snapshot_, ObjectKind::kBatch);
}

void MergedEpoch::run_with_corruption_handler(const std::function<void()>& read_data) const {
  try {
    read_data();
  } catch (const CorruptDataError& error) {
    if (handle_corruption_) handle_corruption_();
    throw UnavailableError("epoch {} awaits repair on this replica: {}", get_epoch(), error.what());
  }
}

void MergedEpoch::scan_rows(RowKind kind, const FlowRowHandler& handle_rows) const {
  for (size_t batch_index = 0; batch_index < batches_.size(); ++batch_index) {
    visit_batch(batch_index, kind, [&](RowChunk& chunk) {
      chunk.visit_blocks([&](RowSelection rows) { handle_rows(chunk.read_rows(rows, {})); });
    });
  }
}

void MergedEpoch::visit_batch(size_t batch_index, RowKind kind,
                              const std::function<void(MergedBatch& batch)>& visit) const {
  run_with_corruption_handler([&] {
    MergedBatch batch(open_stored_batch(read_batches()[batch_index]), sections_,
                      kFirstBatchOverlaySection + batch_index, kind);
    visit(batch);
  });
}

}  // namespace flowstitch::collector

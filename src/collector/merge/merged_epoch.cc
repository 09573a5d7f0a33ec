#include "collector/merge/merged_epoch.h"

#include "collector/merge/merged_batch.h"

namespace flowstitch::collector {

MergedEpoch::MergedEpoch(MergeInput input, SharedBytes overlay,
                         std::function<void()> handle_corruption)
    : input_(std::move(input)),
      batches_(input_.get_batches()),
      overlay_(std::move(overlay)),
      sections_(overlay_.view(), kOverlayFormat),
      handle_corruption_(std::move(handle_corruption)) {
  ByteCursor cursor(sections_.read_section(kOverlayHeaderSection));
  header_ = cursor.read_value<OverlayHeader>();
  if (cursor.get_remaining_size() > 0) byte_count_ = cursor.read_value<uint64_t>();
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
    MergedBatch batch(open_stored_batch(batches_[batch_index]), sections_,
                      kFirstBatchOverlaySection + batch_index, kind);
    visit(batch);
  });
}

}  // namespace flowstitch::collector

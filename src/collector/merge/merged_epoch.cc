#include "collector/merge/merged_epoch.h"

#include "collector/merge/merged_batch.h"

namespace flowstitch::collector {

MergedEpoch::MergedEpoch(MergeInput input, SharedBytes overlay,
                         std::function<void()> handle_corruption)
    : input_(std::move(input)),
      batches_(input_.get_batches()),
      overlay_(std::move(overlay)),
      sections_(overlay_.view(), kOverlayFormat),
      header_(
          ByteCursor(sections_.read_section(kOverlayHeaderSection)).read_value<OverlayHeader>()),
      handle_corruption_(std::move(handle_corruption)) {}

void MergedEpoch::run_with_corruption_handler(const std::function<void()>& read_data) const {
  try {
    read_data();
  } catch (const CorruptDataError& error) {
    if (handle_corruption_) handle_corruption_();
    throw UnavailableError("epoch {} awaits repair on this replica: {}", get_epoch(), error.what());
  }
}

void MergedEpoch::scan_rows(RowKind kind, const FlowRowHandler& handle_rows) const {
  std::vector<uint32_t> rows;
  for (size_t batch_index = 0; batch_index < batches_.size(); ++batch_index) {
    visit_batch(batch_index, kind, [&](MergedBatch& batch) {
      const uint32_t record_count = batch.get_reader().get_record_count();
      for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
        batch.select_rows(begin, std::min(begin + kBlockSize, record_count), rows);
        if (!rows.empty()) handle_rows(batch.read_rows(rows));
      }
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

#pragma once

#include <span>
#include <vector>

#include "collector/runs/block_decoder.h"

namespace flowstitch::collector {

// The batches of some epochs of a run, ascending by id. Functions throw CorruptDataError.
class BatchTable {
 public:
  BatchTable(const Run& run, std::span<const Epoch> epochs)
      : first_epoch_(run.get_scale().first_epoch), is_selected_(run.mark_epochs(epochs)) {
    for (const RunEpoch& epoch : run.get_epochs()) {
      const uint16_t offset = epoch.identity.epoch - first_epoch_;
      if (!is_selected_[offset]) continue;
      first_indexes_.resize(std::max<size_t>(first_indexes_.size(), offset + 1));
      for (const RunBatch& batch : run.list_batches(epoch.identity.epoch)) {
        first_indexes_[offset].resize(batch.info.router + 1, batches_.size());
        batches_.push_back(batch);
      }
    }
  }

  const std::vector<RunBatch>& get_batches() const { return batches_; }
  bool has_epoch(uint16_t epoch_offset) const { return is_selected_[epoch_offset]; }

  // The index of the batch of a row by server.
  size_t find_batch(const BlockColumns& columns, uint32_t row) const {
    const RouterId router = columns.contexts[row].router;
    const uint16_t offset = columns.epoch_offsets[row];
    if (offset < first_indexes_.size() && router < first_indexes_[offset].size()) {
      const size_t index = size_t{first_indexes_[offset][router]} + columns.batch_ordinals[row];
      if (index < batches_.size()) return index;
    }
    throw CorruptDataError("a run lists no batch {} of router {} in epoch {}",
                           columns.batch_ordinals[row], router, first_epoch_ + offset);
  }

 private:
  const Epoch first_epoch_;
  const std::vector<uint8_t> is_selected_;            // By epoch offset.
  std::vector<std::vector<uint32_t>> first_indexes_;  // By epoch offset and router.
  std::vector<RunBatch> batches_;
};

}  // namespace flowstitch::collector

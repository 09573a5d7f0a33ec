#pragma once

#include <vector>

#include "collector/rows/row_chunk.h"
#include "collector/runs/block_decoder.h"

namespace flowstitch::collector {

// Some rows of a run's block, as either merged flows or records.
class RunChunk final : public RowChunk {
 public:
  // `decoder` has the block open, and must outlive the chunk.
  RunChunk(BlockDecoder& decoder, RowKind kind) : decoder_(decoder), kind_(kind) {}

  // `rows` ascend, and must stay valid while the chunk is read. `epoch` is that of all, if known.
  void set_rows(std::span<const uint32_t> rows, std::optional<Epoch> epoch) {
    rows_ = rows;
    epoch_ = epoch;
  }

  void set_segment(const SortedSegment& segment) { segment_ = segment; }

  const SortedSegment* find_segment() const override { return segment_ ? &*segment_ : nullptr; }
  uint32_t get_row_count() const override { return decoder_.get_row_count(); }
  std::optional<uint64_t> find_constant(Field field) const override {
    return field == Field::kEpoch ? epoch_ : std::nullopt;
  }
  const AddressDictionary* find_dictionary(Endpoint /*endpoint*/) const override { return nullptr; }
  void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) override;
  void read_values(Field field, RowSelection rows, ValueBlock& values) override;
  void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) override;
  std::span<const FlowRow> read_rows(RowSelection rows,
                                     std::span<const Field> unused_fields) override;

 private:
  // Of the flows, whatever `kind_` is.
  void read_stored_values(Field field, RowSelection rows, uint64_t* output);
  void convert_to_record_values(Field field, RowSelection rows, uint64_t* values);
  void apply_merge_results(RowSelection rows);

  BlockDecoder& decoder_;
  const RowKind kind_;
  std::span<const uint32_t> rows_;
  std::optional<Epoch> epoch_;
  std::optional<SortedSegment> segment_;
  std::vector<FlowRow> flow_rows_;
};

}  // namespace flowstitch::collector

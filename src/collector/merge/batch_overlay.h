// What merge adds to one batch. See docs/formats/overlay.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/batch/batch_format.h"
#include "common/batch/column.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

// The result of merge for one record. All zero for the only record of a flow that counts in full.
struct RecordState {
  RecordStatus status = RecordStatus::kUnique;
  bool is_secondary = false;   // Another record represents the flow.
  uint32_t removed_parts = 0;  // One bit per part index.

  uint32_t pack() const {
    return static_cast<uint32_t>(status) | uint32_t{is_secondary} << 2 | removed_parts << 3;
  }
};
static_assert(kMaxPartCount <= 29, "RecordState::pack has 29 bits for removed_parts");

inline RecordState unpack_record_state(uint64_t bits) {
  return {static_cast<RecordStatus>(bits & 3), (bits & 4) != 0, static_cast<uint32_t>(bits >> 3)};
}

// The values of a merged flow that differ from those of the record that represents it.
struct FlowOverride {
  Counters counters;
  uint32_t row = 0;
  uint8_t tcp_flags = 0;
  uint64_t unproven_bytes = 0;
};

// The decoded overlay of one batch.
struct BatchChanges {
  std::vector<uint32_t> rows;    // Ascending. The others have the state 0.
  std::vector<uint64_t> states;  // RecordState::pack of each of `rows`; never 0.
  std::vector<FlowOverride> overrides;
};

// The result is empty if merge changed nothing.
std::string encode_batch_overlay(BatchChanges changes, uint32_t record_count);
// The reverse. Throws CorruptDataError.
BatchChanges decode_batch_overlay(std::string_view bytes, uint32_t record_count);

// A view of a non-empty result of encode_batch_overlay.
class BatchOverlay {
 public:
  // Throws CorruptDataError.
  BatchOverlay(std::string_view bytes, uint32_t record_count);

  // Marks the records that represent a flow.
  const RankBitmap& get_flow_rows() const { return flow_rows_; }
  // RecordState::pack of each row.
  const Column& get_states() const { return states_; }
  // Turns the records' `values` of `column` into those of the flows that they represent.
  void apply_overrides(BatchColumn column, RowSelection rows, uint64_t* values) const;
  // Of the flow that `row` represents.
  uint64_t get_unproven_bytes(uint32_t row) const {
    return override_rows_.get_bit(row) ? unproven_bytes_.get_value(override_rows_.get_rank(row))
                                       : 0;
  }
  std::vector<FlowOverride> read_overrides(uint32_t record_count) const;
  // Those with a state or an override, ascending.
  std::vector<uint32_t> list_changed_rows(uint32_t record_count) const;

  static constexpr std::array kOverriddenColumns = {BatchColumn::kTcpFlags, BatchColumn::kPackets,
                                                    BatchColumn::kBytes, BatchColumn::kFirstUs,
                                                    BatchColumn::kDurationUs};

 private:
  RankBitmap flow_rows_;
  Column states_;
  RankBitmap override_rows_;
  std::array<Column, kOverriddenColumns.size()> overrides_;
  Column unproven_bytes_;
};

}  // namespace flowstitch::collector

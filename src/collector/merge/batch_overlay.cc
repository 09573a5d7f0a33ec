#include "collector/merge/batch_overlay.h"

#include <algorithm>

namespace flowstitch::collector {

std::string encode_batch_overlay(std::span<const uint32_t> states,
                                 std::vector<FlowOverride> overrides) {
  if (overrides.empty() && std::ranges::none_of(states, std::identity())) return {};
  std::string output;
  RankBitmapBuilder flow_rows(states.size());

  for (size_t row = 0; row < states.size(); ++row) {
    flow_rows.set_bit(row, !unpack_record_state(states[row]).is_secondary);
  }
  flow_rows.append_to(output);
  append_column({states.begin(), states.end()}, ColumnEncoding::kSparse, output);

  std::ranges::sort(overrides, {}, &FlowOverride::row);
  RankBitmapBuilder override_rows(states.size());
  for (const FlowOverride& flow : overrides) override_rows.set_bit(flow.row, true);
  override_rows.append_to(output);
  const auto append_field = [&](auto get_field) {
    std::vector<uint64_t> values(overrides.size());
    std::ranges::transform(overrides, values.begin(), get_field);
    append_column(std::move(values), ColumnEncoding::kSparse, output);
  };
  // In the order of kOverriddenColumns.
  append_field([](const auto& flow) { return flow.tcp_flags; });
  append_field([](const auto& flow) { return flow.counters.packets; });
  append_field([](const auto& flow) { return flow.counters.bytes; });
  append_field([](const auto& flow) { return flow.counters.first_us; });
  append_field([](const auto& flow) { return flow.counters.last_us - flow.counters.first_us; });
  append_field([](const auto& flow) { return flow.unproven_bytes; });
  return output;
}

BatchOverlay::BatchOverlay(std::string_view bytes, uint32_t record_count) {
  ByteCursor cursor(bytes);
  flow_rows_ = RankBitmap(cursor, record_count);
  states_ = Column(cursor, record_count);
  override_rows_ = RankBitmap(cursor, record_count);
  const uint32_t override_count = override_rows_.get_rank(record_count);
  for (Column& column : overrides_) column = Column(cursor, override_count);
  unproven_bytes_ = Column(cursor, override_count);
}

void BatchOverlay::apply_overrides(BatchColumn column, RowSelection rows, uint64_t* values) const {
  const auto* position = std::ranges::find(kOverriddenColumns, column);
  if (position == kOverriddenColumns.end()) return;
  const Column& overrides = overrides_[position - kOverriddenColumns.begin()];
  for (size_t index = 0; index < rows.size(); ++index) {
    if (override_rows_.get_bit(rows[index])) {
      values[index] = overrides.get_value(override_rows_.get_rank(rows[index]));
    }
  }
}

}  // namespace flowstitch::collector

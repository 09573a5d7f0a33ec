#include "collector/merge/batch_overlay.h"

#include <algorithm>

namespace flowstitch::collector {

std::string encode_batch_overlay(BatchChanges changes, uint32_t record_count) {
  std::vector<FlowOverride>& overrides = changes.overrides;
  if (overrides.empty() && changes.rows.empty()) return {};
  std::vector<uint64_t> flow_words(record_count / 64, UINT64_MAX);
  flow_words.push_back(get_width_mask(record_count % 64));
  for (size_t index = 0; index < changes.rows.size(); ++index) {
    const uint32_t row = changes.rows[index];
    flow_words[row / 64] ^= uint64_t{unpack_record_state(changes.states[index]).is_secondary}
                            << row % 64;
  }
  RankBitmapBuilder flow_rows(record_count);
  for (size_t index = 0; index < flow_words.size(); ++index)
    flow_rows.set_word(index, flow_words[index]);
  std::string output;
  flow_rows.append_to(output);
  append_sparse_column(record_count, changes.rows, std::move(changes.states), output);

  std::ranges::sort(overrides, {}, &FlowOverride::row);
  RankBitmapBuilder override_rows(record_count);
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

BatchChanges decode_batch_overlay(std::string_view bytes, uint32_t record_count) {
  BatchChanges changes;
  if (bytes.empty()) return changes;
  const BatchOverlay overlay(bytes, record_count);
  ValueBlock states;
  for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, record_count - begin);
    overlay.get_states().read_range(begin, count, states.data());
    for (uint32_t index = 0; index < count; ++index) {
      if (states[index] == 0) continue;
      changes.rows.push_back(begin + index);
      changes.states.push_back(states[index]);
    }
  }
  changes.overrides = overlay.read_overrides(record_count);
  return changes;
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

std::vector<FlowOverride> BatchOverlay::read_overrides(uint32_t record_count) const {
  std::vector<FlowOverride> flows;
  override_rows_.visit_set_bits(0, record_count, [&](uint32_t row) {
    const auto index = static_cast<uint32_t>(flows.size());
    const auto& [tcp_flags, packets, bytes, first_times, durations] = overrides_;
    const uint64_t first_us = first_times.get_value(index);
    flows.push_back(
        {{packets.get_value(index), bytes.get_value(index), static_cast<int64_t>(first_us),
          static_cast<int64_t>(first_us + durations.get_value(index))},
         row,
         static_cast<uint8_t>(tcp_flags.get_value(index)),
         unproven_bytes_.get_value(index)});
  });
  return flows;
}

std::vector<uint32_t> BatchOverlay::list_changed_rows(uint32_t record_count) const {
  std::vector<uint32_t> rows;
  ValueBlock states;
  for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, record_count - begin);
    states_.read_range(begin, count, states.data());
    for (uint32_t row = begin; row < begin + count; ++row) {
      if (states[row - begin] != 0 || override_rows_.get_bit(row)) rows.push_back(row);
    }
  }
  return rows;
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

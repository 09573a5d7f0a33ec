#include "collector/totals/series.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "collector/index/varint.h"
#include "collector/runs/integer_codec.h"
#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// The order is stored.
constexpr std::array kCellColumns = {&Cell::bytes,
                                     &Cell::packets,
                                     &Cell::flow_count,
                                     &Cell::sample_count,
                                     &Cell::incomplete_count,
                                     &Cell::peak_bps,
                                     &Cell::epoch_count,
                                     &Cell::expected_coverage_ppm,
                                     &Cell::max_uncovered_ppm};

// Runs of consecutive steps, each as the gap before it and its length. A length of 0 ends them.
void append_steps(std::span<const StepCell> cells, std::string& block) {
  uint32_t end = 0;
  for (size_t first = 0, index = 1; index <= cells.size(); ++index) {
    if (index < cells.size() && cells[index].step == cells[index - 1].step + 1) continue;
    append_varint(index - first, block);
    append_varint(cells[first].step - end, block);
    end = cells[index - 1].step + 1;
    first = index;
  }
  append_varint(0, block);
}

// Decodes varints of up to 8 bytes into the first of `values`, and returns their count. Differences
// of counters have sizes that no branch predictor foresees, so no branch depends on those.
size_t read_short_varints(ByteCursor& cursor, std::span<uint64_t> values) {
  constexpr uint64_t kContinuationBits = 0x8080'8080'8080'8080;
  const size_t size = cursor.get_remaining_size();
  const char* bytes = cursor.read_bytes(0);
  size_t offset = 0;
  size_t count = 0;
  while (count < values.size() && offset + sizeof(uint64_t) <= size) {
    auto word = load_value<uint64_t>(bytes + offset);
    const uint64_t end_bits = ~word & kContinuationBits;
    if (end_bits == 0) break;
    offset += static_cast<unsigned>(std::countr_zero(end_bits)) / 8 + 1;
    word &= end_bits ^ (end_bits - 1);
    word = (word & 0x007F'007F'007F'007F) | (word & 0x7F00'7F00'7F00'7F00) >> 1;
    word = (word & 0x0000'3FFF'0000'3FFF) | (word & 0x3FFF'0000'3FFF'0000) >> 2;
    values[count++] = (word & 0x0FFF'FFFF) | (word & 0x0FFF'FFFF'0000'0000) >> 4;
  }
  cursor.read_bytes(offset);
  return count;
}

void add_step_cell(uint32_t step, const Cell& cell, std::vector<StepCell>& cells) {
  if (cells.empty() || cells.back().step != step) cells.emplace_back().step = step;
  cells.back().cell.add_cell(cell);
}

}  // namespace

std::string encode_block(std::span<const StepCell> cells, uint32_t step_count) {
  std::string block;
  if (step_count > 1) append_steps(cells, block);
  std::bitset<kCellColumns.size()> is_used;
  for (const StepCell& entry : cells) {
    for (size_t column = 0; column < kCellColumns.size(); ++column) {
      if (entry.cell.*kCellColumns[column] != 0) is_used.set(column);
    }
  }
  append_varint(is_used.to_ulong(), block);
  for (size_t column = 0; column < kCellColumns.size(); ++column) {
    if (!is_used[column]) continue;
    uint64_t previous = 0;
    for (const StepCell& entry : cells) {
      const uint64_t value = entry.cell.*kCellColumns[column];
      append_varint(encode_zigzag(value - std::exchange(previous, value)), block);
    }
  }
  return block;
}

BlockReader::BlockReader(std::string_view block, uint32_t step_count) : cursor_(block) {
  if (step_count <= 1) steps_.push_back(0);
  for (uint64_t step = 0; step_count > 1;) {
    const uint64_t length = read_varint(cursor_);
    if (length == 0) break;
    const uint64_t gap = read_varint(cursor_);
    if (std::max(gap, length) > step_count || step + gap + length > step_count) {
      throw CorruptDataError("a series exceeds its {} steps", step_count);
    }
    steps_.resize(steps_.size() + length);
    std::iota(steps_.end() - length, steps_.end(), static_cast<uint32_t>(step + gap));
    step += gap + length;
  }
  used_columns_ = read_varint(cursor_);
  values_.resize(steps_.size());
}

std::span<const uint64_t> BlockReader::read_column(uint64_t Cell::*member) {
  CHECK_INVARIANT(kCellColumns.at(next_column_) == member, "column {} was skipped", next_column_);
  if ((used_columns_ >> next_column_++ & 1) == 0) return {};
  const std::span<uint64_t> values(values_);
  for (size_t count = 0; count < values.size();) {
    count += read_short_varints(cursor_, values.subspan(count));
    if (count < values.size()) values[count++] = read_varint(cursor_);
  }
  for (uint64_t sum = 0; uint64_t & value : values) value = sum += decode_zigzag(value);
  return values_;
}

void decode_block(std::string_view block, uint32_t step_count, std::vector<StepCell>& cells) {
  BlockReader reader(block, step_count);
  cells.clear();
  for (const uint32_t step : reader.get_steps()) cells.emplace_back().step = step;
  for (const auto member : kCellColumns) {
    for (size_t index = 0; const uint64_t value : reader.read_column(member)) {
      cells[index++].cell.*member = value;
    }
  }
}

std::string encode_table(std::vector<std::pair<std::string, std::string>> blocks) {
  std::ranges::sort(blocks);
  std::string table;
  size_t size = 0;
  for (const auto& [key, block] : blocks) size += key.size() + block.size() + 4;
  table.reserve(size);
  std::string_view previous;
  for (const auto& [key, block] : blocks) {
    const size_t shared_size = std::ranges::mismatch(key, previous).in1 - key.begin();
    append_varint(shared_size, table);
    append_varint(key.size() - shared_size, table);
    table.append(key, shared_size);
    append_varint(block.size(), table);
    table += block;
    previous = key;
  }
  return table;
}

std::string encode_table(const CellsByKey& cells) {
  std::vector<std::pair<std::string, std::string>> blocks;
  blocks.reserve(cells.size());
  for (const auto& [key, cell] : cells) {
    const StepCell entry{0, cell};
    blocks.emplace_back(key, encode_block({&entry, 1}, 1));
  }
  return encode_table(std::move(blocks));
}

void visit_blocks(std::string_view table, const BlockVisitor& visit) {
  std::string key;
  for (ByteCursor cursor(table); cursor.get_remaining_size() > 0;) {
    key.resize(std::min<size_t>(read_varint(cursor), key.size()));
    const size_t suffix_size = read_varint(cursor);
    key.append(cursor.read_bytes(suffix_size), suffix_size);
    const size_t block_size = read_varint(cursor);
    visit(key, {cursor.read_bytes(block_size), block_size});
  }
}

void SeriesSet::add_totals(const pb::Totals& totals, SeriesTable table,
                           const std::function<bool(const std::string& key)>& is_selected) {
  if (table >= totals.tables_size()) return;
  std::vector<StepCell> cells;
  visit_blocks(totals.tables(table), [&](const std::string& key, std::string_view block) {
    if (is_selected && !is_selected(key)) return;
    decode_block(block, totals.step_count(), cells);
    std::vector<StepCell>& series = series_[key];
    for (const auto& [step, cell] : cells) {
      const int64_t offset_us = totals.start_us() + step * totals.step_us() - start_us_;
      add_step_cell(static_cast<uint32_t>(offset_us / step_us_), cell, series);
    }
  });
}

SeriesSet SeriesSet::combine_steps(uint32_t factor) const {
  SeriesSet result(timing_, start_us_, step_us_ * factor, step_count_ / factor);
  std::vector<uint64_t> epoch_counts(step_count_, 1);
  if (const auto sum = series_.find(""); sum != series_.end()) {
    for (const auto& [step, cell] : sum->second) epoch_counts[step] = cell.epoch_count;
  }
  for (const auto& [key, cells] : series_) {
    std::vector<StepCell>& combined = result.series_[key];
    for (auto [step, cell] : cells) {
      cell.peak_bps = compute_bps(cell.bytes, epoch_counts[step], timing_);
      add_step_cell(step / factor, cell, combined);
    }
  }
  return result;
}

std::string SeriesSet::encode_series() const {
  std::vector<std::pair<std::string, std::string>> blocks;
  blocks.reserve(series_.size());
  for (const auto& [key, cells] : series_)
    blocks.emplace_back(key, encode_block(cells, step_count_));
  return encode_table(std::move(blocks));
}

pb::Totals SeriesSet::make_empty_totals() const {
  return collector::make_empty_totals(start_us_, step_us_, step_count_);
}

pb::Totals make_empty_totals(int64_t start_us, int64_t step_us, uint32_t step_count) {
  pb::Totals totals;
  totals.set_format_version(kTotalsFormatVersion);
  totals.set_start_us(start_us);
  totals.set_step_us(step_us);
  totals.set_step_count(step_count);
  for (size_t table = 0; table < kSeriesTableCount; ++table) totals.add_tables();
  return totals;
}

}  // namespace flowstitch::collector

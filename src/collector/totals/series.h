// A series holds one link, port, pair, protocol or prefix over time. See docs/formats/totals.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "collector/totals/totals.pb.h"
#include "common/api/time_range.h"
#include "common/batch/byte_io.h"

namespace flowstitch::collector {

inline constexpr uint32_t kTotalsFormatVersion = 1;
inline constexpr int64_t kFiveMinutesUs = 300 * kSecondUs;
inline constexpr int64_t kHourLengthUs = 3600 * kSecondUs;
inline constexpr uint64_t kPartsPerMillion = 1'000'000;

// The values are stored.
enum SeriesTable : uint8_t {
  kLinkSeries,
  kPortSeries,
  kPairSeries,
  kProtocolSeries,  // This table and the later ones sum the merged flows.
  kSourcePortSeries,
  kDestinationPortSeries,
  kSourcePrefixSeries,
  kDestinationPrefixSeries,
};
inline constexpr size_t kSeriesTableCount = kDestinationPrefixSeries + 1;
using SeriesTables = std::bitset<kSeriesTableCount>;

// Every shard has all manifests, so shard 0 alone keeps the exact counters.
inline bool is_on_every_shard(SeriesTable table) { return table >= kPairSeries; }

// One series in one step. The series with the empty key is the sum of its table, including the
// series that were too small to be kept.
struct Cell {
  uint64_t bytes = 0;
  uint64_t packets = 0;
  uint64_t flow_count = 0;
  uint64_t sample_count = 0;
  // For the sum: the stored epochs in which a series without a cell may be inexact. Other series
  // have their difference from that, modulo 2^64.
  uint64_t incomplete_count = 0;
  uint64_t peak_bps = 0;  // Of the shorter steps that were added up, if any.
  // Only the sum has the remaining members.
  uint64_t epoch_count = 0;            // Those that had any object.
  uint64_t expected_coverage_ppm = 0;  // Added up over those epochs.
  uint64_t max_uncovered_ppm = 0;      // One minus the least min_coverage.

  void add_cell(const Cell& other) {
    bytes += other.bytes;
    packets += other.packets;
    flow_count += other.flow_count;
    sample_count += other.sample_count;
    incomplete_count += other.incomplete_count;
    peak_bps = std::max(peak_bps, other.peak_bps);
    epoch_count += other.epoch_count;
    expected_coverage_ppm += other.expected_coverage_ppm;
    max_uncovered_ppm = std::max(max_uncovered_ppm, other.max_uncovered_ppm);
  }
  bool operator==(const Cell&) const = default;
};

struct StepCell {
  uint32_t step = 0;
  Cell cell;

  bool operator==(const StepCell&) const = default;
};

using CellsByKey = absl::flat_hash_map<std::string, Cell>;

// The epochs that start in [start_us, end_us).
inline EpochRange select_started_epochs(const Timing& timing, int64_t start_us, int64_t end_us) {
  return {timing.get_epoch(start_us + timing.epoch_us - 1), timing.get_epoch(end_us - 1)};
}

inline double compute_seconds(uint64_t epoch_count, const Timing& timing) {
  return static_cast<double>(epoch_count) * convert_to_seconds(timing.epoch_us);
}

inline uint64_t compute_bps(double bytes, double seconds) {
  return static_cast<uint64_t>(bytes * 8 / seconds);
}

inline uint64_t compute_bps(__uint128_t bytes, uint64_t epoch_count, const Timing& timing) {
  return compute_bps(static_cast<double>(bytes), compute_seconds(epoch_count, timing));
}

// A block holds the cells of one series, which ascend by step. The decoders throw CorruptDataError.
std::string encode_block(std::span<const StepCell> cells, uint32_t step_count);
void decode_block(std::string_view block, uint32_t step_count, std::vector<StepCell>& cells);

// Decodes a block column by column.
class BlockReader {
 public:
  BlockReader(std::string_view block, uint32_t step_count);

  std::span<const uint32_t> get_steps() const { return steps_; }
  // The value of `member` for each of those steps, or none if all are 0. It is valid until the next
  // call. Calls must follow the order of Cell's members, and skip none.
  std::span<const uint64_t> read_column(uint64_t Cell::*member);

 private:
  static constexpr size_t kDayStepCount = 288;

  ByteCursor cursor_;
  size_t next_column_ = 0;
  uint64_t used_columns_ = 0;  // A bit mask.
  absl::InlinedVector<uint32_t, kDayStepCount> steps_;
  absl::InlinedVector<uint64_t, kDayStepCount> values_;
};

// A table holds keys and blocks, ascending by key.
using BlockVisitor = std::function<void(const std::string& key, std::string_view block)>;
std::string encode_table(std::vector<std::pair<std::string, std::string>> blocks);
std::string encode_table(const CellsByKey& cells);  // Of one step.
void visit_blocks(std::string_view table, const BlockVisitor& visit);

// Collects one table of several Totals, in the order of time.
class SeriesSet {
 public:
  SeriesSet(const Timing& timing, int64_t start_us, int64_t step_us, uint32_t step_count)
      : timing_(timing), start_us_(start_us), step_us_(step_us), step_count_(step_count) {}

  // Skips the series for which `is_selected`, if it is set, returns false.
  void add_totals(const pb::Totals& totals, SeriesTable table,
                  const std::function<bool(const std::string& key)>& is_selected = {});
  // Adds up the steps, which must be in order, and keeps the highest rate among them.
  SeriesSet combine_steps(uint32_t factor) const;

  const absl::flat_hash_map<std::string, std::vector<StepCell>>& get_series() const {
    return series_;
  }
  std::string encode_series() const;
  pb::Totals make_empty_totals() const;

 private:
  Timing timing_;
  int64_t start_us_;
  int64_t step_us_;
  uint32_t step_count_;
  absl::flat_hash_map<std::string, std::vector<StepCell>> series_;
};

pb::Totals make_empty_totals(int64_t start_us, int64_t step_us, uint32_t step_count);

}  // namespace flowstitch::collector

// Adds up the shards' series, and divides them into the intervals of a result.
#pragma once

#include <optional>

#include "collector/billing/statement.h"
#include "collector/totals/series_reader.h"

namespace flowstitch::collector {

// The epochs of one row, which are the same for all series.
struct Interval {
  int64_t start_us = 0;
  uint64_t epoch_count = 0;
  uint64_t stored_epoch_count = 0;  // Rates are those of these epochs.
  uint64_t weight = 0;              // Its stored steps. An hour counts as twelve.
  double min_coverage = 1;
  double expected_coverage = 0;
};

// One series in one interval.
struct SeriesRow {
  __uint128_t bytes = 0;
  uint64_t packets = 0;
  uint64_t flow_count = 0;
  uint64_t sample_count = 0;
  uint64_t incomplete_count = 0;
  uint64_t p95_bps = 0;
  uint64_t peak_bps = 0;
  int64_t peak_start_us = 0;
};

// Immutable and thread-safe.
class SeriesRows {
 public:
  // `answers` are the results of SeriesReader::read_series, by shard. They must include the sum and
  // the completeness keys. Steps have `step_us` where no answer has longer ones. An `interval_us`
  // of 0 is the whole range. Throws InputError if it divides a saved step.
  SeriesRows(const Deployment& deployment, const SeriesQuery& query, int64_t step_us,
             int64_t interval_us, std::vector<pb::TotalsList> answers);
  SeriesRows(const SeriesRows&) = delete;

  const std::vector<Interval>& get_intervals() const { return intervals_; }
  // One for each interval.
  std::vector<SeriesRow> compute_rows(const std::string& key) const;

 private:
  struct TimeStep {
    int64_t start_us = 0;
    uint32_t interval = 0;
    uint32_t weight = 1;
    uint32_t epoch_count = 0;
    uint32_t stored_epoch_count = 0;
    double stored_seconds = 0;
  };

  // One shard's answer for a Period.
  struct Part {
    const pb::Totals* totals = nullptr;  // Null if the shard has none.
    absl::flat_hash_map<std::string, std::string_view> blocks;
    // By step of the period: the stored epochs that are incomplete for a series without a cell,
    // and the epochs without totals.
    std::vector<int64_t> incomplete_counts;
    std::vector<int64_t> missing_counts;
    bool is_complete = true;  // Both have only zeros.
  };

  // A day, or the whole range if each step is an epoch.
  struct Period {
    int64_t step_us = 0;
    std::vector<TimeStep> steps;
    std::vector<Part> parts;  // By shard.
  };

  // One series in each step of a Period. The vectors but the first are empty until they have a
  // value.
  struct StepSums {
    std::vector<uint64_t> bytes;
    std::vector<uint64_t> peak_bps;
    std::vector<int64_t> incomplete_counts;
    std::vector<int64_t> part_counts;  // Those of shards that are not yet in `incomplete_counts`.
  };

  void add_period(int64_t start_us, int64_t end_us, std::vector<Part> parts);
  void add_step_coverage(Period& period);
  // Calls `visit(index, position)` for each of `steps`, which are those of a block of `part`, that
  // lies in the step `index` of `period`.
  template <typename Visit>
  static void visit_steps(const Period& period, const Part& part, std::span<const uint32_t> steps,
                          const Visit& visit);
  static void add_block(const Period& period, const Part& part, const std::string& key,
                        StepSums& sums, std::span<SeriesRow> rows);
  void add_incomplete_counts(const Part& part, StepSums& sums) const;
  void add_steps(const Period& period, const StepSums& sums, std::span<SeriesRow> rows,
                 std::optional<PercentileTracker>& percentile) const;

  const Deployment& deployment_;
  const SeriesQuery query_;
  const int64_t step_us_;
  const int64_t interval_us_;
  const std::vector<pb::TotalsList> answers_;
  std::vector<Period> periods_;
  std::vector<Interval> intervals_;
};

}  // namespace flowstitch::collector

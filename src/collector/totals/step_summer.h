// Computes the totals of a few retained epochs from their rollups.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "collector/api/api_context.h"
#include "collector/coverage/coverage_totals.h"
#include "collector/merge/merge_service.h"
#include "collector/samples/sample_scanner.h"
#include "collector/totals/series.h"

namespace flowstitch::collector {

inline constexpr size_t kKeptSeriesCount = 100;  // Of ports or prefixes.

// The most series that a step keeps. All pairs would grow with the square of `router_count`.
inline size_t get_kept_series_count(SeriesTable table, size_t router_count) {
  constexpr size_t kPairsPerRouter = 4;
  constexpr size_t kMinPairCount = 1024;
  if (table == kPairSeries) return std::max(kMinPairCount, kPairsPerRouter * router_count);
  return table > kProtocolSeries ? kKeptSeriesCount : INT32_MAX;
}

struct TotalsOptions {
  int64_t step_us = kFiveMinutesUs;  // It divides an hour.
  bool has_index_files = true;       // False for a store without paths for rollups and day files.
};

enum class MissingRollups { kScan, kWait };

// Names the inputs of the totals of `epochs`.
uint64_t hash_epoch_digests(std::span<const EpochIdentity> epochs);

// Keeps the sum and the `count` series with the most bytes, and then flows.
void keep_largest_series(CellsByKey& cells, size_t count);

// Thread-safe.
class StepSummer {
 public:
  // Returns the figures of the epochs that have a report, ascending.
  using FigureReader = std::function<std::vector<EpochFigures>(const EpochRange&)>;

  StepSummer(const ApiContext& context, MergeService& merge_service, FigureReader read_figures,
             const TotalsOptions& options = {})
      : context_(context),
        merge_service_(merge_service),
        read_figures_(std::move(read_figures)),
        has_rollups_(options.has_index_files) {}

  // The tables that this shard keeps.
  SeriesTables get_local_tables() const;

  // `epochs` are the stored ones of `range`, in the caller's SnapshotScope, and there must be one.
  // `range` lies in one step of `step_us`. The result is empty if it is to wait for a rollup or a
  // report. Throws UnavailableError.
  std::optional<pb::Totals> sum_epochs(const EpochRange& range,
                                       std::span<const EpochIdentity> epochs, int64_t step_us,
                                       SeriesTables tables, MissingRollups missing,
                                       const std::stop_token& cancellation,
                                       const ThreadOptions& threads = {}) const;

 private:
  class Sums;

  const ApiContext& context_;
  MergeService& merge_service_;
  const FigureReader read_figures_;
  const bool has_rollups_;
};

}  // namespace flowstitch::collector

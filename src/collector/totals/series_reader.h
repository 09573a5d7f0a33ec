// Answers for one shard: saved totals where they are current, and otherwise sums of the rollups.
#pragma once

#include "collector/totals/day_file.h"
#include "collector/totals/totals_saver.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

struct SeriesQuery {
  SeriesTable table = kLinkSeries;
  EpochRange range;          // Ended epochs. The answer covers the steps in which they start.
  bool is_by_epoch = false;  // Each step is one epoch, so only retained epochs have totals.
  std::stop_token cancellation;
};

// Thread-safe. Functions throw UnavailableError.
class SeriesReader {
 public:
  SeriesReader(const ApiContext& context, const StepSummer& summer, TotalsStore& store,
               const ThreadOptions& threads, const TotalsOptions& options = {})
      : context_(context),
        timing_(context.deployment.timing),
        summer_(summer),
        store_(store),
        threads_(threads),
        step_us_(options.step_us),
        has_day_files_(options.has_index_files) {}

  // The `count` largest series among those for which `is_selected` returns true.
  pb::TotalsList rank_series(const SeriesQuery& query, size_t count,
                             const std::function<bool(const std::string& key)>& is_selected) const;
  // `keys` must be distinct. The result may have steps outside the range.
  pb::TotalsList read_series(const SeriesQuery& query, std::span<const std::string> keys) const;

  const ThreadOptions& get_threads() const { return threads_; }
  int64_t get_step_us() const { return step_us_; }

 private:
  // The visitors of one day. They run on several threads.
  struct DayVisitor {
    // It may throw CorruptDataError before it has any effect, and may decline by returning false.
    std::function<bool(const DayFile& file, const EpochRange& day)> read_file;
    std::function<void(SeriesSet set, std::span<const pb::Totals> parts)> read_parts;
  };
  struct DayPlan;

  void visit_days(const SeriesQuery& query, const DayVisitor& visitor) const;
  void visit_epochs(const SeriesQuery& query, const DayVisitor& visitor) const;
  void visit_day(const SeriesQuery& query, DayPlan& plan, const DayVisitor& visitor) const;
  pb::Totals sum_range(const SeriesQuery& query, const PlannedRange& planned,
                       int64_t step_us) const;
  Epoch find_first_epoch() const;

  const ApiContext& context_;
  const Timing timing_;
  const StepSummer& summer_;
  TotalsStore& store_;
  const ThreadOptions threads_;
  const int64_t step_us_;
  const bool has_day_files_;

  // Unsaved pairs and ports are costly to sum, and a request reads each step at least twice. The
  // key has the step's length, the range, a hash of the inputs and a coarse time.
  using SumKey = std::tuple<SeriesTable, int64_t, Epoch, Epoch, uint64_t, int64_t>;
  mutable std::mutex mutex_;
  mutable std::map<SumKey, pb::Totals> sums_;
};

}  // namespace flowstitch::collector

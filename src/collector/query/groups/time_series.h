#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "collector/query/groups/grouping.h"
#include "collector/query/groups/top_rows.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

// Arranges groups whose first key is an interval in time order, with up to `limit` groups per
// interval. Thread-safe.
class TimeSeries {
 public:
  TimeSeries(RowOrder order, uint64_t limit) : order_(order), limit_(limit) {}

  // Throws InputError once it would keep more than kMaxOrderedRowCount groups.
  void add_group(const ResultRow& group);
  // No group with a lower rank will be kept in any of the series' `interval_count` intervals.
  uint64_t find_min_rank(size_t interval_count);

  // Sets each row's start and the duration of its part of `range`. A series of totals also gets a
  // row of zeros for each empty interval between two others. Throws InputError as add_group does.
  std::vector<ResultRow> take_rows(const Grouping& grouping, const EpochRange& range,
                                   const Timing& timing);

 private:
  void add_empty_intervals(uint64_t epoch_step);

  const RowOrder order_;
  const uint64_t limit_;
  std::mutex mutex_;
  std::map<Epoch, TopRows> intervals_;  // By first epoch.
  uint64_t row_count_ = 0;
};

}  // namespace flowstitch::collector

#include "collector/query/groups/time_series.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch::collector {

void TimeSeries::add_group(const ResultRow& group) {
  const std::lock_guard lock(mutex_);
  TopRows& top_rows = intervals_.try_emplace(group.row.epoch, order_, limit_).first->second;
  if (top_rows.add_row(group) && ++row_count_ > kMaxOrderedRowCount) {
    throw InputError("a time series has at most {} rows; set top or a longer interval",
                     kMaxOrderedRowCount);
  }
}

uint64_t TimeSeries::find_min_rank(size_t interval_count) {
  const std::lock_guard lock(mutex_);
  uint64_t rank = intervals_.size() < interval_count ? 0 : UINT64_MAX;
  for (const auto& [first, top_rows] : intervals_) rank = std::min(rank, top_rows.get_min_rank());
  return rank;
}

void TimeSeries::add_empty_intervals(uint64_t epoch_step) {
  if (intervals_.empty()) return;
  const Epoch last = intervals_.rbegin()->first;
  for (Epoch first = intervals_.begin()->first; first < last; first += epoch_step) {
    if (!intervals_.contains(first)) add_group({{.epoch = first}});
  }
}

std::vector<ResultRow> TimeSeries::take_rows(const Grouping& grouping, const EpochRange& range,
                                             const Timing& timing) {
  const uint64_t epoch_step = grouping.keys.front().epoch_step;
  if (grouping.keys.size() == 1 && grouping.min_distinct_count == 0)
    add_empty_intervals(epoch_step);
  std::vector<ResultRow> rows;
  for (auto& [first, top_rows] : intervals_) {
    const int64_t duration_us = timing.get_end_us(std::min(first + epoch_step - 1, range.last)) -
                                timing.get_start_us(std::max(first, range.first));
    for (ResultRow& row : top_rows.take_rows()) {
      row.derived.start_us = timing.get_start_us(first);
      row.derived.duration_us = duration_us;
      rows.push_back(row);
    }
  }
  return rows;
}

}  // namespace flowstitch::collector

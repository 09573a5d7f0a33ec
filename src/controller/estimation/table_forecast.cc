#include "controller/estimation/table_forecast.h"

#include "common/base/hash_ranges.h"

namespace flowstitch::controller {
namespace {

// Advances `entries` to `context`.
const HashRanges& find_ranges(std::span<const ContextRanges>& entries, Context context) {
  static const HashRanges kNoRanges;
  while (!entries.empty() && entries[0].context.pack() < context.pack()) {
    entries = entries.subspan(1);
  }
  return !entries.empty() && entries[0].context == context ? entries[0].ranges : kNoRanges;
}

// The flows of the preceding epoch that have yet to appear in the open one.
double get_unseen_continued_count(int64_t epoch_start_us, const TableState& table,
                                  const TrafficEstimate& traffic) {
  return table.time_us >= epoch_start_us ? traffic.unseen_continued_count : traffic.continued_count;
}

}  // namespace

double estimate_rerecorded_flow_share(int64_t epoch_start_us, std::span<const TableState> tables,
                                      std::span<const TrafficEstimate> traffic) {
  double seen_count = 0;
  double flow_count = 1;
  for (const TrafficEstimate& entry : traffic) {
    seen_count += entry.continued_count -
                  get_unseen_continued_count(epoch_start_us, tables[entry.context.router], entry);
    flow_count += entry.get_flow_count();
  }
  return std::max(seen_count / flow_count, 0.0);
}

std::vector<double> forecast_record_counts(const ForecastInput& input) {
  const Timing& timing = input.timing;
  const Epoch epoch = timing.get_epoch(input.now_us);
  const auto get_epoch_share = [&](int64_t begin_us, int64_t end_us) {
    const int64_t duration_us =
        std::min(end_us, timing.get_end_us(epoch)) - std::max(begin_us, timing.get_start_us(epoch));
    return std::max(0.0, static_cast<double>(duration_us) / static_cast<double>(timing.epoch_us));
  };
  const auto is_open = [&](const TableState& table) {
    return timing.get_epoch(table.time_us) == epoch;
  };

  std::vector<double> counts;
  for (const TableState& table : input.tables) {
    counts.push_back(is_open(table) ? table.record_count / table.retained_share : 0);
  }
  const int64_t start_us = timing.get_start_us(epoch);
  const double rerecorded_share =
      estimate_rerecorded_flow_share(start_us, input.tables, input.traffic);
  std::span<const ContextRanges> oldest_entries = input.oldest_assignment;
  std::span<const ContextRanges> newest_entries = input.newest_assignment;
  for (const TrafficEstimate& traffic : input.traffic) {
    const TableState& table = input.tables[traffic.context.router];
    const HashRanges& oldest = find_ranges(oldest_entries, traffic.context);
    const HashRanges& newest = find_ranges(newest_entries, traffic.context);
    const double unseen_count = get_unseen_continued_count(start_us, table, traffic) +
                                traffic.new_flow_rate * get_epoch_share(table.time_us, INT64_MAX);
    double& count = counts[traffic.context.router];
    count += compute_hash_share(newest) * unseen_count;
    if (oldest == newest) continue;
    count += compute_hash_share(subtract_ranges(oldest, newest)) * traffic.new_flow_rate *
             get_epoch_share(table.time_us, input.release_us);
    count += compute_hash_share(subtract_ranges(newest, oldest)) * rerecorded_share *
             traffic.get_flow_count();
  }
  return counts;
}

}  // namespace flowstitch::controller

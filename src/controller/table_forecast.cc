#include "controller/table_forecast.h"

#include "base/hash_ranges.h"

namespace flowstitch {
namespace {

// Advances `entries` to `context`.
const HashRanges& find_ranges(std::span<const ContextRanges>& entries, Context context) {
  static const HashRanges kNoRanges;
  while (!entries.empty() && entries[0].context.pack() < context.pack()) {
    entries = entries.subspan(1);
  }
  return !entries.empty() && entries[0].context == context ? entries[0].ranges : kNoRanges;
}

}  // namespace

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
  const double active_flow_share = estimate_active_flow_share(input.traffic);
  std::span<const ContextRanges> oldest_entries = input.oldest_assignment;
  std::span<const ContextRanges> newest_entries = input.newest_assignment;
  for (const TrafficEstimate& traffic : input.traffic) {
    const TableState& table = input.tables[traffic.context.router];
    const HashRanges& oldest = find_ranges(oldest_entries, traffic.context);
    const HashRanges& newest = find_ranges(newest_entries, traffic.context);
    const double unseen_count =
        (is_open(table) ? traffic.unseen_continued_count : traffic.continued_count) +
        traffic.new_flow_rate * get_epoch_share(table.time_us, INT64_MAX);
    double& count = counts[traffic.context.router];
    count += compute_hash_share(newest) * unseen_count;
    if (oldest == newest) continue;
    count += compute_hash_share(subtract_ranges(oldest, newest)) * traffic.new_flow_rate *
             get_epoch_share(table.time_us, input.release_us);
    count += compute_hash_share(subtract_ranges(newest, oldest)) * active_flow_share *
             traffic.get_flow_count();
  }
  return counts;
}

}  // namespace flowstitch

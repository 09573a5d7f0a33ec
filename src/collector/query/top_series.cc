#include "collector/query/top_series.h"

#include <algorithm>

#include "collector/index/index_file.h"
#include "collector/query/aggregator.h"

namespace flowstitch::collector {
namespace {

// With more, the bound of an average bucket approaches the first groups of an interval.
constexpr uint64_t kMaxBoundedIntervalCount = 20;
constexpr uint64_t kSeriesSplitFactor = 8;

class SeriesBuilder {
 public:
  SeriesBuilder(const ClusterScanner& scanner, TimeSeries& series)
      : scanner_(scanner), query_(scanner.get_query()), series_(series) {}

  // Takes as many intervals at once as have few groups, and otherwise uses the bounds of buckets.
  void add_intervals() {
    const EpochRange& range = query_.source.range;
    uint64_t few_group_count = range.last / step_ - range.first / step_ + 1;  // Of intervals.
    for (Epoch first = range.first; first <= range.last;) {
      const uint64_t bounded_count = choose_bounded_count(first);
      const bool uses_bounds = few_group_count <= bounded_count;
      Epoch last = std::min(
          first - first % step_ + std::max(few_group_count, bounded_count) * step_ - 1, range.last);
      if (uses_bounds && bounded_count > 1) {
        const Epoch hour_last = get_hour_begin(first) + kEpochsPerHour - 1;
        last = std::min(last, hour_last - hour_last % step_ + step_ - 1);
      }
      if (uses_bounds) {
        first / step_ == last / step_ ? add_interval({first, last})
                                      : add_bounded_intervals({first, last});
      } else if (!Aggregator(narrow_scanner({first, last}))
                      .try_stream_few_groups(make_adder(series_))) {
        few_group_count /= kSeriesSplitFactor;
        continue;
      }
      first = last + 1;
    }
  }

 private:
  static Aggregator::GroupHandler make_adder(TimeSeries& series) {
    return [&series](const ResultRow& group, size_t /*thread_index*/) { series.add_group(group); };
  }

  // A scan of one interval of a saved run costs as much as one of its whole hour.
  uint64_t choose_bounded_count(Epoch first) const {
    if (scanner_.get_store().list_saved_runs(first, first).empty()) return 1;
    const uint64_t max_count =
        std::min(kMaxBoundedIntervalCount, Aggregator::kMaxBoundedGroupCount / query_.limit);
    return std::clamp<uint64_t>(kEpochsPerHour / step_, 1, max_count);
  }

  ClusterScanner narrow_scanner(const EpochRange& range, bool has_interval_key = true) const {
    ApiRequest request = scanner_.get_shard_request();
    Query query = query_;
    query.source.range = range;
    set_epoch_range(request, range);
    if (!has_interval_key) {
      for (const char* name : {"interval", "fields"}) request.parameters.erase(name);
      query.kind = ResultKind::kGroups;
      query.grouping.keys.erase(query.grouping.keys.begin());
    }
    const auto get_share = [&](Epoch epoch) {
      return static_cast<double>(epoch - query_.source.range.first) /
             static_cast<double>(query_.source.range.get_epoch_count());
    };
    return {scanner_, std::move(request), std::move(query), get_share(range.first),
            get_share(range.last + 1)};
  }

  // Without the interval as a key, it can use the saved bounds of the address rollups.
  void add_interval(const EpochRange& range) {
    for (ResultRow& group : Aggregator(narrow_scanner(range, /*has_interval_key=*/false))
                                .find_top_groups(*query_.order, query_.limit)) {
      group.row.epoch = range.first - range.first % step_;
      series_.add_group(group);
    }
  }

  void add_bounded_intervals(const EpochRange& range) {
    const ClusterScanner scanner = narrow_scanner(range);
    const Aggregator aggregator(scanner);
    const uint64_t interval_count = range.last / step_ - range.first / step_ + 1;
    TimeSeries candidates(*query_.order, query_.limit);
    if (!aggregator.stream_top_candidates(
            query_.order->field, query_.limit * interval_count, make_adder(candidates),
            [&] { return candidates.find_min_rank(interval_count); })) {
      aggregator.stream_groups(make_adder(series_));
      return;
    }
    for (const ResultRow& group : candidates.take_rows(query_.grouping, range, {}))
      series_.add_group(group);
  }

  const ClusterScanner& scanner_;
  const Query& query_;
  TimeSeries& series_;
  const uint64_t step_ = query_.grouping.keys.front().epoch_step;
};

}  // namespace

void add_series_groups(const ClusterScanner& scanner, TimeSeries& series) {
  const Query& query = scanner.get_query();
  Grouping grouping = query.grouping;
  grouping.keys.erase(grouping.keys.begin());
  if (Aggregator::can_use_bounds(grouping, *query.order, query.limit))
    return SeriesBuilder(scanner, series).add_intervals();
  Aggregator(scanner).stream_groups(
      [&](const ResultRow& group, size_t /*thread_index*/) { series.add_group(group); });
}

}  // namespace flowstitch::collector

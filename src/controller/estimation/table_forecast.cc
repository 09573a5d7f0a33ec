#include "controller/estimation/table_forecast.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/estimation/context_join.h"

namespace flowstitch::controller {
namespace {

constexpr int kArrivalSampleCount = 4;

// Times are in epochs, from the start of the open one.
struct EpochInterval {
  double begin = 0;
  double end = 0;
};

// The flows that a context sees for the first time in some interval, as multiples of its new flow
// rate and of its number of flows in progress.
struct FirstArrivals {
  EpochCounts durations;
  EpochCounts continued_shares;

  EpochCounts count_flows(double new_flow_rate, EpochCounts continued_counts) const {
    return durations * new_flow_rate + EpochCounts{continued_shares.open * continued_counts.open,
                                                   continued_shares.next * continued_counts.next};
  }
};

// For a context that starts to record at a uniformly distributed time of `start`.
FirstArrivals compute_first_arrivals(EpochInterval start, EpochInterval interval) {
  FirstArrivals arrivals;
  for (int sample = 0; sample < kArrivalSampleCount; ++sample) {
    const double start_time =
        std::lerp(start.begin, start.end, (sample + 0.5) / kArrivalSampleCount);
    for (const auto epoch : {&EpochCounts::open, &EpochCounts::next}) {
      const double epoch_begin = epoch == &EpochCounts::open ? 0 : 1;
      const double origin = std::clamp(start_time, epoch_begin, epoch_begin + 1);
      const double begin = std::clamp(interval.begin, origin, epoch_begin + 1);
      const double end = std::clamp(interval.end, begin, epoch_begin + 1);
      arrivals.durations.*epoch += (end - begin) / kArrivalSampleCount;
      arrivals.continued_shares.*epoch +=
          (compute_appeared_share(end - origin) - compute_appeared_share(begin - origin)) /
          kArrivalSampleCount;
    }
  }
  return arrivals;
}

EpochCounts clamp_counts(EpochCounts counts) {
  return {std::max(counts.open, 0.0), std::max(counts.next, 0.0)};
}

class TableForecaster {
 public:
  explicit TableForecaster(const ForecastInput& input)
      : input_(input),
        now_(convert_time(input.now_us)),
        deactivation_(
            convert_time(input.now_us + input.delivery_us + 2 * input.timing.get_guard_us())) {
    for (const TableState& table : input.tables) {
      unseen_shares_.push_back(
          is_open(table) ? std::optional(1 - compute_appeared_share(get_report_time(table)))
                         : std::nullopt);
    }
  }

  Forecast build_forecast() {
    for (const TableState& table : input_.tables) {
      // A router retains nothing if an earlier process has used the epoch's whole budget.
      const double offered_count = table.retained_share > 0
                                       ? table.record_count / table.retained_share
                                       : table.record_budget;
      forecast_.committed_counts.push_back({is_open(table) ? offered_count : 0, 0});
    }
    for (const VersionMove& move : input_.moves) add_committed_move(move);
    const EpochInterval rest{deactivation_, 2};
    const FirstArrivals kept = compute_first_arrivals({}, rest);
    const FirstArrivals gained = compute_first_arrivals({now_, deactivation_}, {now_, rest.end});
    forecast_.contexts.reserve(input_.traffic.size());
    for (const TrafficEstimate& traffic : input_.traffic) {
      const EpochCounts remaining = count_for_former_owner(kept, traffic);
      const EpochCounts total = count_for_new_owner(gained, traffic);
      forecast_.contexts.push_back({remaining, clamp_counts(total + remaining * -1)});
    }
    double record_count = 1;
    for (EpochCounts& counts : forecast_.committed_counts) {
      counts = clamp_counts(counts);
      record_count += counts.open;
    }
    forecast_.distinct_share = std::min(count_flows_before_deactivation() / record_count, 1.0);
    return std::move(forecast_);
  }

  bool has_holdings() const {
    const auto has_any = [](const TableState& table) { return !table.holdings.empty(); };
    const auto lacks_all = [this](const TableState& table) {
      return table.lacks_holdings && is_open(table);
    };
    return convert_time(input_.grant_from_us) <= 0 && std::ranges::any_of(input_.tables, has_any) &&
           std::ranges::none_of(input_.tables, lacks_all);
  }

  // A table can erase every range that it loses, so nothing is committed.
  Forecast build_standby_forecast() {
    const FirstArrivals whole = compute_first_arrivals({}, {0, 2});
    const FirstArrivals gained = compute_first_arrivals({now_, deactivation_}, {now_, 2});
    std::vector<FirstArrivals> unreported;  // By router.
    for (const TableState& table : input_.tables) {
      const bool is_exhausted = is_open(table) && table.retained_share == 0;
      forecast_.committed_counts.push_back({is_exhausted ? table.record_budget : 0.0});
      unreported.push_back(compute_first_arrivals({}, {get_report_time(table), 1}));
    }
    double future_count = 1;
    double open_count = 1;
    forecast_.contexts.reserve(input_.traffic.size());
    forecast_.holdings.reserve(input_.traffic.size());
    for (const TrafficEstimate& traffic : input_.traffic) {
      const ReportedHolding holding = find_holding(traffic.context);
      const double unreported_count =
          count_for_former_owner(unreported[traffic.context.router], traffic).open;
      const EpochCounts counts{holding.open_flow_count + unreported_count,
                               count_for_new_owner(whole, traffic).next};
      forecast_.contexts.push_back({counts});
      forecast_.holdings.push_back(
          {SliceMask(holding.slices),
           std::max(counts.open - count_for_new_owner(gained, traffic).open, 0.0),
           holding.unheld_time_share});
      future_count += unreported_count;
      open_count += counts.open;
    }
    forecast_.uncertain_share = future_count / open_count;
    return std::move(forecast_);
  }

 private:
  // Each epoch begins with all slices as standby.
  ReportedHolding find_holding(const Context& context) {
    const TableState& table = input_.tables[context.router];
    // The contexts ascend, so the search continues where it ended.
    if (std::exchange(searched_router_, context.router) != context.router)
      remaining_holdings_ =
          is_open(table) ? std::span(table.holdings) : decltype(remaining_holdings_)();
    const uint32_t hops = pack_hops(context.previous, context.next);
    while (!remaining_holdings_.empty() && remaining_holdings_.front().hops < hops)
      remaining_holdings_ = remaining_holdings_.subspan(1);
    if (!remaining_holdings_.empty() && remaining_holdings_.front().hops == hops)
      return remaining_holdings_.front();
    ReportedHolding holding;
    holding.slices.fill(UINT64_MAX);
    return holding;
  }

  double convert_time(int64_t time_us) const {
    const Timing& timing = input_.timing;
    return static_cast<double>(time_us - timing.get_start_us(timing.get_epoch(input_.now_us))) /
           static_cast<double>(timing.epoch_us);
  }

  bool is_open(const TableState& table) const {
    return input_.timing.get_epoch(table.time_us) == input_.timing.get_epoch(input_.now_us);
  }

  double get_report_time(const TableState& table) const {
    return is_open(table) ? convert_time(table.time_us) : 0;
  }

  static EpochCounts count_for_new_owner(const FirstArrivals& arrivals,
                                         const TrafficEstimate& traffic) {
    const double continued_count = std::max(traffic.continued_count, 0.0);
    return arrivals.count_flows(traffic.new_flow_rate, {continued_count, continued_count});
  }

  // The router has measured how many flows in progress such an owner has seen in the open epoch.
  EpochCounts count_for_former_owner(const FirstArrivals& arrivals,
                                     const TrafficEstimate& traffic) const {
    const std::optional<double>& unseen_share = unseen_shares_[traffic.context.router];
    if (!unseen_share) return count_for_new_owner(arrivals, traffic);
    const double continued_count = std::max(traffic.continued_count, 0.0);
    const double open_count =
        std::clamp(traffic.unseen_continued_count / *unseen_share, 0.0, 2 * continued_count);
    return arrivals.count_flows(traffic.new_flow_rate, {open_count, continued_count});
  }

  double count_flows_before_deactivation() const {
    const FirstArrivals arrivals = compute_first_arrivals({}, {0, deactivation_});
    double flow_count = 1;
    for (const TrafficEstimate& traffic : input_.traffic) {
      if (traffic.context.previous == kNoRouter)
        flow_count += count_for_new_owner(arrivals, traffic).open;
    }
    return flow_count;
  }

  void add_committed_move(const VersionMove& move) {
    const bool is_oldest = &move == input_.moves.data();
    const double cutover = std::min(convert_time(move.cutover_us), deactivation_);
    const bool is_deferred = move.cutover_us % input_.timing.epoch_us == 0;
    const double receipt = is_deferred ? cutover : std::min(convert_time(move.commit_us), now_);
    const EpochInterval start = is_oldest ? EpochInterval() : EpochInterval{receipt, cutover};
    RouterId router = kNoRouter;
    FirstArrivals gains;
    FirstArrivals losses;
    auto traffic = input_.traffic.begin();
    for (const RangeChange& change : move.changes) {
      const uint64_t key = change.context.pack();
      while (traffic != input_.traffic.end() && traffic->context.pack() < key) ++traffic;
      if (traffic == input_.traffic.end()) return;
      if (traffic->context != change.context) continue;
      if (std::exchange(router, change.context.router) != change.context.router) {
        const double report_time = get_report_time(input_.tables[router]);
        gains = compute_first_arrivals(start, {report_time, deactivation_});
        losses = compute_first_arrivals({}, {std::max(report_time, cutover), deactivation_});
      }
      EpochCounts& counts = forecast_.committed_counts[router];
      if (change.gained_share > 0) {
        counts += (is_oldest ? count_for_former_owner(gains, *traffic)
                             : count_for_new_owner(gains, *traffic)) *
                  change.gained_share;
      }
      if (change.lost_share > 0) {
        counts += count_for_former_owner(losses, *traffic) * -change.lost_share;
      }
    }
  }

  const ForecastInput& input_;
  double now_;
  double deactivation_;  // Of a version that is published now.
  // By router, of the flows in progress at its last report. Absent before the open epoch.
  std::vector<std::optional<double>> unseen_shares_;
  RouterId searched_router_ = kNoRouter;
  std::span<const ReportedHolding> remaining_holdings_;  // Of that router.
  Forecast forecast_;
};

}  // namespace

TableState read_table_state(const pb::RouterLoad& load) {
  TableState table{load.time_us(), load.record_count(), load.record_budget(),
                   load.retained_share()};
  table.lacks_holdings = !has_held_slices(load);
  for (int index = 0; !table.lacks_holdings && index < load.hops_size(); ++index) {
    const float share = load.unheld_time_shares(index);
    table.holdings.push_back({load.hops(index), load.open_flow_counts(index),
                              share >= 0 && share < 1 ? share : 1, read_held_slices(load, index)});
  }
  std::ranges::sort(table.holdings, {}, &ReportedHolding::hops);
  return table;
}

RangeAssignment unite_assignments(const RangeAssignment& left, const RangeAssignment& right) {
  RangeAssignment united;
  united.reserve(left.size());
  join_by_context(
      std::span(left), std::span(right),
      [&](const ContextRanges& first, const ContextRanges& second) {
        united.push_back({first.context, second.ranges.empty() || first.ranges == second.ranges
                                             ? first.ranges
                                             : unite_ranges(first.ranges, second.ranges)});
      });
  return united;
}

Forecast forecast_tables(const ForecastInput& input) {
  TableForecaster forecaster(input);
  return forecaster.has_holdings() ? forecaster.build_standby_forecast()
                                   : forecaster.build_forecast();
}

}  // namespace flowstitch::controller

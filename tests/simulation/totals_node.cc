// Saves a collector's long-term totals, and compares them with the flows that were once retained.
#include <algorithm>

#include "collector/totals/series_reader.h"
#include "tests/simulation/fiber_store.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kSimulatedStepEpochCount = 3;

// The services hold mutexes during quorum reads, so one fiber runs the saver and the checks.
class TotalsNode {
 public:
  TotalsNode(Cluster& cluster, Process& process, collector::ExpiryHold& hold)
      : cluster_(cluster),
        process_(process),
        saver_(
            context_, summer_, totals_, hold, [] { return true; }, options_) {
    submit_round();
  }

 private:
  void submit_round() {
    const auto run_round = [this] {
      try {
        saver_.save_totals();
        const Epoch last = cluster_.timing.get_epoch(process_.get_time_us()) - 1;
        if (cluster_.pending_pipeline_checks.contains(context_.collector_index)) {
          check_totals(last);
          cluster_.pending_pipeline_checks.erase(context_.collector_index);
        } else if (cluster_.scheduler.draw_boolean(0.2)) {
          check_totals(last);
        }
      } catch (const UnavailableError&) {
        cluster_.checker.increment_counter("unavailable_answer");
      } catch (const CorruptDataError&) {
        cluster_.checker.increment_counter("corrupt_batch");
      }
    };
    executor_.submit_task(run_round, [this](int64_t) { submit_round(); });
  }

  // Merges the served epochs of `range` anew, and widens the bounds of their bytes.
  void observe_epochs(const EpochRange& range, bool raises_lower_bounds) {
    const auto snapshots = store_.read_retained(range.first - 1, range.last);
    for (size_t index = 0; index < snapshots.size(); ++index) {
      const Epoch epoch = snapshots[index]->epoch;
      if (epoch < std::max(range.first, store_.get_first_served_epoch())) continue;
      const bool has_previous = index > 0 && snapshots[index - 1]->epoch + 1 == epoch;
      const collector::MergeInput input{snapshots[index],
                                        has_previous ? snapshots[index - 1] : nullptr};
      uint64_t bytes = 0;
      collector::MergedEpoch(input, SharedBytes(collector::merge_epoch(input, cluster_.timing, {})))
          .scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> rows) {
            for (const FlowRow& row : rows) bytes += row.counters.bytes;
          });
      Cluster::ObservedBytes& observed =
          cluster_.observed_bytes[{context_.get_local_shard(), epoch}];
      // A piece takes no late record once one of its epochs has expired.
      const bool is_step_served = get_step(epoch).first >= store_.get_first_served_epoch();
      observed.is_required |= raises_lower_bounds && is_step_served;
      observed.least =
          raises_lower_bounds && is_step_served ? bytes : std::min(observed.least, bytes);
      observed.greatest = std::max(observed.greatest, bytes);
    }
  }

  EpochRange get_step(Epoch epoch) const {
    return collector::get_step_epochs(cluster_.timing, options_.step_us, epoch);
  }

  void check_totals(Epoch last) {
    const uint16_t shard = context_.get_local_shard();
    const EpochRange range{kFirstSimulatedEpoch, last};
    if (range.get_epoch_count() == 0) return;
    observe_epochs(range, /*raises_lower_bounds=*/true);
    const auto earlier_bytes = cluster_.observed_bytes;
    const std::vector<std::string> keys = {""};
    std::map<Epoch, collector::Cell> actual;  // By the first epoch of the step.
    const pb::TotalsList answer = reader_.read_series({collector::kProtocolSeries, range}, keys);
    for (const pb::Totals& day : answer.totals()) {
      collector::SeriesSet set = collector::make_day_set(cluster_.timing, day);
      set.add_totals(day, collector::kProtocolSeries);
      for (const auto& [step, cell] : set.get_series().at("")) {
        actual[cluster_.timing.get_epoch(day.start_us() + step * day.step_us())] = cell;
      }
    }
    for (EpochRange step = get_step(range.first); step.first <= last;
         step = get_step(step.last + 1)) {
      uint64_t least = 0;
      uint64_t greatest = 0;
      uint64_t required_count = 0;
      for (Epoch epoch = step.first; epoch <= step.last; ++epoch) {
        const Cluster::ObservedBytes& observed = cluster_.observed_bytes[{shard, epoch}];
        greatest += observed.greatest;
        const auto earlier = earlier_bytes.find({shard, epoch});
        if (epoch > last || earlier == earlier_bytes.end() || !earlier->second.is_required)
          continue;
        least += std::min(earlier->second.least, observed.least);
        ++required_count;
      }
      check_step(step, actual[step.first], {least, greatest}, required_count);
    }
  }

  void check_step(const EpochRange& step, const collector::Cell& actual,
                  std::pair<uint64_t, uint64_t> bounds, uint64_t required_count) {
    const bool has_expired = step.first < store_.get_first_served_epoch();
    if (actual.bytes > 0)
      cluster_.checker.increment_counter(has_expired ? "expired_totals" : "retained_totals");
    const std::string description =
        fmt::format("collector {} has {} bytes in {} epochs from {} on, expected {} to {} in {}",
                    context_.collector_index, actual.bytes, actual.epoch_count, step.first,
                    bounds.first, bounds.second, required_count);
    if (actual.bytes > bounds.second)
      cluster_.checker.add_violation(Property::kBoundedTotals, description);
    // A store above its size limit waits only briefly for totals.
    if (has_expired && has_size_limit()) return;
    if (actual.bytes < bounds.first || actual.epoch_count < required_count) {
      cluster_.checker.add_violation(Property::kSavedTotals, description);
    }
  }

  bool has_size_limit() const {
    const auto limits =
        std::span(cluster_.storage.limits)
            .subspan(size_t{context_.get_local_shard()} * kReplicaCount, kReplicaCount);
    return std::ranges::any_of(
        limits, [](const auto& limit) { return limit.retention_bytes != UINT64_MAX; });
  }

  Timing get_merge_timing() const {
    Timing timing = cluster_.timing;
    if (cluster_.bug == InjectedBug::kWrongOverlays) timing.path_delay_us = -timing.epoch_us;
    return timing;
  }

  Cluster& cluster_;
  Process& process_;
  FiberExecutor& executor_ = process_.add_executor(cluster_.timing.epoch_us / 4);
  FiberStore store_{cluster_, process_, executor_};
  const Deployment deployment_{.timing = cluster_.timing,
                               .routers = std::vector<RouterConfig>(cluster_.get_router_count()),
                               .collectors = std::vector<CollectorConfig>(kReplicaCount)};
  collector::HistoryBuilder histories_{cluster_.timing, cluster_.traffic.get_states()[0].topology,
                                       std::vector<bool>(cluster_.get_router_count(), true)};
  const collector::ApiContext context_{deployment_, process_.get_host().id.index, store_,
                                       histories_, [this] { return process_.get_time_us(); }};
  const collector::TotalsOptions options_{kSimulatedStepEpochCount * cluster_.timing.epoch_us,
                                          /*has_index_files=*/false};
  collector::MergeService merges_{get_merge_timing(), store_, histories_, {}};
  // It asks for the figures within the snapshot of each sum, so every input is observed.
  const collector::StepSummer summer_{context_, merges_,
                                      [this](const EpochRange& range) {
                                        observe_epochs(range, /*raises_lower_bounds=*/false);
                                        return std::vector<collector::EpochFigures>();
                                      },
                                      options_};
  collector::TotalsStore totals_{store_};
  collector::TotalsSaver saver_;
  const collector::SeriesReader reader_{context_, summer_, totals_, {}, options_};
};

}  // namespace

void start_collector_with_totals(Cluster& cluster, Process& process) {
  auto& hold = process.add_component<collector::ExpiryHold>();
  cluster.storage.limits[process.get_host().id.index].totals.hold =
      cluster.bug == InjectedBug::kUnheldExpiry ? nullptr : &hold;
  start_collector(cluster, process);
  process.add_component<TotalsNode>(cluster, process, hold);
}

}  // namespace flowstitch::simulation

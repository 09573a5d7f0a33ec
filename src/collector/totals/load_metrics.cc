#include "collector/totals/load_metrics.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "collector/totals/series_keys.h"

namespace flowstitch::collector {
namespace {

// An older epoch gives no metrics, so that no rate outlives an outage.
constexpr Epoch kMaxMetricAgeEpochCount = 3;
constexpr int64_t kMetricUpdatesPerEpoch = 4;

// A series that was not counted for the whole epoch has no rate, rather than one that is too low.
void add_load_metrics(const Deployment& deployment, const pb::Totals& totals, SeriesTable table,
                      Metrics& metrics) {
  std::map<std::string, Cell> cells;
  std::vector<StepCell> buffer;
  visit_blocks(totals.tables(table), [&](const std::string& key, std::string_view block) {
    decode_block(block, 1, buffer);
    cells[key] = buffer[0].cell;
  });
  const char* subject = table == kLinkSeries ? "link" : "port";
  for (const bool is_bits : {true, false}) {
    const char* unit = is_bits ? "bits" : "packets";
    Metric metric{fmt::format("{}_{}_per_second", subject, unit),
                  fmt::format("The {} of a {} per second in the last epoch", unit, subject)};
    for (const auto& [key, cell] : cells) {
      const auto values = describe_series(deployment, table, key);
      const auto completeness = cells.find(get_completeness_key(table, key));
      const uint64_t difference =
          completeness == cells.end() ? 0 : completeness->second.incomplete_count;
      if (values.empty() || cells.at("").incomplete_count + difference != 0) continue;
      metric.labels.clear();
      for (const std::string& column : get_series_kind(table).key_columns) {
        metric.labels.emplace_back(column, values[metric.labels.size()]);
      }
      metric.value = static_cast<double>(is_bits ? 8 * cell.bytes : cell.packets) /
                     convert_to_seconds(deployment.timing.epoch_us);
      metrics.push_back(metric);
    }
  }
}

}  // namespace

Step LoadMetrics::make_step() {
  return {.name = "load_metrics",
          .worker = Worker::kSummary,
          .interval_us = context_.deployment.timing.epoch_us / kMetricUpdatesPerEpoch,
          .run_task = [this](const StepTask& /*task*/) {
            update_metrics();
            return StepResult::kDone;
          }};
}

void LoadMetrics::update_metrics() {
  if (context_.get_local_shard() != 0) return;
  const Timing& timing = context_.deployment.timing;
  const Epoch open_epoch = timing.get_epoch(context_.get_time_us());
  const Epoch first = open_epoch - kMaxMetricAgeEpochCount;
  const auto epochs =
      list_epoch_identities(context_.store.list_local_epochs(first - 1, open_epoch - 1), first);
  for (const EpochIdentity& identity : epochs | std::views::reverse) {
    if (identity == identity_) return;  // Only this thread writes it.
    const auto totals = summer_.sum_epochs(
        {identity.epoch, identity.epoch}, {&identity, 1}, timing.epoch_us,
        SeriesTables().set(kLinkSeries).set(kPortSeries), MissingRollups::kWait, {});
    if (!totals) continue;
    Metrics metrics;
    for (const SeriesTable table : {kLinkSeries, kPortSeries}) {
      add_load_metrics(context_.deployment, *totals, table, metrics);
    }
    const std::scoped_lock lock(mutex_);
    identity_ = identity;
    metrics_ = std::move(metrics);
    return;
  }
}

void LoadMetrics::collect_metrics(Metrics& metrics) const {
  const Epoch open_epoch = context_.deployment.timing.get_epoch(context_.get_time_us());
  const std::scoped_lock lock(mutex_);
  if (identity_.epoch + kMaxMetricAgeEpochCount < open_epoch) return;
  metrics.insert(metrics.end(), metrics_.begin(), metrics_.end());
}

}  // namespace flowstitch::collector

#include "collector/totals/series_rows.h"

#include <algorithm>

#include "collector/billing/billing_store.h"
#include "collector/billing/statement.h"
#include "collector/totals/series_keys.h"

namespace flowstitch::collector {

template <typename Visit>
void SeriesRows::visit_cells(const Period& period, const Part& part, const std::string& key,
                             std::vector<StepCell>& buffer, const Visit& visit) {
  const auto block = part.blocks.find(key);
  if (block == part.blocks.end()) return;
  const pb::Totals& totals = *part.totals;
  decode_block(block->second, totals.step_count(), buffer);
  const auto factor = static_cast<uint32_t>(period.step_us / totals.step_us());
  const auto first =
      static_cast<uint32_t>((period.steps[0].start_us - totals.start_us()) / period.step_us);
  for (const auto& [step, cell] : buffer) {
    const uint32_t index = (factor == 1 ? step : step / factor) - first;
    if (index < period.steps.size()) visit(index, cell);
  }
}

SeriesRows::SeriesRows(const Deployment& deployment, const SeriesQuery& query, int64_t step_us,
                       int64_t interval_us, std::vector<pb::TotalsList> answers)
    : deployment_(deployment),
      query_(query),
      step_us_(step_us),
      interval_us_(interval_us),
      answers_(std::move(answers)) {
  const Timing& timing = deployment.timing;
  const int64_t end_us = timing.get_start_us(query.range.last) + 1;
  std::vector<int> positions(answers_.size());
  for (int64_t start_us = timing.get_start_us(query.range.first); start_us < end_us;) {
    const int64_t period_end_us =
        query.is_by_epoch ? end_us : std::min(end_us, (start_us / kDayUs + 1) * kDayUs);
    std::vector<Part> parts(answers_.size());
    for (size_t shard = 0; shard < answers_.size(); ++shard) {
      const auto& days = answers_[shard].totals();
      if (positions[shard] == days.size() || days[positions[shard]].start_us() >= period_end_us)
        continue;
      Part& part = parts[shard];
      part.totals = &days[positions[shard]++];
      visit_blocks(
          part.totals->tables(query.table),
          [&](const std::string& key, std::string_view block) { part.blocks[key] = block; });
    }
    add_period(std::exchange(start_us, period_end_us), period_end_us, std::move(parts));
  }
  for (Interval& interval : intervals_) {
    interval.expected_coverage /= static_cast<double>(std::max<uint64_t>(interval.epoch_count, 1));
  }
}

void SeriesRows::add_period(int64_t start_us, int64_t end_us, std::vector<Part> parts) {
  const Timing& timing = deployment_.timing;
  Period& period = periods_.emplace_back(Period{step_us_, {}, std::move(parts)});
  for (const Part& part : period.parts) {
    if (part.totals != nullptr) period.step_us = std::max(period.step_us, part.totals->step_us());
  }
  if (interval_us_ % period.step_us != 0) {
    throw InputError("only hourly totals remain of {}; use an interval that is a multiple of 1h",
                     format_time(start_us).substr(0, 10));
  }
  for (start_us -= start_us % period.step_us; start_us < end_us; start_us += period.step_us) {
    const int64_t interval_start_us = start_us - (interval_us_ > 0 ? start_us % interval_us_ : 0);
    if (intervals_.empty() ||
        (interval_us_ > 0 && intervals_.back().start_us != interval_start_us)) {
      intervals_.push_back({interval_start_us});
    }
    const EpochRange epochs = select_started_epochs(timing, start_us, start_us + period.step_us);
    const EpochRange expected{std::max(epochs.first, query_.range.first),
                              std::min(epochs.last, query_.range.last)};
    period.steps.push_back({start_us, static_cast<uint32_t>(intervals_.size() - 1),
                            static_cast<uint32_t>(period.step_us / step_us_),
                            static_cast<uint32_t>(expected.get_epoch_count())});
  }
  add_step_coverage(period);
}

// An epoch that a shard should have, but has no totals of, is incomplete and has coverage 0.
void SeriesRows::add_step_coverage(Period& period) {
  const Timing& timing = deployment_.timing;
  const size_t step_count = period.steps.size();
  std::vector<std::vector<Cell>> sums(period.parts.size(), std::vector<Cell>(step_count));
  std::vector<StepCell> buffer;
  for (size_t shard = 0; shard < period.parts.size(); ++shard) {
    period.parts[shard].incomplete_counts.resize(step_count);
    visit_cells(period, period.parts[shard], "", buffer, [&](size_t index, const Cell& cell) {
      TimeStep& step = period.steps[index];
      sums[shard][index].add_cell(cell);
      step.stored_epoch_count =
          std::max<uint32_t>(step.stored_epoch_count, sums[shard][index].epoch_count);
      step.epoch_count = std::max(step.epoch_count, step.stored_epoch_count);
    });
  }
  for (size_t index = 0; index < step_count; ++index) {
    const TimeStep& step = period.steps[index];
    Interval& interval = intervals_[step.interval];
    const Epoch end =
        std::min(timing.get_epoch(step.start_us + period.step_us - 1), query_.range.last) + 1;
    double expected_coverage = 1;
    for (size_t shard = 0; shard < period.parts.size(); ++shard) {
      const Epoch first = deployment_.collectors.at(shard * kReplicaCount).first_epoch;
      const uint64_t epoch_count = std::min<uint64_t>(step.epoch_count, end - std::min(first, end));
      if (epoch_count == 0) continue;
      const Cell& sum = sums[shard][index];
      const uint64_t missing_count = epoch_count - std::min(sum.epoch_count, epoch_count);
      period.parts[shard].incomplete_counts[index] =
          static_cast<int64_t>(missing_count + sum.incomplete_count);
      const uint64_t covered_ppm = missing_count > 0 ? 0 : kPartsPerMillion - sum.max_uncovered_ppm;
      interval.min_coverage =
          std::min(interval.min_coverage, static_cast<double>(covered_ppm) / kPartsPerMillion);
      expected_coverage =
          std::min(expected_coverage, static_cast<double>(sum.expected_coverage_ppm) /
                                          static_cast<double>(kPartsPerMillion * epoch_count));
    }
    interval.expected_coverage += expected_coverage * step.epoch_count;
    interval.epoch_count += step.epoch_count;
    interval.stored_epoch_count += step.stored_epoch_count;
    if (step.stored_epoch_count > 0) interval.weight += step.weight;
  }
}

std::vector<SeriesRow> SeriesRows::compute_rows(const std::string& key) const {
  struct StepSum {
    uint64_t bytes = 0;
    uint64_t peak_bps = 0;
    int64_t incomplete_count = 0;
  };
  const std::string completeness_key = get_completeness_key(query_.table, key);
  std::vector<SeriesRow> rows(intervals_.size());
  std::vector<StepCell> buffer;
  std::vector<StepSum> sums;
  std::vector<int64_t> incomplete_counts;
  std::optional<PercentileTracker> percentile;
  for (const Period& period : periods_) {
    sums.assign(period.steps.size(), {});
    for (const Part& part : period.parts) {
      incomplete_counts = part.incomplete_counts;
      const auto add_incomplete_count = [&](size_t index, const Cell& cell) {
        incomplete_counts[index] += static_cast<int64_t>(cell.incomplete_count);
      };
      visit_cells(period, part, key, buffer, [&](size_t index, const Cell& cell) {
        SeriesRow& row = rows[period.steps[index].interval];
        row.packets += cell.packets;
        row.flow_count += cell.flow_count;
        row.sample_count += cell.sample_count;
        sums[index].bytes += cell.bytes;
        sums[index].peak_bps = std::max(sums[index].peak_bps, cell.peak_bps);
        add_incomplete_count(index, cell);
      });
      if (completeness_key != key)
        visit_cells(period, part, completeness_key, buffer, add_incomplete_count);
      for (size_t index = 0; index < sums.size(); ++index) {
        sums[index].incomplete_count =
            std::max(sums[index].incomplete_count, incomplete_counts[index]);
      }
    }
    for (size_t index = 0; index < sums.size(); ++index) {
      const TimeStep& step = period.steps[index];
      SeriesRow& row = rows[step.interval];
      row.bytes += sums[index].bytes;
      row.incomplete_count += sums[index].incomplete_count;
      if (step.stored_epoch_count == 0) continue;
      const uint64_t rate =
          compute_bps(sums[index].bytes, step.stored_epoch_count, deployment_.timing);
      if (const uint64_t peak = std::max(rate, sums[index].peak_bps); peak > row.peak_bps) {
        row.peak_bps = peak;
        row.peak_start_us = step.start_us;
      }
      const uint64_t rate_count = intervals_[step.interval].weight;
      if (!percentile) percentile.emplace(rate_count);
      for (uint32_t count = 0; count < step.weight; ++count) percentile->add_rate(rate);
      if (percentile->get_rate_count() < rate_count) continue;
      row.p95_bps = percentile->compute_95th_percentile();
      percentile.reset();
    }
  }
  return rows;
}

}  // namespace flowstitch::collector

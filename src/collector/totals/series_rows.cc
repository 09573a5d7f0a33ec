#include "collector/totals/series_rows.h"

#include <algorithm>

#include "collector/billing/billing_store.h"
#include "collector/totals/series_keys.h"

namespace flowstitch::collector {

template <typename Visit>
void SeriesRows::visit_steps(const Period& period, const Part& part,
                             std::span<const uint32_t> steps, const Visit& visit) {
  const pb::Totals& totals = *part.totals;
  const auto factor = static_cast<uint32_t>(period.step_us / totals.step_us());
  const auto first =
      static_cast<uint32_t>((period.steps[0].start_us - totals.start_us()) / period.step_us);
  const size_t step_count = period.steps.size();
  for (size_t position = 0; position < steps.size(); ++position) {
    uint32_t step = steps[position];
    if (factor > 1) [[unlikely]] {
      step /= factor;
    }
    if (step - first < step_count) visit(step - first, position);
  }
}

void SeriesRows::add_block(const Period& period, const Part& part, const std::string& key,
                           StepSums& sums, std::span<SeriesRow> rows) {
  const auto block = part.blocks.find(key);
  if (block == part.blocks.end()) return;
  BlockReader reader(block->second, part.totals->step_count());
  std::span<const uint64_t> values;
  const auto read_column = [&](uint64_t Cell::*member) {
    values = reader.read_column(member);
    return !values.empty();
  };
  const auto visit_values = [&](const auto& visit) {
    visit_steps(period, part, reader.get_steps(),
                [&, values](size_t index, size_t position) { visit(index, values[position]); });
  };
  const auto add_count = [&](uint64_t Cell::*member, uint64_t SeriesRow::*count) {
    if (!read_column(member)) return;
    uint32_t interval = period.steps[0].interval;
    uint64_t sum = 0;
    visit_values([&, steps = period.steps.data()](size_t index, uint64_t value) {
      if (steps[index].interval != interval) {
        rows[std::exchange(interval, steps[index].interval)].*count += std::exchange(sum, 0);
      }
      sum += value;
    });
    rows[interval].*count += sum;
  };
  if (read_column(&Cell::bytes)) {
    visit_values([&](size_t index, uint64_t value) { sums.bytes[index] += value; });
  }
  add_count(&Cell::packets, &SeriesRow::packets);
  add_count(&Cell::flow_count, &SeriesRow::flow_count);
  add_count(&Cell::sample_count, &SeriesRow::sample_count);
  if (read_column(&Cell::incomplete_count)) {
    sums.part_counts.resize(period.steps.size());
    visit_values([&](size_t index, uint64_t value) {
      sums.part_counts[index] += static_cast<int64_t>(value);
    });
  }
  if (read_column(&Cell::peak_bps)) {
    sums.peak_bps.resize(period.steps.size());
    visit_values([&](size_t index, uint64_t value) {
      sums.peak_bps[index] = std::max(sums.peak_bps[index], value);
    });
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
  std::vector<StepCell> cells;
  std::vector<uint32_t> steps;
  for (size_t shard = 0; shard < period.parts.size(); ++shard) {
    Part& part = period.parts[shard];
    part.incomplete_counts.resize(step_count);
    part.missing_counts.resize(step_count);
    const auto block = part.blocks.find("");
    if (block == part.blocks.end()) continue;
    decode_block(block->second, part.totals->step_count(), cells);
    steps.resize(cells.size());
    std::ranges::transform(cells, steps.begin(), &StepCell::step);
    visit_steps(period, part, steps, [&](size_t index, size_t position) {
      TimeStep& step = period.steps[index];
      sums[shard][index].add_cell(cells[position].cell);
      step.stored_epoch_count =
          std::max<uint32_t>(step.stored_epoch_count, sums[shard][index].epoch_count);
      step.epoch_count = std::max(step.epoch_count, step.stored_epoch_count);
    });
  }
  for (size_t index = 0; index < step_count; ++index) {
    TimeStep& step = period.steps[index];
    step.stored_seconds = compute_seconds(step.stored_epoch_count, timing);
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
      Part& part = period.parts[shard];
      part.incomplete_counts[index] = static_cast<int64_t>(sum.incomplete_count);
      part.missing_counts[index] = static_cast<int64_t>(missing_count);
      part.is_complete &= missing_count == 0 && sum.incomplete_count == 0;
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

// The pairs of an epoch lie on one shard, so the shards' counts add up. The other tables have each
// epoch on every shard.
void SeriesRows::add_incomplete_counts(const Part& part, StepSums& sums) const {
  if (part.is_complete && sums.part_counts.empty()) return;
  const bool are_epochs_disjoint = query_.table == kPairSeries;
  sums.part_counts.resize(sums.bytes.size());
  sums.incomplete_counts.resize(sums.bytes.size());
  for (size_t index = 0; index < sums.bytes.size(); ++index) {
    sums.part_counts[index] += part.incomplete_counts[index];
    const int64_t count = are_epochs_disjoint ? 0 : std::exchange(sums.part_counts[index], 0);
    sums.incomplete_counts[index] =
        std::max(sums.incomplete_counts[index], part.missing_counts[index] + count);
  }
}

// `percentile` has the rates of an interval that continues from the previous period.
void SeriesRows::add_steps(const Period& period, const StepSums& sums, std::span<SeriesRow> rows,
                           std::optional<PercentileTracker>& percentile) const {
  const std::span<const TimeStep> steps = period.steps;
  const std::span<const uint64_t> bytes = sums.bytes;
  const std::span<const uint64_t> peaks = sums.peak_bps;
  for (size_t index = 0; index < sums.incomplete_counts.size(); ++index) {
    rows[steps[index].interval].incomplete_count += std::min<int64_t>(
        sums.incomplete_counts[index] + sums.part_counts[index], steps[index].epoch_count);
  }
  for (size_t index = 0; index < steps.size();) {
    const uint32_t interval = steps[index].interval;
    const uint64_t rate_count = intervals_[interval].weight;
    if (!percentile) percentile.emplace(rate_count);
    SeriesRow row = rows[interval];
    for (; index < steps.size() && steps[index].interval == interval; ++index) {
      const TimeStep& step = steps[index];
      row.bytes += bytes[index];
      if (step.stored_epoch_count == 0) continue;
      const uint64_t rate = compute_bps(static_cast<double>(bytes[index]), step.stored_seconds);
      if (const uint64_t peak = std::max(rate, peaks.empty() ? 0 : peaks[index]);
          peak > row.peak_bps) {
        row.peak_bps = peak;
        row.peak_start_us = step.start_us;
      }
      for (uint32_t count = 0; count < step.weight; ++count) percentile->add_rate(rate);
    }
    const size_t added_count = percentile->get_rate_count();
    if (added_count > 0 && added_count == rate_count) {
      row.p95_bps = percentile->compute_95th_percentile();
    }
    if (added_count == 0 || added_count == rate_count) percentile.reset();
    rows[interval] = row;
  }
}

std::vector<SeriesRow> SeriesRows::compute_rows(const std::string& key) const {
  const std::string completeness_key = get_completeness_key(query_.table, key);
  std::vector<SeriesRow> rows(intervals_.size());
  StepSums sums;
  std::optional<PercentileTracker> percentile;
  for (const Period& period : periods_) {
    sums.bytes.assign(period.steps.size(), 0);
    sums.peak_bps.clear();
    sums.incomplete_counts.clear();
    sums.part_counts.clear();
    for (const Part& part : period.parts) {
      add_block(period, part, key, sums, rows);
      if (completeness_key != key) add_block(period, part, completeness_key, sums, rows);
      add_incomplete_counts(part, sums);
    }
    add_steps(period, sums, rows, percentile);
  }
  return rows;
}

}  // namespace flowstitch::collector

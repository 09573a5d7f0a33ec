#include "collector/totals/series_reader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "collector/billing/billing_store.h"
#include "common/base/cancellation.h"
#include "common/base/log.h"

namespace flowstitch::collector {

constexpr size_t kMaxCachedSumCount = 256;
// Coverage also depends on other shards, which the digests do not show.
constexpr int64_t kCachedCoverageUs = 4 * kSecondUs;

struct SeriesReader::DayPlan {
  EpochRange day;
  EpochDigest partition;  // Its digest is 0 if the day has no saved totals.
  // Empty if all of the partition counts, because no epoch of the day is served.
  std::optional<std::vector<Piece>> pieces;
  std::vector<PlannedRange> unsaved_ranges;
  std::vector<pb::Totals> unsaved_totals;
};

pb::Totals SeriesReader::sum_range(const SeriesQuery& query, const PlannedRange& planned,
                                   int64_t step_us) const {
  const auto sum_epochs = [&](const ThreadOptions& threads) {
    return summer_
        .sum_epochs(planned.range, planned.epochs, step_us, SeriesTables().set(query.table),
                    MissingRollups::kScan, query.cancellation, threads)
        .value_or(pb::Totals());
  };
  const bool has_ports = query.table == kSourcePortSeries || query.table == kDestinationPortSeries;
  if (query.table != kPairSeries && !has_ports) return sum_epochs({});
  const auto [first, last] = planned.range;
  const SumKey key(query.table, step_us, first, last,
                   hash_epoch_digests(
                       read_epoch_identities(context_.store, first - 1, last + kSampleScanMargin)),
                   has_ports ? context_.get_time_us() / kCachedCoverageUs : 0);
  std::unique_lock lock(mutex_);
  if (const auto entry = sums_.find(key); entry != sums_.end()) return entry->second;
  lock.unlock();
  pb::Totals totals = sum_epochs(threads_);
  lock.lock();
  if (sums_.size() >= kMaxCachedSumCount) sums_.clear();
  return sums_[key] = std::move(totals);
}

void SeriesReader::visit_epochs(const SeriesQuery& query, const DayVisitor& visitor) const {
  const SnapshotScope scope(
      context_.pin_period({query.range.first, query.range.last + kSampleScanMargin}));
  const auto epochs = read_epoch_identities(context_.store, query.range.first, query.range.last);
  std::vector<pb::Totals> parts(epochs.size());
  run_tasks(epochs.size(), threads_, [&](size_t index, size_t /*thread_index*/) {
    const Epoch epoch = epochs[index].epoch;
    parts[index] = sum_range(query, {{epoch, epoch}, {&epochs[index], 1}}, timing_.epoch_us);
  });
  visitor.read_parts({timing_, timing_.get_start_us(query.range.first), timing_.epoch_us,
                      static_cast<uint32_t>(query.range.get_epoch_count())},
                     parts);
}

void SeriesReader::visit_days(const SeriesQuery& query, const DayVisitor& visitor) const {
  if (query.is_by_epoch) return visit_epochs(query, visitor);
  ObjectStore& store = context_.store;
  // As in TotalsSaver::save_day, the boundary is read first, and the inputs last.
  const Epoch last_ended = timing_.get_epoch(context_.get_time_us()) - 1;
  const EpochRange served{
      std::max(get_step_epochs(timing_, step_us_, query.range.first).first,
               store.get_first_served_epoch()),
      std::min(get_step_epochs(timing_, step_us_, query.range.last).last, last_ended)};
  const auto saved_snapshot = store.pin_epochs(kFirstTotalsPartition, kFirstTimedEpoch - 1);
  const auto input_snapshot = context_.pin_period({served.first, served.last + kSampleScanMargin});
  std::vector<EpochIdentity> epochs;
  if (served.get_epoch_count() > 0) {
    const SnapshotScope scope(input_snapshot);
    epochs = read_epoch_identities(store, served.first, served.last + 1);
    if (store.get_first_served_epoch() > served.first && !epochs.empty()) {
      return visit_days(query, visitor);
    }
  }

  const SnapshotScope scope(saved_snapshot);
  std::map<Epoch, uint64_t> digests;
  for (const auto [partition, digest] :
       store.read_quorum_digests(kFirstTotalsPartition, kFirstTimedEpoch - 1)) {
    digests[partition] = digest;
  }
  std::vector<DayPlan> plans;
  const Epoch last_day = timing_.get_start_us(query.range.last) / kDayUs;
  const Epoch first_day = std::max<Epoch>(timing_.get_start_us(query.range.first) / kDayUs,
                                          last_day - last_day % kTotalsDayCount);
  for (Epoch day = first_day; day <= last_day; ++day) {
    const int64_t start_us = static_cast<int64_t>(day) * kDayUs;
    DayPlan plan{select_started_epochs(timing_, start_us, start_us + kDayUs)};
    const EpochRange served_day{std::max(served.first, plan.day.first),
                                std::min(served.last, plan.day.last)};
    const auto day_epochs = select_identities(epochs, served_day);
    Epoch partition = get_totals_partition(kFiveMinutes, day);
    if (!digests.contains(partition) && day_epochs.empty()) {
      partition = get_totals_partition(kHourly, day);
    }
    plan.partition = {partition, digests.contains(partition) ? digests[partition] : 0};
    if (!day_epochs.empty()) {
      const auto saved = store_.read_pieces(partition);
      plan.pieces.emplace();
      for (const PlannedRange& planned :
           plan_pieces(timing_, step_us_, saved->pieces, epochs, served_day)) {
        if (planned.piece == nullptr) plan.unsaved_ranges.push_back(planned);
        if (planned.piece != nullptr) plan.pieces->push_back(*planned.piece);
      }
      plan.unsaved_totals.resize(plan.unsaved_ranges.size());
    }
    if (plan.partition.digest != 0 || plan.pieces) plans.push_back(std::move(plan));
  }
  run_tasks(plans.size(), threads_, [&](size_t index, size_t /*thread_index*/) {
    if (plans[index].unsaved_ranges.empty()) visit_day(query, plans[index], visitor);
  });
  for (DayPlan& plan : plans) {
    if (plan.unsaved_ranges.empty()) continue;
    run_tasks(plan.unsaved_ranges.size(), threads_, [&](size_t index, size_t /*thread_index*/) {
      const SnapshotScope input_scope(input_snapshot);
      plan.unsaved_totals[index] = sum_range(query, plan.unsaved_ranges[index], step_us_);
    });
    visit_day(query, plan, visitor);
  }
}

void SeriesReader::visit_day(const SeriesQuery& query, DayPlan& plan,
                             const DayVisitor& visitor) const {
  check_not_cancelled(query.cancellation);
  const Epoch partition = plan.partition.epoch;
  try {
    const auto file = has_day_files_ && plan.unsaved_ranges.empty()
                          ? DayFile::open_file(context_.store, plan.partition)
                          : std::nullopt;
    if (file && visitor.read_file(*file, plan.day)) return;
  } catch (const CorruptDataError& error) {
    log_warning("deleting the day file of partition {}: {}", partition, error.what());
    DayFile::remove_file(context_.store, partition);
  }
  std::vector<Piece> pieces = plan.pieces ? *plan.pieces : store_.read_pieces(partition)->pieces;
  if (get_resolution(partition) == kFiveMinutes) {
    const Epoch first = get_step_epochs(timing_, step_us_, query.range.first).first;
    const Epoch last = get_step_epochs(timing_, step_us_, query.range.last).last;
    std::erase_if(pieces, [&](const Piece& piece) {
      return piece.range.last < first || piece.range.first > last;
    });
  }
  std::vector<pb::Totals> parts =
      store_.read_totals(partition, pieces, SeriesTables().set(query.table));
  std::ranges::move(plan.unsaved_totals, std::back_inserter(parts));
  plan.unsaved_totals.clear();
  std::ranges::sort(parts, {}, &pb::Totals::first_epoch);
  if (!parts.empty()) visitor.read_parts(make_day_set(timing_, parts.front()), parts);
}

pb::TotalsList SeriesReader::rank_series(
    const SeriesQuery& query, size_t count,
    const std::function<bool(const std::string& key)>& is_selected) const {
  // A year's sum of bytes can exceed 64 bits.
  struct Size {
    double bytes = 0;
    double flow_count = 0;

    auto operator<=>(const Size&) const = default;
  };
  absl::flat_hash_map<std::string, Size> sizes;
  std::mutex mutex;
  const auto add_table = [&](std::string_view table, uint32_t step_count,
                             const std::function<bool(uint32_t step)>& is_in_range) {
    std::vector<StepCell> cells;
    const std::scoped_lock lock(mutex);
    visit_blocks(table, [&](const std::string& key, std::string_view block) {
      decode_block(block, step_count, cells);
      for (const auto& [step, cell] : cells) {
        if (!is_in_range(step)) continue;
        Size& size = sizes[key];
        size.bytes += static_cast<double>(cell.bytes);
        size.flow_count += static_cast<double>(cell.flow_count);
      }
    });
  };
  const auto read_file = [&](const DayFile& file, const EpochRange& day) {
    if (day.first < query.range.first || day.last > query.range.last) return false;
    add_table(file.read_sums(query.table), 1, [](uint32_t /*step*/) { return true; });
    return true;
  };
  const auto read_parts = [&](const SeriesSet& /*set*/, std::span<const pb::Totals> parts) {
    for (const pb::Totals& part : parts) {
      add_table(part.tables(query.table), part.step_count(), [&](uint32_t step) {
        const int64_t start_us = part.start_us() + step * part.step_us();
        return start_us <= timing_.get_start_us(query.range.last) &&
               start_us + part.step_us() > timing_.get_start_us(query.range.first);
      });
    }
  };
  visit_days(query, {read_file, read_parts});

  std::vector<std::pair<Size, const std::string*>> ranking;
  ranking.reserve(sizes.size());
  for (const auto& [key, size] : sizes) ranking.emplace_back(size, &key);
  std::ranges::sort(ranking, [](const auto& left, const auto& right) {
    return std::tie(right.first, *left.second) < std::tie(left.first, *right.second);
  });
  pb::TotalsList list;
  for (const auto& [size, key] : ranking) {
    if (static_cast<size_t>(list.ranking_size()) == count) break;
    if (!is_selected(*key)) continue;
    pb::RankedSeries& series = *list.add_ranking();
    series.set_key(*key);
    series.set_bytes(size.bytes);
    series.set_flow_count(size.flow_count);
  }
  list.set_first_epoch(find_first_epoch());
  return list;
}

pb::TotalsList SeriesReader::read_series(const SeriesQuery& query,
                                         std::span<const std::string> keys) const {
  const absl::flat_hash_set<std::string> key_set(keys.begin(), keys.end());
  std::map<int64_t, pb::Totals> days;
  std::mutex mutex;
  const auto add_day = [&](pb::Totals totals) {
    const std::scoped_lock lock(mutex);
    days[totals.start_us()] = std::move(totals);
  };
  const auto read_file = [&](const DayFile& file, const EpochRange& /*day*/) {
    add_day(file.read_series(query.table, keys));
    return true;
  };
  const auto read_parts = [&](SeriesSet set, std::span<const pb::Totals> parts) {
    for (const pb::Totals& part : parts) {
      set.add_totals(part, query.table,
                     [&](const std::string& key) { return key_set.contains(key); });
    }
    pb::Totals totals = set.make_empty_totals();
    totals.set_tables(query.table, set.encode_series());
    add_day(std::move(totals));
  };
  visit_days(query, {read_file, read_parts});
  pb::TotalsList list;
  for (auto& [start_us, totals] : days) *list.add_totals() = std::move(totals);
  return list;
}

// visit_days has compared the partitions with a quorum, so the local lists suffice.
Epoch SeriesReader::find_first_epoch() const {
  const auto epochs = context_.store.list_local_epochs(kFirstTimedEpoch, INT64_MAX);
  Epoch first = epochs.empty() ? INT64_MAX : epochs.front().epoch;
  for (const Resolution resolution : kResolutions) {
    const auto partitions = store_.list_local_partitions(resolution);
    if (partitions.empty()) continue;
    const auto day = store_.read_pieces(partitions.front().epoch);
    if (!day->pieces.empty()) first = std::min(first, day->pieces.front().first_stored_epoch);
  }
  return first;
}

}  // namespace flowstitch::collector

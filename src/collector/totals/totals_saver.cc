#include "collector/totals/totals_saver.h"

#include <algorithm>
#include <ranges>

#include "collector/billing/billing_store.h"
#include "collector/totals/day_file.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kTotalsPollsPerEpoch = 4;
// Epochs this close to the requested expiry are saved in advance, so that it need not wait.
constexpr Epoch kAdvanceEpochCount = 4;
// A run ends after this time, so that it soon sees a changed request for expiry.
constexpr int64_t kMaxTotalsRunUs = 30 * kSecondUs;

// The parts of an unfinished step up to `last`. Epochs that expire later have a piece each, because
// a piece takes late records only while all of its epochs are retained.
std::vector<EpochRange> split_urgent_range(const EpochRange& range, Epoch requested_vote,
                                           Epoch last) {
  std::vector<EpochRange> parts;
  last = std::min(last, range.last);
  for (Epoch first = range.first; first <= last; first = parts.back().last + 1) {
    parts.push_back({first, std::clamp(requested_vote, first, last)});
  }
  return parts;
}

}  // namespace

pb::Totals sum_hours(const Timing& timing, std::span<const pb::Totals> parts) {
  pb::Totals hourly;
  for (size_t table = 0; table < kSeriesTableCount; ++table) {
    SeriesSet steps = make_day_set(timing, parts.front());
    for (const pb::Totals& part : parts) steps.add_totals(part, static_cast<SeriesTable>(table));
    const SeriesSet hours = steps.combine_steps(kHourLengthUs / parts.front().step_us());
    if (table == 0) hourly = hours.make_empty_totals();
    hourly.set_tables(static_cast<int>(table), hours.encode_series());
  }
  hourly.set_first_stored_epoch(parts.front().first_stored_epoch());
  hourly.set_first_epoch(parts.front().first_epoch());
  hourly.set_last_epoch(parts.back().last_epoch());
  return hourly;
}

Step TotalsSaver::make_step() {
  return {.name = "long_term_totals",
          .worker = Worker::kLongTerm,
          .interval_us = timing_.epoch_us / kTotalsPollsPerEpoch,
          .run_task = [this](const StepTask& task) {
            save_totals(task.stop);
            return StepResult::kDone;
          }};
}

void TotalsSaver::save_totals(const std::stop_token& stop) {
  const int64_t start_us = context_.get_time_us();
  const Epoch open_epoch = timing_.get_epoch(start_us);
  const auto epochs = context_.store.list_local_epochs(kFirstTimedEpoch, open_epoch - 2);
  // An existing partition proves that its writer found all three replicas upgraded.
  if (!are_peers_upgraded_() &&
      context_.store.list_local_epochs(kFirstTotalsPartition, kFirstTimedEpoch - 1).empty()) {
    unsaved_epoch_count_ = epochs.size();
    return;
  }
  const auto should_stop = [&] {
    return stop.stop_requested() || context_.get_time_us() - start_us > kMaxTotalsRunUs;
  };
  first_error_ = nullptr;
  uint64_t unsaved_count = 0;
  for (auto next = epochs.begin(); next != epochs.end() && !stop.stop_requested();) {
    const EpochRange day = get_step_epochs(timing_, kDayUs, next->epoch);
    const auto end = std::ranges::upper_bound(epochs, day.last, {}, &EpochDigest::epoch);
    auto count = static_cast<uint64_t>(end - std::exchange(next, end));
    try_action([&] { count = save_day(day, open_epoch, should_stop, stop); });
    unsaved_count += count;
  }
  unsaved_epoch_count_ = unsaved_count;

  const auto first_served_day =
      static_cast<Epoch>(timing_.get_start_us(context_.store.get_first_served_epoch()) / kDayUs);
  for (const EpochDigest& partition : store_.list_local_partitions(kFiveMinutes)) {
    const Epoch hourly = get_totals_partition(kHourly, partition.epoch);
    if (should_stop() || context_.store.get_first_served_epoch() == kFirstTimedEpoch ||
        partition.epoch >= get_totals_partition(kFiveMinutes, first_served_day)) {
      break;
    }
    if (context_.store.list_local_epochs(hourly, hourly).empty()) {
      try_action([&] { save_hourly_totals(partition); });
    }
  }
  for (const Resolution resolution : kResolutions) {
    const Epoch today = get_totals_partition(resolution, start_us / kDayUs);
    const auto partitions = store_.list_local_partitions(resolution);
    for (const EpochDigest& partition : partitions | std::views::reverse) {
      if (!options_.has_index_files || should_stop() || partition.epoch >= today) continue;
      try_action([&] { update_day_file(partition); });
    }
  }
  if (first_error_) std::rethrow_exception(first_error_);
}

// A step or a day that is unavailable must not delay the others.
void TotalsSaver::try_action(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error&) {
    if (!first_error_) first_error_ = std::current_exception();
  }
}

// The order of the reads matters. Expired epochs have their pieces, so those are read after the
// boundary. A piece with a greater version must have newer inputs, so those are read last.
uint64_t TotalsSaver::save_day(const EpochRange& day, Epoch open_epoch,
                               const std::function<bool()>& should_stop,
                               const std::stop_token& stop) {
  const EpochRange served{std::max(day.first, context_.store.get_first_served_epoch()),
                          std::min(day.last, open_epoch - 2)};
  if (served.get_epoch_count() == 0) return 0;
  const auto saved = store_.read_pieces(
      get_totals_partition(kFiveMinutes, timing_.get_start_us(day.first) / kDayUs));
  const int64_t version = std::max(context_.get_time_us(), saved->max_version + 1);
  const SnapshotScope scope(context_.pin_period({served.first, served.last + kSampleScanMargin}));
  const auto epochs = read_epoch_identities(context_.store, served.first, served.last + 1);
  if (context_.store.get_first_served_epoch() > served.first) return epochs.size();

  // Replica r waits r epochs longer, so it normally finds the totals of replica 0.
  const Epoch last_due = open_epoch - 3 - context_.collector_index % kReplicaCount;
  const Epoch requested_vote = hold_.get_requested_vote();
  const Epoch last_urgent = requested_vote + kAdvanceEpochCount;
  const auto save_range = [&](const EpochRange& range) {
    const auto inputs = select_identities(epochs, range);
    if (inputs.empty()) return inputs.size();
    const bool should_wait = options_.has_index_files && range.first > last_urgent;
    std::optional<pb::Totals> totals =
        summer_.sum_epochs(range, inputs, options_.step_us, summer_.get_local_tables(),
                           should_wait ? MissingRollups::kWait : MissingRollups::kScan, stop);
    if (!totals) return size_t{0};
    totals->set_version(version);
    totals->set_next_digest(find_next_digest(epochs, range));
    store_.write_totals(kFiveMinutes, *totals);
    hold_.release_epochs(inputs);
    return inputs.size();
  };
  uint64_t unsaved_count = 0;
  for (const PlannedRange& planned :
       plan_pieces(timing_, options_.step_us, saved->pieces, epochs, served)) {
    const EpochRange& range = planned.range;
    if (planned.piece != nullptr) {
      hold_.release_epochs(planned.epochs);
      continue;
    }
    unsaved_count += planned.epochs.size();
    if (should_stop()) continue;
    if (planned.is_replacement ||
        get_step_epochs(timing_, options_.step_us, range.first).last <= last_due) {
      try_action([&] { unsaved_count -= save_range(range); });
      continue;
    }
    for (const EpochRange& part : split_urgent_range(range, requested_vote, last_urgent)) {
      try_action([&] { unsaved_count -= save_range(part); });
    }
  }
  return unsaved_count;
}

// All epochs of the day have expired, so its pieces are final.
void TotalsSaver::save_hourly_totals(const EpochDigest& partition) {
  const auto day = store_.read_pieces(partition.epoch);
  const auto parts = store_.read_totals(partition.epoch, day->pieces, SeriesTables().set());
  if (parts.empty()) return;
  pb::Totals hourly = sum_hours(timing_, parts);
  hourly.set_version(day->max_version);
  store_.write_totals(kHourly, hourly);
}

void TotalsSaver::update_day_file(const EpochDigest& partition) {
  try {
    if (DayFile::open_file(context_.store, partition)) return;
  } catch (const CorruptDataError& error) {
    log_warning("replacing the day file of partition {}: {}", partition.epoch, error.what());
  }
  const SnapshotScope scope(context_.store.pin_epochs(partition.epoch, partition.epoch));
  const auto day = store_.read_pieces(partition.epoch);
  const auto totals = store_.read_totals(partition.epoch, day->pieces, SeriesTables().set());
  if (totals.empty()) return;
  write_day_file(context_.store.get_cache_directory(partition.epoch), timing_, day->digest, totals);
  context_.store.get_cache_directory(partition.epoch);  // Makes retention measure it again.
}

}  // namespace flowstitch::collector

#include "client/follow/epoch_follower.h"

#include <absl/time/time.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "client/follow/stop_signal.h"
#include "common/base/log.h"
#include "common/protocol/object.h"

namespace flowstitch::client {
namespace {

constexpr uint64_t kPollsPerCompletenessCheck = 10;
constexpr int64_t kDefaultPeriodUs = 3600 * kSecondUs;

std::string format_exact_time(int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time_us),
                          absl::UTCTimeZone());
}

}  // namespace

void EpochFollower::follow_epochs(const EpochHandler& handle_epoch) {
  poll_epochs(read_clock_us(), handle_epoch);
  while (options_.is_continuous) {
    sleep(1);
    check_stop_signal();
    poll_epochs(read_clock_us(), handle_epoch);
  }
}

// An age refers to the collectors' clock, however long after the launch they first answer.
int64_t EpochFollower::resolve_period_start_us() const {
  const int64_t now_us = source_.fetch_time_us();
  const int64_t launch_us = now_us - (read_clock_us(CLOCK_BOOTTIME) - options_.launch_us);
  if (const auto from = options_.period.get_text("from")) return parse_time_us(*from, launch_us);
  const int64_t to_us = parse_time_us(options_.period.get_text("to").value_or("now"), launch_us);
  return std::max<int64_t>(to_us - kDefaultPeriodUs, 0);
}

ApiRequest EpochFollower::make_period_from(int64_t from_us) const {
  ApiRequest period = options_.period;
  period.parameters.erase("from");
  period.parameters.emplace("from", format_exact_time(from_us));
  return period;
}

// After a crash beside a down replica, a shard serves only its later epochs. The earlier ones stay
// open, and are output when they return.
EpochListing EpochFollower::list_open_epochs() {
  if (served_start_us_ && poll_count_ % kPollsPerCompletenessCheck != 0) {
    return source_.list_epochs(make_period_from(*served_start_us_));
  }
  try {
    EpochListing listing = source_.list_epochs(make_period_from(*state_.get_open_start_us()));
    served_start_us_.reset();
    return listing;
  } catch (const UnavailableError& error) {
    if (!options_.is_continuous) throw;
    if (!served_start_us_) {
      served_start_us_ = find_served_start_us();
      if (!served_start_us_) throw;
      log_warning("{}; continuing from {}, and retrying the earlier epochs", error.what(),
                  format_time(*served_start_us_));
    }
  }
  return source_.list_epochs(make_period_from(*served_start_us_));
}

// A refusal takes seconds, so this searches backward and meets only one. Throws UnavailableError if
// not even the last ended one is served.
std::optional<int64_t> EpochFollower::find_served_start_us() {
  const EpochListing timing = source_.list_epochs({.parameters = {{"from", "now"}}});
  const auto last = static_cast<Epoch>(source_.fetch_time_us() / timing.epoch_us) - 1;
  const auto refused = static_cast<Epoch>(*state_.get_open_start_us() / timing.epoch_us);
  if (refused >= last) return std::nullopt;
  Epoch served = last + 1;
  try {
    for (; served - 1 > refused; --served)
      source_.list_epochs(make_period_request({served - 1, served - 1}));
  } catch (const UnavailableError&) {
    if (served > last) throw;
  }
  return timing.get_start_us(served + 1);  // Exporting an epoch also lists its predecessor.
}

void EpochFollower::report_expiry(const EpochListing& listing) {
  if (listing.last_expired_epoch.value_or(0) <= reported_expired_epoch_) return;
  const std::optional<int64_t> output_us = state_.find_last_output_start_us();
  if (output_us >= listing.get_start_us(*listing.last_expired_epoch)) return;
  report_expired_epochs(listing, format_time(output_us ? *output_us + listing.epoch_us
                                                       : *state_.get_open_start_us()));
  reported_expired_epoch_ = *listing.last_expired_epoch;
}

void EpochFollower::poll_epochs(int64_t now_us, const EpochHandler& handle_epoch) {
  // A fast local clock must not end the window.
  if (poll_count_ % kPollsPerCompletenessCheck == 0) collector_time_us_ = source_.fetch_time_us();
  const int64_t earliest_now_us = std::min(now_us, collector_time_us_);
  state_.reopen_skipped_period(now_us);
  state_.reopen_empty_epochs(earliest_now_us);
  if (poll_count_ == 0 && !state_.has_output()) {
    state_.extend_period(resolve_period_start_us());
  }
  const EpochListing listing = list_open_epochs();
  report_expiry(listing);
  const std::vector<EpochRevision>& epochs = listing.epochs;
  const std::vector<EpochRevision> previous_epochs = std::exchange(previous_epochs_, epochs);
  const int64_t window_start_us =
      earliest_now_us - options_.revision_window_minutes * 60 * kSecondUs;
  for (const EpochRevision& epoch : epochs) {
    check_stop_signal();
    if (!state_.is_final(epoch.start_us) && state_.is_unprocessed(epoch.start_us, epoch.revision)) {
      state_.mark_processed(epoch.start_us, "");
      // An epoch whose revision has just changed is probably still being uploaded.
      if (options_.is_continuous && std::ranges::count(previous_epochs, epoch) == 0) break;
      save_recording(epoch);
      handle_epoch(epoch);
      state_.set_record_count(epoch.start_us, epoch.record_count);
      state_.mark_processed(epoch.start_us, epoch.revision);
    }
    if (!served_start_us_ && epoch.get_end_us() < window_start_us)
      state_.finalize_through(epoch.start_us);
  }
  if (poll_count_++ % kPollsPerCompletenessCheck != 0 || epochs.empty()) return;
  bool has_reopened = false;
  // These requests include epochs that are not being output, so their failure stops nothing.
  try {
    finalize_complete_epochs(epochs);
    if (served_start_us_) return;
    Epoch first = epochs.front().epoch;
    first -= std::min<Epoch>(first - kFirstTimedEpoch, kMaxCountedEpochCount);
    const EpochRange range{first, epochs.back().epoch};
    const EpochListing counted = source_.list_epochs(make_period_request(range));
    for (const EpochRevision& epoch : counted.epochs) {
      const OutputRecording output = state_.get_recording(epoch.start_us);
      if (output.id.empty() || output.revision == epoch.revision) continue;
      has_reopened |= reopen_replaced_epochs(list_recordings(source_, {epoch.epoch, epoch.epoch}));
    }
    report_late_records(counted.epochs);
  } catch (const UnavailableError& error) {
    log_warning("cannot check earlier epochs for late records: {}", error.what());
  }
  if (has_reopened) poll_epochs(now_us, handle_epoch);
}

EpochRange EpochFollower::find_logged_range(const EpochRevision& epoch) const {
  const int64_t epoch_us = std::max<int64_t>(epoch.get_end_us() - epoch.start_us, 1);
  EpochRange range{epoch.epoch, epoch.epoch};
  for (const int64_t start_us : state_.list_logged_starts_us()) {
    if (start_us + epoch_us < served_start_us_.value_or(0)) continue;
    const Epoch logged = epoch.epoch + (start_us - epoch.start_us) / epoch_us;
    range = {std::min(range.first, logged), std::max(range.last, logged)};
  }
  return range;
}

// Saves which records are about to be output.
void EpochFollower::save_recording(const EpochRevision& epoch) {
  // An export also reads the logs of later epochs.
  const EpochListing listing =
      list_recordings(source_, {epoch.epoch, find_logged_range(epoch).last});
  reopen_replaced_epochs(listing);
  const auto entry = std::ranges::find(listing.epochs, epoch.epoch, &EpochRevision::epoch);
  if (entry == listing.epochs.end() || entry->recording_ids.empty()) return;
  state_.set_recording(epoch.start_us, {entry->recording_ids.front(), entry->revision});
}

// After `reset-clock`, an epoch that was output under a wrong time is recorded again. Its router
// then has another recording in place of the one that was output.
bool EpochFollower::reopen_replaced_epochs(const EpochListing& listing) {
  bool has_reopened = false;
  for (const EpochRevision& epoch : listing.epochs) {
    const std::string output_id = state_.get_recording(epoch.start_us).id;
    if (output_id.empty()) continue;
    const auto has_same_router = [&](const std::string& id) {
      return id.starts_with(output_id.substr(0, output_id.find('-') + 1));
    };
    if (epoch.epoch <= listing.last_expired_epoch ||
        std::ranges::count(epoch.recording_ids, output_id) > 0 ||
        std::ranges::none_of(epoch.recording_ids, has_same_router)) {
      state_.set_recording(epoch.start_us, {output_id, epoch.revision});
      continue;
    }
    log_warning(
        "a wrong clock dated the flows that were output for epoch {} ({}), and its real flows "
        "follow",
        epoch.epoch, format_time(epoch.start_us));
    state_.reopen_replaced_epoch(epoch.start_us);
    has_reopened = true;
  }
  return has_reopened;
}

// A late object revises its own epoch and the next one, and can move packets between the two. An
// epoch therefore stays open until both neighbors are complete and processed. One with an excess
// stays open for the whole window, because any other epoch's growth may repeat those packets.
void EpochFollower::finalize_complete_epochs(const std::vector<EpochRevision>& epochs) {
  const auto is_processed = [&](const EpochRevision& epoch) {
    return state_.is_final(epoch.start_us) ||
           !state_.is_unprocessed(epoch.start_us, epoch.revision);
  };
  for (const EpochRevision& epoch : std::span(epochs).first(epochs.size() - 1)) {
    if (!is_processed(epoch)) return;
    const EpochRange range{epoch.epoch - 1, epoch.epoch + 1};
    if (!state_.is_final(epoch.start_us) && !state_.has_excess(epoch.start_us) &&
        source_.is_complete(range) &&
        std::ranges::all_of(source_.list_epochs(make_period_request(range)).epochs, is_processed)) {
      state_.finalize_epoch(epoch.start_us);
    }
  }
}

void EpochFollower::report_late_records(const std::vector<EpochRevision>& epochs) {
  for (const EpochRevision& epoch : epochs) {
    const std::optional<uint64_t> known_count =
        state_.find_record_count(epoch.start_us, epoch.get_end_us());
    if (!state_.is_final(epoch.start_us) || !known_count || epoch.record_count <= *known_count) {
      continue;
    }
    log_warning(
        "{} records of epoch {} ({}) arrived after --revision-window and are omitted; query "
        "--epoch {} includes them",
        epoch.record_count - *known_count, epoch.epoch, format_time(epoch.start_us), epoch.epoch);
    state_.set_record_count(epoch.start_us, epoch.record_count);
  }
}

}  // namespace flowstitch::client

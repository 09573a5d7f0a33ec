#include "client/follow/epoch_follower.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "client/follow/stop_signal.h"
#include "common/base/log.h"
#include "common/protocol/object.h"

namespace flowstitch::client {
namespace {

constexpr uint64_t kPollsPerCompletenessCheck = 10;

}  // namespace

void EpochFollower::follow_epochs(const EpochHandler& handle_epoch) {
  poll_epochs(read_clock_us(), handle_epoch);
  while (options_.is_continuous) {
    sleep(1);
    check_stop_signal();
    poll_epochs(read_clock_us(), handle_epoch);
  }
}

void EpochFollower::poll_epochs(int64_t now_us, const EpochHandler& handle_epoch) {
  ApiRequest period = options_.period;
  state_.reopen_skipped_period(now_us);
  if (const auto start_us = state_.get_open_start_us()) {
    period.parameters.erase("from");
    period.parameters.emplace("from", fmt::format("{:.6f}", convert_to_seconds(*start_us)));
  }
  const std::vector<EpochRevision> epochs = source_.list_epochs(period);
  const std::vector<EpochRevision> previous_epochs = std::exchange(previous_epochs_, epochs);
  const int64_t window_start_us = now_us - options_.revision_window_minutes * 60 * kSecondUs;
  for (const EpochRevision& epoch : epochs) {
    check_stop_signal();
    if (!state_.is_final(epoch.start_us) && state_.is_unprocessed(epoch.start_us, epoch.revision)) {
      state_.mark_processed(epoch.start_us, "");
      // An epoch whose revision has just changed is probably still being uploaded.
      if (options_.is_continuous && std::ranges::count(previous_epochs, epoch) == 0) break;
      handle_epoch(epoch);
      state_.set_record_count(epoch.start_us, epoch.record_count);
      state_.mark_processed(epoch.start_us, epoch.revision);
    }
    if (epoch.start_us < window_start_us) state_.finalize_through(epoch.start_us);
  }
  if (poll_count_++ % kPollsPerCompletenessCheck != 0 || epochs.empty()) return;
  finalize_complete_epochs(epochs);
  Epoch first = epochs.front().epoch;
  first -= std::min<Epoch>(first - kFirstTimedEpoch, kMaxCountedEpochCount);
  report_late_records(source_.list_epochs(make_period_request({first, epochs.back().epoch})));
}

// A late object revises its own epoch and the next one, and can move packets between the two. An
// epoch therefore stays open until both neighbors are complete and processed.
void EpochFollower::finalize_complete_epochs(const std::vector<EpochRevision>& epochs) {
  const auto is_processed = [&](const EpochRevision& epoch) {
    return state_.is_final(epoch.start_us) ||
           !state_.is_unprocessed(epoch.start_us, epoch.revision);
  };
  for (const EpochRevision& epoch : std::span(epochs).first(epochs.size() - 1)) {
    if (!is_processed(epoch)) return;
    const EpochRange range{epoch.epoch - 1, epoch.epoch + 1};
    if (!state_.is_final(epoch.start_us) && source_.is_complete(range) &&
        std::ranges::all_of(source_.list_epochs(make_period_request(range)), is_processed)) {
      state_.finalize_epoch(epoch.start_us);
    }
  }
}

void EpochFollower::report_late_records(const std::vector<EpochRevision>& epochs) {
  for (const EpochRevision& epoch : epochs) {
    const std::optional<uint64_t> known_count = state_.find_record_count(epoch.start_us);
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

#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/follow/epoch_source.h"
#include "client/follow/follow_state.h"

namespace flowstitch::client {

struct FollowOptions {
  ApiRequest period;  // Has only time range parameters. A saved position replaces its start.
  std::string state_directory;
  bool is_continuous = false;
  int64_t revision_window_minutes = 60;
  // On CLOCK_BOOTTIME: the command's start, to which an age in `period` refers.
  int64_t launch_us = read_clock_us(CLOCK_BOOTTIME);
};

using EpochHandler = std::function<void(const EpochRevision& epoch)>;

// Passes each new or revised epoch to a handler, until the epoch is complete or leaves the revision
// window.
class EpochFollower {
 public:
  EpochFollower(EpochSource& source, FollowState& state, const FollowOptions& options)
      : source_(source), state_(state), options_(options) {}

  // Polls once or, if continuous, every second. Throws InterruptedError after a stop signal.
  void follow_epochs(const EpochHandler& handle_epoch);
  void poll_epochs(int64_t now_us, const EpochHandler& handle_epoch);
  // From the first to the last served epoch that has a log, and at least `epoch`.
  EpochRange find_logged_range(const EpochRevision& epoch) const;

 private:
  int64_t resolve_period_start_us() const;
  ApiRequest make_period_from(int64_t from_us) const;
  EpochListing list_open_epochs();
  std::optional<int64_t> find_served_start_us();
  void report_expiry(const EpochListing& listing);
  void save_recording(const EpochRevision& epoch);
  bool reopen_replaced_epochs(const EpochListing& listing);
  void finalize_complete_epochs(const std::vector<EpochRevision>& epochs);
  void report_late_records(const std::vector<EpochRevision>& epochs);

  EpochSource& source_;
  FollowState& state_;
  const FollowOptions& options_;
  std::vector<EpochRevision> previous_epochs_;  // As the previous poll listed them.
  // Set while the collectors serve only the epochs from this time on.
  std::optional<int64_t> served_start_us_;
  Epoch reported_expired_epoch_ = 0;
  int64_t collector_time_us_ = 0;  // At a recent poll.
  uint64_t poll_count_ = 0;
};

}  // namespace flowstitch::client

#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/routing.pb.h"
#include "common/topology/topology.h"

namespace flowstitch::feed {

struct FeedEvent {
  uint64_t number = 0;
  int64_t time_us = 0;
  std::vector<Link> links;  // The new state of each link that the event names.
};

// Receives a serialized pb::RoutingHistory.
using HistoryHandler = std::function<void(Epoch epoch, std::string history)>;

// Divides an observation, which is a period in which no link event is missed, into one history per
// epoch. A history never extends beyond the time that the source has confirmed.
class HistoryRecorder {
 public:
  // `time_error_us` bounds the difference between an event's time and its effect on forwarding.
  HistoryRecorder(const Timing& timing, int64_t time_error_us, AreaId area,
                  HistoryHandler handle_history);

  bool is_observing() const { return is_observing_; }
  // Every event up to and including this time has been added.
  int64_t get_confirmed_us() const { return confirmed_us_; }

  // Ends the current observation, if any. `links` is the state at `begin_us`.
  void begin_observation(int64_t begin_us, std::vector<Link> links);
  // Emits partial histories for the epochs that the observation does not span.
  void end_observation();
  // Ends the observation without a history, and forgets the confirmed time.
  void discard_observation();

  // Emits a retraction for each complete history of the last hour that extends beyond `time_us`.
  void retract_histories(int64_t time_us);

  // These two do nothing outside an observation. `event.time_us` must exceed get_confirmed_us().
  void add_event(FeedEvent event);
  void confirm_until(int64_t time_us);

 private:
  void emit_next_history();

  const Timing timing_;
  const int64_t time_error_us_;
  const int64_t margin_us_;  // What a complete history covers on each side of its epoch.
  const AreaId area_;
  const HistoryHandler handle_history_;

  bool is_observing_ = false;
  int64_t begin_us_ = 0;
  int64_t confirmed_us_ = 0;
  Epoch next_epoch_ = 0;
  Topology base_state_;  // Before events_.
  std::deque<FeedEvent> events_;
  std::set<Epoch> complete_epochs_;  // Emitted and not retracted.
};

}  // namespace flowstitch::feed

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/protocol/state_machine.h"
#include "feed/history_recorder.h"

namespace flowstitch::feed {

struct FeedOptions {
  Timing timing;
  uint16_t controller_count = 0;
  uint64_t incarnation = 0;   // The process's start time in microseconds.
  int64_t time_error_us = 0;  // Of the source's event times; see pb::RoutingHistory.
  AreaId area = kBackboneArea;
};

struct FeedStatus {
  uint64_t event_count = 0;
  bool is_observing = false;
  int64_t confirmed_us = 0;
  uint64_t gap_count = 0;

  void collect_metrics(Metrics& metrics) const;
};

// Numbers the link events of one area, sends the link state to every controller, and produces the
// routing history of each epoch. It sends nothing before the source's first state or event, and
// records history only from a state onwards. The source's methods take the node's time as `now_us`.
class Feed : public StateMachine {
 public:
  // `transport` must outlive the feed.
  Feed(const FeedOptions& options, Topology initial_topology, Transport& transport,
       HistoryHandler handle_history);

  const Topology& get_topology() const { return topology_; }
  bool is_observing() const { return recorder_.is_observing(); }
  AreaId get_area() const { return options_.area; }
  FeedStatus get_status() const {
    return {event_count_, is_observing(), recorder_.get_confirmed_us(), gap_count_};
  }

  // Adopts the routers and controllers of a new revision, which lacks none of the former ones.
  void set_nodes(std::vector<std::string> router_names, uint16_t controller_count) {
    topology_.router_names = std::move(router_names);
    options_.controller_count = controller_count;
  }

  // Declares that `links`, in the order of Topology::links, is the whole state at `time_us`. The
  // history has a gap before it, unless the links and `event_count` both equal the feed's.
  void set_state(int64_t now_us, int64_t time_us, std::vector<Link> links,
                 std::optional<uint64_t> event_count = {});

  // Gives the next number to an event, even if it changes nothing. An event at a time that is
  // confirmed already still applies, but the history has a gap before it.
  void add_event(int64_t now_us, int64_t time_us, std::vector<Link> links);

  // Declares that every event with an earlier time than `time_us` has been added.
  void advance_watermark(int64_t time_us) { recorder_.confirm_until(time_us - 1); }

  // Declares that an event may have been missed. No history is recorded until the next state.
  void invalidate_state();
  // The same, for an event as early as `time_us`, although that time has been confirmed.
  void invalidate_state_since(int64_t time_us);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override { get_status().collect_metrics(metrics); }

 private:
  void restart_observation(int64_t begin_us);
  void check_clock(int64_t now_us);
  void send_update(int64_t now_us);

  FeedOptions options_;
  Transport& transport_;
  HistoryRecorder recorder_;

  Topology topology_;
  uint64_t incarnation_;
  uint64_t event_count_ = 0;
  int64_t last_event_us_ = 0;
  std::optional<int64_t> last_update_us_;
  uint64_t gap_count_ = 0;
};

}  // namespace flowstitch::feed

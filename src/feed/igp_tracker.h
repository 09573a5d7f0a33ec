#pragma once

#include <map>

#include "feed/area_tracker.h"

namespace flowstitch::feed {

// Runs a feed for each area in which the polled router has an adjacency.
class IgpTracker : public StateMachine {
 public:
  // `transport` must outlive the tracker. `timing` replaces options.time_error_us.
  IgpTracker(Igp igp, const IgpTiming& timing, const FeedOptions& options,
             Topology initial_topology, IgpRouterMap routers, Transport& transport,
             HistoryHandler handle_history);

  // Adopts a new revision from the next snapshot on.
  void set_nodes(Topology initial_topology, IgpRouterMap routers, uint16_t controller_count);

  const IgpTiming& get_timing() const { return timing_; }
  // The time error of events grows with it, so every area's history starts again.
  void set_poll_interval(int64_t interval_us);

  // `database` was read in [request_us, now_us].
  void add_snapshot(int64_t request_us, int64_t now_us, LinkStateDatabase database);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  // Sums the areas' counters, and gives the least of their gauges.
  void collect_metrics(Metrics& metrics) const override;

 private:
  struct Area {
    Area(const IgpTracker& owner, const FeedOptions& options);

    Feed feed;
    AreaTracker tracker;
    int64_t attached_us = 0;  // When the polled router last had an adjacency here.
  };

  const Igp igp_;
  IgpTiming timing_;
  FeedOptions options_;
  Topology initial_topology_;
  IgpRouterMap routers_;
  Transport& transport_;
  const HistoryHandler handle_history_;
  std::map<AreaId, Area> areas_;
};

}  // namespace flowstitch::feed

#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "collector/history/area_timeline.h"
#include "collector/history/epoch_history.h"
#include "common/base/time.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Derives routing histories from saved objects. Histories share recently used routing states, so
// a process should have one builder. Thread-safe.
class HistoryBuilder {
 public:
  // `is_edge` is indexed by router.
  HistoryBuilder(const Timing& timing, const Topology& initial_topology, std::vector<bool> is_edge);

  // Reads the RoutingHistory objects of `snapshot`, on which alone the result depends. The history
  // is complete if feeds observed every area for the epoch and its guard intervals.
  //
  // A RoutingHistory object of an earlier epoch, which the caller may add, contributes its last
  // state. Without any such object, the only state is the initial topology.
  EpochHistoryPointer build_history(const EpochSnapshot& snapshot);
  // `links` are those of RoutingState::get_links.
  RoutingStatePointer get_state(std::vector<Link> links);

 private:
  std::string find_incomplete_reason(const std::map<AreaId, AreaTimeline>& timelines) const;
  void add_periods(Epoch epoch, const std::map<AreaId, AreaTimeline>& timelines,
                   EpochHistory& history);
  size_t add_state(std::vector<Link> links, EpochHistory& history);

  const Timing timing_;
  const Topology initial_topology_;
  const std::vector<bool> is_edge_;

  std::mutex mutex_;
  std::list<RoutingStatePointer> recent_states_;  // Most recently used first.
};

}  // namespace flowstitch::collector

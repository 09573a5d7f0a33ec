#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "collector/history/epoch_history.h"
#include "common/base/time.h"

namespace flowstitch::collector {

// The closed interval [first_us, last_us].
struct TimeInterval {
  int64_t first_us = 0;
  int64_t last_us = 0;

  auto operator<=>(const TimeInterval&) const = default;
};

struct RoutedPath {
  std::span<const RouterId> routers;  // From ingress to egress.
  // When the timestamp window (see Holding) of a packet on this path can start.
  // Ascending and disjoint.
  std::span<const TimeInterval> intervals;

  Context get_context(size_t hop_index) const {
    return {hop_index > 0 ? routers[hop_index - 1] : kNoRouter, routers[hop_index],
            hop_index + 1 < routers.size() ? routers[hop_index + 1] : kNoRouter};
  }
};

// The path is valid only during the call.
using PathVisitor = std::function<void(const RoutedPath&)>;

// Lists the distinct paths of all routing states of an epoch. Thread-safe.
class PathEnumerator {
 public:
  // Omits the paths with a router that is not active. `is_active` is indexed by RouterId.
  PathEnumerator(const Timing& timing, Epoch epoch, EpochHistoryPointer history,
                 const std::vector<bool>& is_active);

  const std::vector<RouterId>& get_edge_routers() const { return edge_routers_; }

  // Visits each path to the edge router `egress` once, always in the same order.
  void visit_paths(RouterId egress, const PathVisitor& visit_path) const;

 private:
  class Search;
  using StateSet = std::vector<uint64_t>;  // One bit per routing state.

  struct HistoryLink {
    Link link;
    StateSet states;  // Those in which the link is up with this weight.
  };

  EpochHistoryPointer history_;
  std::vector<RouterId> edge_routers_;
  StateSet all_states_;
  std::vector<HistoryLink> links_;  // Sorted by (target, source).
  std::vector<std::vector<TimeInterval>> state_intervals_;
};

}  // namespace flowstitch::collector

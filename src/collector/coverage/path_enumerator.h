#pragma once

#include <cstdint>
#include <functional>
#include <map>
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

// The path is valid only during the call. Returns false to end the enumeration.
using PathVisitor = std::function<bool(const RoutedPath&)>;

using StateSet = std::vector<uint64_t>;  // One bit per routing state.

// The routing states that contain a path.
struct StateGroup {
  StateSet states;
  std::vector<TimeInterval> intervals;  // As in RoutedPath.
};

// Lists the distinct paths of all routing states of an epoch. Thread-safe.
class PathEnumerator {
 public:
  // Omits the paths with a router that is not active. Both lists are indexed by RouterId. Unless
  // `may_be_edge` is empty, it restricts the edge routers of `history`.
  PathEnumerator(const Timing& timing, Epoch epoch, EpochHistoryPointer history,
                 const std::vector<bool>& is_active, const std::vector<bool>& may_be_edge = {});

  const std::vector<RouterId>& get_edge_routers() const { return edge_routers_; }

  // Visits each path to the edge router `egress` once, always in the same order.
  void visit_paths(RouterId egress, const PathVisitor& visit_path) const;

 private:
  friend class EgressRoutes;

  struct HistoryLink {
    Link link;
    StateSet states;  // Those in which the link is up with this weight.
  };

  EpochHistoryPointer history_;
  std::vector<bool> is_edge_;
  std::vector<RouterId> edge_routers_;  // The active ones.
  StateSet all_states_;
  std::vector<HistoryLink> links_;  // Sorted by (target, source).
  std::vector<std::vector<TimeInterval>> state_intervals_;
};

// The links that are on a shortest path to one egress router in some state. Not thread-safe.
class EgressRoutes {
 public:
  EgressRoutes(const PathEnumerator& enumerator, RouterId egress);

  RouterId get_egress() const { return egress_; }
  bool is_edge(RouterId router) const { return enumerator_.is_edge_[router]; }
  // Equal groups have equal addresses, which last as long as this object.
  const StateGroup& get_all_states() { return find_group(enumerator_.all_states_); }

  // Calls `visit(previous, remaining_group)` for each router that forwards to `router` in some
  // states of `group`. `visit` may call this function.
  template <typename Visitor>
  void visit_previous_hops(RouterId router, const StateGroup& group, const Visitor& visit) {
    for (size_t link = link_offsets_[router]; link < link_offsets_[router + 1]; ++link) {
      if (const StateGroup* remaining = restrict_group(group, link)) {
        visit(link_sources_[link], *remaining);
      }
    }
  }

 private:
  // Null if `link` is shortest in no state of `group`.
  const StateGroup* restrict_group(const StateGroup& group, size_t link);
  const StateGroup& find_group(const StateSet& states);

  const PathEnumerator& enumerator_;
  const RouterId egress_;
  const size_t word_count_;
  // The links, grouped by target. link_states_ has word_count_ words for each.
  std::vector<size_t> link_offsets_;
  std::vector<RouterId> link_sources_;
  std::vector<uint64_t> link_states_;
  StateSet common_states_;
  std::map<StateSet, StateGroup> groups_;
};

}  // namespace flowstitch::collector

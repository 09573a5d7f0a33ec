#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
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

using StateSet = std::vector<uint64_t>;  // One bit per routing state.

// The routing states that contain a path.
struct StateGroup {
  StateSet states;
  std::vector<TimeInterval> intervals;  // As in RoutedPath.
};

// The routes of all routing states of an epoch. Immutable and thread-safe.
class EpochRoutes {
 public:
  // Omits the paths with a router that is not active. Both lists are indexed by RouterId. Unless
  // `may_be_edge` is empty, it restricts the edge routers of `history`.
  EpochRoutes(const Timing& timing, Epoch epoch, EpochHistoryPointer history,
              std::vector<bool> is_active, const std::vector<bool>& may_be_edge = {});

  size_t get_router_count() const { return is_active_.size(); }
  // The active ones, ascending.
  const std::vector<RouterId>& get_edge_routers() const { return edge_routers_; }
  // Includes the first time of every interval of every path.
  std::vector<int64_t> list_start_times_us() const;
  // True only if both list equal paths in the same order, with equal intervals.
  bool has_same_paths(const EpochRoutes& other) const;

 private:
  friend class PathEnumerator;

  EpochHistoryPointer history_;
  std::vector<bool> is_active_;
  std::vector<uint8_t> is_edge_;
  std::vector<RouterId> edge_routers_;
  std::vector<std::vector<TimeInterval>> state_intervals_;
};

// Lists the distinct paths of all states to one egress router at a time. Not thread-safe.
class PathEnumerator {
 public:
  explicit PathEnumerator(const EpochRoutes& routes);

  // Must precede the other calls. It invalidates the addresses of all groups.
  void select_egress(RouterId egress);

  RouterId get_egress() const { return egress_; }
  bool is_edge(RouterId router) const { return routes_.is_edge_[router] != 0; }
  // Equal groups have equal addresses.
  const StateGroup& get_all_states() const { return *all_states_; }

  // Calls `visit(previous, remaining_group)` for each router that forwards to `router` in some
  // states of `group`. `visit` may call this function.
  template <typename Visitor>
  void visit_previous_hops(RouterId router, const StateGroup& group, const Visitor& visit) {
    for (size_t index = link_offsets_[router]; index < link_offsets_[router + 1]; ++index) {
      const RoutedLink& link = incoming_links_[index];
      const StateGroup* remaining =
          link.states_offset == kAllStates ? &group : restrict_group(group, link);
      if (remaining != nullptr) visit(link.source, *remaining);
    }
  }

  // Calls `visit_path(const RoutedPath&)` for each path through `via`, which may be kNoRouter,
  // always in the same order. The path is valid only during the call. The enumeration ends, and
  // returns false, once `visit_path` does.
  template <typename Visitor>
  bool visit_paths(const Visitor& visit_path, RouterId via = kNoRouter) {
    if (via != kNoRouter) mark_later_routers(via);
    return visit_longer_paths(egress_, *all_states_, 1, via, visit_path);
  }

 private:
  static constexpr uint32_t kAllStates = UINT32_MAX;

  struct RoutedLink {
    RouterId source = 0;
    RouterId target = 0;
    uint32_t states_offset = kAllStates;  // Into link_states_.
  };

  // `via` is kNoRouter once the path contains it.
  template <typename Visitor>
  bool visit_longer_paths(RouterId router, const StateGroup& group, size_t hop_count, RouterId via,
                          const Visitor& visit_path) {
    if (router == via) via = kNoRouter;
    if (via != kNoRouter && !is_later_[router]) return true;
    const std::span routers = std::span(path_routers_).last(hop_count);
    routers.front() = router;
    bool continues =
        via != kNoRouter || !is_edge(router) || visit_path(RoutedPath{routers, group.intervals});
    visit_previous_hops(router, group, [&](RouterId previous, const StateGroup& remaining) {
      continues =
          continues && visit_longer_paths(previous, remaining, hop_count + 1, via, visit_path);
    });
    return continues;
  }

  void add_changing_links(RouterId router);
  // Sets is_later_ for the routers that follow `via` on the links of any states.
  void mark_later_routers(RouterId via);
  // Null if `link` is routed in no state of `group`.
  const StateGroup* restrict_group(const StateGroup& group, const RoutedLink& link);
  const StateGroup& find_group(const StateSet& states);

  const EpochRoutes& routes_;
  const size_t word_count_;  // Of a StateSet.
  absl::node_hash_map<StateSet, StateGroup> groups_;
  const StateGroup* all_states_ = nullptr;

  RouterId egress_ = kNoRouter;
  std::vector<const TargetRoutes*> state_routes_;
  // By router: the states in which its next hops differ from those of the preceding state.
  std::vector<std::vector<uint32_t>> changing_states_;
  std::vector<RoutedLink> outgoing_links_;  // Ascending by source.
  std::vector<RoutedLink> incoming_links_;  // The same, ascending by target and source.
  std::vector<uint32_t> link_offsets_;      // Into incoming_links_, by target.
  std::vector<uint64_t> link_states_;

  StateSet common_states_;
  std::vector<RouterId> path_routers_;
  std::vector<bool> is_later_;
};

}  // namespace flowstitch::collector

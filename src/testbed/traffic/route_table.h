#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/scenario/random.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// The periods [first, last]. A period's index is the number of link changes that precede it.
struct PeriodRange {
  uint32_t first = 0;
  uint32_t last = 0;

  bool operator==(const PeriodRange&) const = default;
};

// The ECMP choice of `router` among `hops`, which must not be empty.
inline RouterId select_ecmp_hop(std::span<const RouterId> hops, uint32_t ecmp_hash,
                                RouterId router) {
  return hops[scale_fraction(derive_random(ecmp_hash, router), hops.size())];
}

// The next hops of every router towards every target in every period of a scenario. A pair of a
// router and a target has a history of next hops, and equal histories are stored once, so a link
// change takes memory only for what it changes.
class RouteTable {
 public:
  // The next hops of a history from the end of its previous segment on.
  struct Segment {
    uint32_t last_period = 0;
    uint32_t hop_offset = 0;
    uint32_t hop_count = 0;
  };

  explicit RouteTable(const Scenario& scenario);

  size_t get_router_count() const { return router_count_; }
  PeriodRange get_all_periods() const { return {0, segments_.back().last_period}; }
  size_t get_max_path_length() const { return max_path_length_; }  // In routers, over all periods.

  // Empty if `router` is `target` or has no route to it.
  std::span<const RouterId> get_next_hops(RouterId router, RouterId target, uint32_t period) const {
    return get_hops(*find_segment(get_history(router, target), period));
  }

  // Calls `visit` with each set of next hops that the router has during `periods`.
  template <typename Visitor>
  void visit_next_hops(RouterId router, RouterId target, PeriodRange periods,
                       const Visitor& visit) const {
    for (const Segment* segment = find_segment(get_history(router, target), periods.first);;
         ++segment) {
      visit(get_hops(*segment));
      if (segment->last_period >= periods.last) return;
    }
  }

  void prefetch_history(RouterId router, RouterId target) const {
    __builtin_prefetch(&histories_[router * router_count_ + target]);
  }

 private:
  friend class StableRoutes;
  class Builder;

  uint32_t get_history(RouterId router, RouterId target) const {
    return histories_[router * router_count_ + target];
  }
  // A binary search without a branch on the compared values.
  const Segment* find_segment(uint32_t history, uint32_t period) const {
    const Segment* first = &segments_[segment_offsets_[history]];
    for (size_t count = segment_offsets_[history + 1] - segment_offsets_[history]; count > 1;) {
      const size_t half = count / 2;
      first += first[half - 1].last_period < period ? half : 0;
      count -= half;
    }
    return first;
  }
  std::span<const RouterId> get_hops(const Segment& segment) const {
    return {hops_.data() + segment.hop_offset, segment.hop_count};
  }

  size_t router_count_;
  size_t max_path_length_ = 1;
  // Most lookups are of a few transit routers, whose rows stay in the cache.
  std::vector<uint32_t> histories_;        // By router and then target.
  std::vector<uint32_t> segment_offsets_;  // Into segments_, by history, and then its size.
  std::vector<Segment> segments_;
  std::vector<RouterId> hops_ = {kNoRouter};  // The first element is for StableRoutes.
};

// The next hops that do not change during a range of periods. A lookup has no branch.
class StableRoutes {
 public:
  // `table` must outlive this object.
  explicit StableRoutes(const RouteTable& table) : table_(table) {}

  // Must precede the first lookup. Does nothing if the range is unchanged.
  void set_periods(PeriodRange periods);

  // kNoRouter if `router` has no next hop towards the target, or if its next hops change.
  RouterId select_next_hop(RouteSelector selector, RouterId router) const {
    const HopSet hops = hop_sets_[table_.get_history(router, selector.target)];
    return select_ecmp_hop({table_.hops_.data() + hops.offset, hops.size}, selector.ecmp_hash,
                           router);
  }

 private:
  struct HopSet {
    uint32_t offset = 0;
    uint32_t size = 1;
  };

  const RouteTable& table_;
  PeriodRange periods_;
  std::vector<HopSet> hop_sets_;  // By history.
};

}  // namespace flowstitch::testbed

#pragma once

#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "common/topology/topology.h"

namespace flowstitch {

// Exceeds every path length, and leaves room for sums of distances.
inline constexpr uint64_t kUnreachableDistance = uint64_t{1} << 56;

// Adjacency lists for shortest-path searches. Immutable.
class LinkGraph {
 public:
  struct Neighbor {
    RouterId router = 0;
    uint32_t weight = 0;
  };

  // `links` are up, and sorted by (source, target).
  LinkGraph(size_t router_count, std::span<const Link> links);

  size_t get_router_count() const { return is_overloaded_.size(); }
  // Both are ascending by router.
  std::span<const Neighbor> get_outgoing(RouterId router) const { return outgoing_.get(router); }
  std::span<const Neighbor> get_incoming(RouterId router) const { return incoming_.get(router); }
  // The link must exist.
  uint32_t get_weight(RouterId source, RouterId target) const;

  // Whether other routers may send traffic for `target` to `router`.
  bool accepts_traffic(RouterId router, RouterId target) const {
    return is_overloaded_[router] == 0 || router == target;
  }

  // Dijkstra's algorithm. Lowers each of `distances`, which are indexed by router, to the least sum
  // of a path's length and the initial distance of its last router.
  void extend_distances(RouterId target, std::vector<uint64_t>& distances) const;

  // The distances to `target`, or kUnreachableDistance.
  std::vector<uint64_t> find_distances(RouterId target) const;

  // Appends the neighbors through which `router` attains its distance.
  template <typename GetDistance>
  void append_next_hops(RouterId router, RouterId target, const GetDistance& get_distance,
                        std::vector<RouterId>& hops) const {
    const uint64_t distance = get_distance(router);
    for (const Neighbor& next : get_outgoing(router)) {
      if (get_distance(next.router) + next.weight == distance &&
          accepts_traffic(next.router, target)) {
        hops.push_back(next.router);
      }
    }
  }

 private:
  struct Adjacency {
    std::vector<uint32_t> offsets;  // Into neighbors, indexed by router.
    std::vector<Neighbor> neighbors;

    std::span<const Neighbor> get(RouterId router) const {
      return {neighbors.data() + offsets[router], neighbors.data() + offsets[router + 1]};
    }
  };

  static Adjacency build_adjacency(size_t router_count, std::span<const Link> links,
                                   RouterId Link::*key, RouterId Link::*neighbor);

  Adjacency outgoing_;
  Adjacency incoming_;
  std::vector<uint8_t> is_overloaded_;
};

// Routers by ascending distance. A distance is below 2^16 hops * 2^32.
class DistanceQueue {
 public:
  bool empty() const { return entries_.empty(); }
  void push(uint64_t distance, RouterId router) { entries_.push(distance << 16 | router); }
  std::pair<uint64_t, RouterId> pop() {
    const uint64_t entry = entries_.top();
    entries_.pop();
    return {entry >> 16, static_cast<RouterId>(entry)};
  }

 private:
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> entries_;
};

}  // namespace flowstitch

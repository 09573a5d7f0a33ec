#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/topology/routing.h"
#include "common/topology/shortest_paths.h"
#include "common/topology/topology.h"

namespace flowstitch::collector {

// The shortest paths between the edge routers of one topology. The distances to a router are
// computed on first use, so that a question about one context costs no all-pairs computation.
// Thread-safe. A context that names an unknown router or link lies on no path.
class RoutingState {
 public:
  // `links` are the links that are up, sorted by (source, target). `is_edge` is indexed by router.
  // Distances that `similar_state` has computed are shared wherever they still hold.
  RoutingState(std::vector<Link> links, std::vector<bool> is_edge,
               const std::shared_ptr<const RoutingState>& similar_state);

  size_t get_router_count() const { return is_edge_.size(); }
  bool is_edge(RouterId router) const { return is_edge_[router]; }
  const std::vector<Link>& get_links() const { return topology_.links; }
  const Routing& get_routing() const { return routing_; }

  // Indexed by source router; kUnreachableDistance where `target` is unreachable.
  std::span<const uint64_t> get_distances_to(RouterId target) const;

  bool has_context(const Context& context) const;
  // Whether some path has `first` and, at a later hop, `second`.
  bool has_contexts_in_order(const Context& first, const Context& second) const;
  // The edge routers that have a shortest path ending with the hops of `context`, ascending.
  std::vector<RouterId> find_ingress_routers(const Context& context) const;

 private:
  // A walk from `first` to `last`, which may have to be the start or the end of a path.
  struct Segment {
    RouterId first = 0;
    RouterId last = 0;
    uint64_t length = kUnreachableDistance;
    bool is_start = false;
    bool is_end = false;
  };

  using Distances = std::vector<uint64_t>;

  struct Column {
    std::once_flag once;
    std::atomic<bool> is_ready = false;
    std::shared_ptr<const Distances> distances;
  };

  std::shared_ptr<const Distances> find_reusable_distances(RouterId target) const;
  uint64_t get_hop_length(RouterId source, RouterId target) const;
  Segment make_segment(const Context& context) const;
  // Returns kNoRouter if no further edge router has a shortest path that ends with `segment`.
  RouterId find_next_ingress(const Segment& segment, RouterId first_candidate) const;
  bool has_segment(const Segment& segment) const;

  Topology topology_;  // Without router names.
  std::vector<bool> is_edge_;
  Routing routing_;
  std::vector<std::vector<Link>> incoming_links_;
  std::weak_ptr<const RoutingState> similar_state_;
  std::vector<Link> added_links_;  // Against similar_state_.
  std::vector<Link> removed_links_;
  mutable std::vector<Column> columns_;
};

using RoutingStatePointer = std::shared_ptr<const RoutingState>;

}  // namespace flowstitch::collector

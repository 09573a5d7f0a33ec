#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "topology/topology.h"

namespace flowstitch {

inline constexpr uint64_t kInfiniteDistance = uint64_t{1} << 56;

// The shortest paths between the edge routers of one topology. The distances to a router are
// computed on first use, so that a question about one context costs no all-pairs computation.
// Thread-safe. A context that names an unknown router or link lies on no path.
class RoutingState {
 public:
  // `links` are the links that are up, sorted by (source, target). `is_edge` is indexed by router.
  RoutingState(std::vector<Link> links, std::vector<bool> is_edge);

  size_t get_router_count() const { return is_edge_.size(); }
  bool is_edge(RouterId router) const { return is_edge_[router]; }
  const std::vector<Link>& get_links() const { return topology_.links; }

  // Indexed by source router; kInfiniteDistance where `target` is unreachable.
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
    uint64_t length = kInfiniteDistance;
    bool is_start = false;
    bool is_end = false;
  };

  struct Column {
    std::once_flag once;
    std::vector<uint64_t> distances;
    std::vector<bool> is_on_path;  // The router lies on a path from an edge router to the target.
  };

  const Column& get_column(RouterId target) const;
  void compute_column(RouterId target, Column& column) const;
  uint64_t get_hop_length(RouterId source, RouterId target) const;
  Segment make_segment(const Context& context) const;
  bool has_segment(const Segment& segment) const;

  Topology topology_;  // Without router names.
  std::vector<bool> is_edge_;
  std::vector<std::vector<Link>> incoming_links_;
  mutable std::vector<Column> columns_;
};

using RoutingStatePointer = std::shared_ptr<const RoutingState>;

}  // namespace flowstitch

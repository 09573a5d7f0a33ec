#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "common/topology/link_graph.h"

namespace flowstitch {

// The routes of OSPF areas (RFC 2328, section 16) and IS-IS levels (RFC 1195). A router takes the
// first of these that it has, however long it is:
//  1. a route within an area that has the target's address;
//  2. a route through the backbone, to the target or to a router with a route of kind 1;
//  3. a route through another area, to a border router with a route of kind 1 or 2.
// Thread-safe.
class AreaGraph {
 public:
  // The routes to one target. It must not outlive the graph.
  class Routes {
   public:
    void append_next_hops(RouterId router, std::vector<RouterId>& hops) const;

   private:
    friend AreaGraph;

    // The shortest paths within one area, to a set of routers with initial distances.
    struct Tree {
      std::vector<uint64_t> distances;  // Indexed by member, as are the offsets.
      std::vector<uint32_t> offsets;
      std::vector<RouterId> next_hops;
    };

    struct Route {
      uint64_t distance = kUnreachableDistance;
      std::span<const RouterId> next_hops;
      int kind = 0;
    };

    std::vector<std::shared_ptr<const Tree>> trees_;
    std::vector<Route> routes_;  // Indexed by router.
  };

  // `links` are up, and sorted by (source, target).
  AreaGraph(size_t router_count, std::span<const Link> links);

  // The routers that link changes outside the backbone concern. No other router's routes change,
  // except towards these.
  struct Scope {
    std::vector<RouterId> routers;  // Ascending.
    std::set<AreaId> areas;         // All of their areas.
  };

  // Empty if one of `changed_links` is in the backbone.
  std::optional<Scope> find_scope(std::span<const Link> changed_links) const;

  // With `scope`, only the routes of its routers are valid.
  Routes find_routes(RouterId target, const Scope* scope = nullptr) const;

 private:
  using Tree = Routes::Tree;
  using Seeds = std::vector<std::pair<RouterId, uint64_t>>;  // Members and initial distances.

  struct Area {
    std::vector<RouterId> members;  // Ascending. The graph's routers are indexes into it.
    std::vector<LinkArea> flags;    // Indexed by member.
    std::vector<RouterId> borders;  // Members.
    std::unique_ptr<LinkGraph> graph;
    // Most targets differ only by a constant in their border routers' distances.
    mutable std::mutex mutex;
    mutable std::map<Seeds, std::shared_ptr<const Tree>> border_trees;
  };

  static std::shared_ptr<const Tree> build_tree(const Area& area, const Seeds& seeds);
  static void add_tree(const Area& area, std::shared_ptr<const Tree> tree, uint64_t base_distance,
                       int kind, Routes& routes);
  static void add_border_routes(const Area& area, Routes& routes);
  std::vector<std::pair<AreaId, RouterId>> find_home_areas(RouterId target) const;

  std::map<AreaId, Area> areas_;
  std::vector<std::vector<std::pair<AreaId, RouterId>>> memberships_;  // By router: its index.
};

}  // namespace flowstitch

#include "common/topology/area_graph.h"

#include <algorithm>
#include <utility>

namespace flowstitch {
namespace {

enum RouteKind { kOwnRoute, kIntraAreaRoute, kBackboneRoute, kBorderRoute };

// Bounds the memory of an area's cache, for metrics that give most targets their own tree.
constexpr size_t kMaxBorderTreeCount = 256;

std::map<AreaId, std::vector<Link>> split_links(std::span<const Link> links) {
  std::map<AreaId, std::vector<Link>> area_links;
  for (const Link& link : links) {
    const std::vector backbone = {LinkArea{kBackboneArea, link.weight}};
    for (const LinkArea& entry : link.areas.empty() ? backbone : link.areas) {
      area_links[entry.area].push_back(
          {link.source, link.target, entry.weight, true, link.is_source_overloaded, {entry}});
    }
  }
  return area_links;
}

}  // namespace

void AreaGraph::Routes::append_next_hops(RouterId router, std::vector<RouterId>& hops) const {
  for (const RouterId hop : routes_[router].next_hops) hops.push_back(hop);
}

AreaGraph::AreaGraph(size_t router_count, std::span<const Link> links)
    : memberships_(router_count) {
  for (auto& [id, area_links] : split_links(links)) {
    Area& area = areas_[id];
    std::vector<RouterId>& members = area.members;
    for (const Link& link : area_links) members.insert(members.end(), {link.source, link.target});
    std::ranges::sort(members);
    members.erase(std::unique(members.begin(), members.end()), members.end());
    area.flags.resize(members.size());
    for (Link& link : area_links) {
      for (RouterId* end : {&link.source, &link.target}) {
        *end = static_cast<RouterId>(std::ranges::lower_bound(members, *end) - members.begin());
      }
      area.flags[link.source] = link.areas.front();
    }
    area.graph = std::make_unique<LinkGraph>(members.size(), area_links);
    for (RouterId member = 0; member < members.size(); ++member) {
      memberships_[members[member]].emplace_back(id, member);
      if (area.flags[member].is_source_border) area.borders.push_back(member);
    }
  }
}

// Without a known address, the target is in its first area, which is the backbone if it has that.
std::vector<std::pair<AreaId, RouterId>> AreaGraph::find_home_areas(RouterId target) const {
  std::vector<std::pair<AreaId, RouterId>> homes = memberships_[target];
  std::erase_if(homes, [&](const auto& home) {
    return areas_.at(home.first).flags[home.second].lacks_source_address;
  });
  if (homes.empty() && !memberships_[target].empty()) return {memberships_[target].front()};
  return homes;
}

std::optional<AreaGraph::Scope> AreaGraph::find_scope(std::span<const Link> changed_links) const {
  std::set<RouterId> routers;
  std::set<AreaId> changed_areas;
  for (const Link& link : changed_links) {
    if (link.areas.empty() || link.areas.front().area == kBackboneArea) return std::nullopt;
    routers.insert({link.source, link.target});  // They may have left the area.
    for (const LinkArea& entry : link.areas) changed_areas.insert(entry.area);
  }
  for (const auto& [id, area] : areas_) {
    if (changed_areas.contains(id)) routers.insert(area.members.begin(), area.members.end());
  }
  Scope scope{{routers.begin(), routers.end()}, {}};
  for (const RouterId router : routers) {
    for (const auto& [id, member] : memberships_[router]) scope.areas.insert(id);
  }
  return scope;
}

AreaGraph::Routes AreaGraph::find_routes(RouterId target, const Scope* scope) const {
  Routes routes;
  routes.routes_.resize(memberships_.size());
  routes.routes_[target] = {0, {}, kOwnRoute};
  Seeds backbone_seeds;
  for (const auto& [id, member] : find_home_areas(target)) {
    if (id == kBackboneArea) {
      backbone_seeds = {{member, 0}};
    } else {
      add_tree(areas_.at(id), build_tree(areas_.at(id), {{member, 0}}), 0, kIntraAreaRoute, routes);
    }
  }
  if (const auto entry = areas_.find(kBackboneArea); entry != areas_.end()) {
    const Area& backbone = entry->second;
    if (backbone_seeds.empty()) {
      for (RouterId member = 0; member < backbone.members.size(); ++member) {
        const uint64_t distance = routes.routes_[backbone.members[member]].distance;
        if (distance != kUnreachableDistance) backbone_seeds.emplace_back(member, distance);
      }
    }
    add_tree(backbone, build_tree(backbone, backbone_seeds), 0, kBackboneRoute, routes);
  }
  for (const auto& [id, area] : areas_) {
    if (id != kBackboneArea && (scope == nullptr || scope->areas.contains(id))) {
      add_border_routes(area, routes);
    }
  }
  return routes;
}

void AreaGraph::add_border_routes(const Area& area, Routes& routes) {
  Seeds seeds;
  uint64_t base_distance = kUnreachableDistance;
  for (const RouterId member : area.borders) {
    const Routes::Route& route = routes.routes_[area.members[member]];
    if (route.distance == kUnreachableDistance || route.kind == kBorderRoute) continue;
    seeds.emplace_back(member, area.flags[member].has_default_route_only ? 0 : route.distance);
    base_distance = std::min(base_distance, seeds.back().second);
  }
  if (seeds.empty()) return;
  for (auto& [member, distance] : seeds) distance -= base_distance;
  std::unique_lock lock(area.mutex);
  const auto cached = area.border_trees.find(seeds);
  std::shared_ptr<const Tree> tree = cached != area.border_trees.end() ? cached->second : nullptr;
  lock.unlock();
  if (!tree) {
    tree = build_tree(area, seeds);
    lock.lock();
    if (area.border_trees.size() < kMaxBorderTreeCount) area.border_trees.emplace(seeds, tree);
    lock.unlock();
  }
  add_tree(area, std::move(tree), base_distance, kBorderRoute, routes);
}

// An overloaded router attracts the traffic that it advertises a route for, and no other.
std::shared_ptr<const AreaGraph::Tree> AreaGraph::build_tree(const Area& area, const Seeds& seeds) {
  const LinkGraph& graph = *area.graph;
  std::vector<uint64_t> offered(area.members.size(), kUnreachableDistance);
  auto tree = std::make_shared<Tree>();
  std::vector<uint64_t>& distances = tree->distances = offered;
  for (const auto& [member, distance] : seeds) {
    offered[member] = distance;
    distances[member] = std::min(distances[member], distance);
    for (const LinkGraph::Neighbor& previous : graph.get_incoming(member)) {
      distances[previous.router] = std::min(distances[previous.router], distance + previous.weight);
    }
  }
  graph.extend_distances(kNoRouter, distances);
  for (RouterId member = 0; member < offered.size(); ++member) {
    if (graph.accepts_traffic(member, kNoRouter)) offered[member] = distances[member];
  }
  tree->offsets.push_back(0);
  for (RouterId member = 0; member < offered.size(); ++member) {
    for (const LinkGraph::Neighbor& next : graph.get_outgoing(member)) {
      if (offered[next.router] + next.weight == distances[member]) {
        tree->next_hops.push_back(area.members[next.router]);
      }
    }
    tree->offsets.push_back(static_cast<uint32_t>(tree->next_hops.size()));
  }
  return tree;
}

// Trees are added by ascending kind, and within a kind the first of the shortest routes wins.
void AreaGraph::add_tree(const Area& area, std::shared_ptr<const Tree> tree, uint64_t base_distance,
                         int kind, Routes& routes) {
  for (size_t member = 0; member < area.members.size(); ++member) {
    if (tree->distances[member] == kUnreachableDistance) continue;
    const uint64_t distance = base_distance + tree->distances[member];
    Routes::Route& route = routes.routes_[area.members[member]];
    if (route.distance == kUnreachableDistance ||
        (route.kind == kind && distance < route.distance)) {
      route = {distance,
               {tree->next_hops.data() + tree->offsets[member],
                tree->next_hops.data() + tree->offsets[member + 1]},
               kind};
    }
  }
  routes.trees_.push_back(std::move(tree));
}

}  // namespace flowstitch

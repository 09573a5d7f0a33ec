#include "common/topology/distance_update.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace flowstitch {

DistanceUpdate::DistanceUpdate(const LinkGraph& old_graph, const TargetRoutes& old_routes,
                               const LinkGraph& graph, const LinkChanges& changes)
    : old_graph_(old_graph),
      old_routes_(old_routes),
      graph_(graph),
      changes_(changes),
      old_distances_(graph.get_router_count(), kUnknownDistance),
      distances_(old_distances_) {
  old_distances_[old_routes.get_target()] = 0;
  for (const Link& link : changes.removed) invalidate_if_cut_off(link.source);
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to moved_routers_.
  for (size_t index = 0; index < moved_routers_.size(); ++index) {
    for (const auto& previous : graph.get_incoming(moved_routers_[index])) {
      invalidate_if_cut_off(previous.router);
    }
  }
  for (const RouterId router : moved_routers_) {
    for (const auto& next : graph.get_outgoing(router)) {
      lower_distance(router, next.router, next.weight);
    }
  }
  for (const Link& link : changes.added) lower_distance(link.source, link.target, link.weight);
  while (!queue_.empty()) {
    const auto [distance, router] = queue_.pop();
    if (distance != distances_[router]) continue;
    moved_routers_.push_back(router);
    for (const auto& previous : graph.get_incoming(router)) {
      lower_distance(previous.router, router, previous.weight);
    }
  }
}

uint64_t DistanceUpdate::get_old_distance(RouterId router) {
  while (old_distances_[router] == kUnknownDistance) {
    const std::span<const RouterId> hops = old_routes_.get_next_hops(router);
    if (hops.empty()) return kUnreachableDistance;
    walk_.push_back(router);
    router = hops.front();
  }
  for (; !walk_.empty(); walk_.pop_back()) {
    old_distances_[walk_.back()] =
        old_distances_[router] + old_graph_.get_weight(walk_.back(), router);
    router = walk_.back();
  }
  return old_distances_[router];
}

// Forgets the distance of `router` if none of its old routes remains.
void DistanceUpdate::invalidate_if_cut_off(RouterId router) {
  const auto is_lost = [&](RouterId next) {
    return distances_[next] == kUnreachableDistance ||
           std::ranges::binary_search(
               changes_.removed, std::pair(router, next), {},
               [](const Link& link) { return std::pair(link.source, link.target); });
  };
  if (distances_[router] == kUnreachableDistance) return;
  const std::span<const RouterId> hops = old_routes_.get_next_hops(router);
  if (hops.empty() || !std::ranges::all_of(hops, is_lost)) return;
  distances_[router] = kUnreachableDistance;
  moved_routers_.push_back(router);
}

void DistanceUpdate::lower_distance(RouterId router, RouterId next_hop, uint32_t weight) {
  if (!graph_.accepts_traffic(next_hop, old_routes_.get_target())) return;
  const uint64_t distance = get_distance(next_hop) + weight;
  if (distance >= get_distance(router)) return;
  distances_[router] = distance;
  queue_.push(distance, router);
}

std::vector<RouterId> DistanceUpdate::find_candidate_routers() {
  std::vector<uint64_t> bitmap(graph_.get_router_count() / 64 + 1);
  const auto add_router = [&](RouterId router) { bitmap[router / 64] |= 1ULL << router % 64; };
  for (const Link& link : changes_.removed) add_router(link.source);
  for (const Link& link : changes_.added) add_router(link.source);
  for (const RouterId router : moved_routers_) {
    add_router(router);
    for (const auto& previous : graph_.get_incoming(router)) add_router(previous.router);
  }
  std::vector<RouterId> routers;
  for (size_t index = 0; index < bitmap.size(); ++index) {
    for (uint64_t bits = bitmap[index]; bits != 0; bits &= bits - 1) {
      routers.push_back(static_cast<RouterId>(index * 64 + std::countr_zero(bits)));
    }
  }
  return routers;
}

}  // namespace flowstitch

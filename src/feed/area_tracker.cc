#include "feed/area_tracker.h"

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "common/base/log.h"

namespace flowstitch::feed {
namespace {

std::vector<IgpId> list_neighbors(const Adjacencies& adjacencies, IgpId router) {
  std::vector<IgpId> neighbors;
  for (auto entry = adjacencies.lower_bound({router, 0});
       entry != adjacencies.end() && entry->first.first == router; ++entry) {
    neighbors.push_back(entry->first.second);
  }
  return neighbors;
}

// Adds to `reached` the routers that `start` reaches without passing through one of `boundary`.
// Returns the routers of `boundary` at which the search stopped.
std::set<IgpId> search_routers(const Adjacencies& adjacencies, IgpId start,
                               const IgpRouterMap& boundary, std::set<IgpId>& reached) {
  std::set<IgpId> reached_boundary;
  for (std::vector<IgpId> pending = {start}; !pending.empty();) {
    const IgpId router = pending.back();
    pending.pop_back();
    if (boundary.contains(router)) {
      reached_boundary.insert(router);
    } else if (reached.insert(router).second) {
      std::ranges::copy(list_neighbors(adjacencies, router), std::back_inserter(pending));
    }
  }
  return reached_boundary;
}

// Has an entry for each router that `start` reaches.
std::map<IgpId, int64_t> compute_hop_counts(const Adjacencies& adjacencies, IgpId start) {
  std::map<IgpId, int64_t> hop_counts = {{start, 0}};
  for (std::deque<IgpId> pending = {start}; !pending.empty(); pending.pop_front()) {
    const int64_t hop_count = hop_counts.at(pending.front()) + 1;
    for (const IgpId neighbor : list_neighbors(adjacencies, pending.front())) {
      if (hop_counts.emplace(neighbor, hop_count).second) pending.push_back(neighbor);
    }
  }
  return hop_counts;
}

// Whether no shortest path leads through the router: it is overloaded, or has a single interface.
bool is_leaf(const Lsa& lsa) {
  return lsa.is_overloaded || std::ranges::count_if(lsa.links, [](const LsaLink& link) {
                                return link.type != LsaLink::Type::kStubNetwork;
                              }) <= 1;
}

}  // namespace

bool has_own_adjacency(const AreaDatabase& database, const Adjacencies& adjacencies) {
  return !list_neighbors(adjacencies, database.own_router_id).empty();
}

AreaTracker::AreaTracker(Igp igp, const IgpTiming& timing, IgpRouterMap routers, Feed& feed)
    : igp_(igp),
      timing_(timing),
      routers_(std::move(routers)),
      configured_links_(feed.get_topology().links),
      feed_(feed) {}

std::optional<std::vector<Link>> AreaTracker::examine_database(int64_t now_us,
                                                               const AreaDatabase& database) {
  if (is_current_ && feed_.is_observing() && one_way_since_us_.empty() &&
      !has_changed_content(previous_database_, database)) {
    return feed_.get_topology().links;
  }
  const Adjacencies adjacencies = find_adjacencies(database);
  is_current_ = is_attached_ = has_own_adjacency(database, adjacencies);
  if (!is_attached_) {
    set_incomplete_reason("the polled router has no adjacency");
    retract_unverified_time();
    return std::nullopt;
  }
  std::string reason = describe_partition(database.own_router_id, adjacencies);
  if (!reason.empty()) retract_unverified_time();
  if (reason.empty()) reason = describe_virtual_link(database);
  if (reason.empty()) reason = describe_unnamed_transit(database, adjacencies);
  if (reason.empty()) reason = describe_unnamed_neighbor(database, adjacencies);
  if (reason.empty()) reason = describe_unequal_borders(database, adjacencies);
  if (reason.empty()) reason = describe_zero_metric(adjacencies);
  if (igp_ == Igp::kIsis) update_one_way_links(database, adjacencies);
  if (reason.empty()) reason = describe_one_way_link(now_us);
  set_incomplete_reason(reason);
  return convert_links(database, adjacencies);
}

// isisd routes over such a link, unlike ospfd and ISO 10589. It may delay the other end's LSP by
// its lsp-gen-interval. The LSP of a failed router stays until it expires, but no route reaches it.
void AreaTracker::update_one_way_links(const AreaDatabase& database,
                                       const Adjacencies& adjacencies) {
  const auto previous = std::exchange(one_way_since_us_, {});
  const auto hop_counts = compute_hop_counts(adjacencies, database.own_router_id);
  for (const auto& [ends, cost] : find_advertised_adjacencies(database)) {
    if (adjacencies.contains(ends) || !hop_counts.contains(ends.first) ||
        !routers_.contains(ends.first) || !routers_.contains(ends.second)) {
      continue;
    }
    const auto known = previous.find(ends);
    one_way_since_us_[ends] = known != previous.end() ? known->second : previous_request_us_;
  }
}

void AreaTracker::add_snapshot(int64_t request_us, int64_t now_us, AreaDatabase database) {
  std::optional<std::vector<Link>> examined_links = examine_database(now_us, database);
  if (!examined_links) return;  // The controllers keep the last state, or follow another feed.
  std::vector<Link>& links = *examined_links;
  std::vector<Link> changed_links;
  std::ranges::set_difference(links, feed_.get_topology().links, std::back_inserter(changed_links));
  const int64_t window_us = now_us - previous_request_us_;
  if (has_late_change(database, window_us)) {
    log_warning("routing history has a gap: a change arrived later than --convergence-seconds");
    retract_unverified_time();
  }
  if (feed_.is_observing() &&
      (window_us < 0 || has_hidden_change(previous_database_, database) ||
       (!changed_links.empty() && window_us > timing_.get_max_window_us()))) {
    log_warning("routing history has a gap: changes in the last {:.3f} s cannot be timed",
                convert_to_seconds(window_us));
    feed_.invalidate_state();
  }
  if (!feed_.is_observing() && incomplete_reason_.empty()) {
    // The other links of the deployment may be in other areas.
    if (!has_reported_) std::erase_if(links, [](const Link& link) { return !link.is_up; });
    feed_.set_state(now_us, now_us, std::move(links));
  } else if (!changed_links.empty()) {
    const int64_t time_us = feed_.is_observing() ? now_us - window_us / 2 : now_us;
    feed_.add_event(now_us, time_us, std::move(changed_links));
  }
  has_reported_ = true;
  feed_.advance_watermark(request_us);
  previous_database_ = std::move(database);
  previous_request_us_ = request_us;
}

// A link that the feed knows and the database lacks is down.
std::vector<Link> AreaTracker::convert_links(const AreaDatabase& database,
                                             const Adjacencies& adjacencies) const {
  Topology state{.links = feed_.get_topology().links};
  for (Link& link : state.links) link.is_up = false;
  for (const auto& [ends, cost] : adjacencies) {
    const auto source = routers_.find(ends.first);
    const auto target = routers_.find(ends.second);
    if (source == routers_.end() || target == routers_.end() || source->second == target->second) {
      continue;
    }
    Link link{source->second, target->second, std::max(cost, 1U)};
    const Lsa* lsa = find_router_lsa(database, ends.first);
    link.is_source_overloaded = lsa != nullptr && lsa->is_overloaded;
    if (lsa != nullptr && lsa->is_border) {
      // An OSPF router's id is usually the address of its loopback, to which BGP routes resolve.
      const auto is_address = [router = ends.first](const LsaLink& stub) {
        return stub.type == LsaLink::Type::kStubNetwork && stub.id == router;
      };
      link.areas = {{feed_.get_area(), link.weight, true, database.has_default_route_only,
                     igp_ == Igp::kOspf && std::ranges::none_of(lsa->links, is_address)}};
    }
    state.set_link(link);
  }
  return std::move(state.links);
}

std::string AreaTracker::name_router(IgpId router) const {
  return fmt::format("{} router {}", get_igp_name(igp_), format_router_id(igp_, router));
}

std::string AreaTracker::describe_virtual_link(const AreaDatabase& database) const {
  for (const auto& [key, lsa] : database.lsas) {
    if (std::ranges::count(lsa.links, LsaLink::Type::kVirtual, &LsaLink::type) > 0) {
      return name_router(key.link_state_id) + " has a virtual link, which is not supported";
    }
  }
  return {};
}

std::string AreaTracker::describe_partition(IgpId own_router_id,
                                            const Adjacencies& adjacencies) const {
  const std::map<IgpId, int64_t> hop_counts = compute_hop_counts(adjacencies, own_router_id);
  for (const auto& [ends, cost] : adjacencies) {
    if (routers_.contains(ends.first) && !hop_counts.contains(ends.first)) {
      return fmt::format("{} is in another partition, so its links may be stale",
                         name_router(ends.first));
    }
  }
  return {};
}

std::string AreaTracker::describe_unnamed_transit(const AreaDatabase& database,
                                                  Adjacencies adjacencies) const {
  std::erase_if(adjacencies, [&](const auto& adjacency) {
    const IgpId source = adjacency.first.first;
    const Lsa* lsa = find_router_lsa(database, source);
    return !routers_.contains(source) && lsa != nullptr && is_leaf(*lsa);
  });
  std::set<IgpId> unnamed_routers;
  for (const auto& [ends, cost] : adjacencies) {
    const IgpId router = ends.first;
    if (search_routers(adjacencies, router, routers_, unnamed_routers).size() > 1) {
      return fmt::format("{} has no name but may carry traffic between named routers",
                         name_router(router));
    }
  }
  return {};
}

// An unnamed router may be one of the deployment whose row is absent or has an outdated id.
std::string AreaTracker::describe_unnamed_neighbor(const AreaDatabase& database,
                                                   const Adjacencies& adjacencies) const {
  std::set<RouterId> adjacent_routers;
  std::map<RouterId, IgpId> unnamed_neighbors;
  for (const auto& [ends, cost] : adjacencies) {
    const auto router = routers_.find(ends.first);
    if (router == routers_.end()) continue;
    adjacent_routers.insert(router->second);
    if (routers_.contains(ends.second)) continue;
    // A border router's other neighbors are in other areas.
    const Lsa* lsa = find_router_lsa(database, ends.first);
    if (lsa == nullptr || !lsa->is_border) unnamed_neighbors[router->second] = ends.second;
  }
  for (const Link& link : configured_links_) {
    const auto neighbor = unnamed_neighbors.find(link.source);
    if (neighbor == unnamed_neighbors.end() || adjacent_routers.contains(link.target)) continue;
    return fmt::format("{} has no name but may be {}, which has no adjacency",
                       name_router(neighbor->second),
                       feed_.get_topology().router_names.at(link.target));
  }
  return {};
}

// Routes assume that a border router advertises its distance, or the same default cost as the
// others. With `max-metric`, ospfd gives its links the greatest cost, and its summaries a greater
// one.
std::string AreaTracker::describe_unequal_borders(const AreaDatabase& database,
                                                  const Adjacencies& adjacencies) const {
  if (database.has_unequal_default_costs) return "its border routers have different default costs";
  if (igp_ != Igp::kOspf || feed_.get_area() == kBackboneArea || count_borders(database) < 2)
    return {};
  const auto has_lower_cost = [](const LsaLink& link) {
    return link.type != LsaLink::Type::kStubNetwork && link.cost < UINT16_MAX;
  };
  for (const auto& [key, lsa] : database.lsas) {
    if (lsa.is_border && std::ranges::none_of(lsa.links, has_lower_cost) &&
        !list_neighbors(adjacencies, key.link_state_id).empty()) {
      return name_router(key.link_state_id) + " is a border router with max-metric";
    }
  }
  return {};
}

// A Link has a weight of at least 1, which gives other shortest paths.
std::string AreaTracker::describe_zero_metric(const Adjacencies& adjacencies) const {
  for (const auto& [ends, cost] : adjacencies) {
    if (cost == 0 && routers_.contains(ends.first) && routers_.contains(ends.second)) {
      return fmt::format("{} has a link with the metric 0, which is not supported",
                         name_router(ends.first));
    }
  }
  return {};
}

std::string AreaTracker::describe_one_way_link(int64_t now_us) const {
  for (const auto& [ends, since_us] : one_way_since_us_) {
    if (now_us - since_us <= timing_.convergence_us) continue;
    return fmt::format("only {} has advertised its link to {} for over --convergence-seconds",
                       name_router(ends.first), name_router(ends.second));
  }
  return {};
}

// Whether a router that seemed reachable has changed an LSA long before the change arrived.
bool AreaTracker::has_late_change(const AreaDatabase& database, int64_t window_us) const {
  // Each hop adds 1 s to the age, and flooding need not take the path with the fewest hops.
  constexpr int64_t kMaxAgePerHopUs = 2 * kSecondUs;
  std::map<IgpId, int64_t> hop_counts;
  for (const auto& [key, lsa] : database.lsas) {
    const auto previous = previous_database_.lsas.find(key);
    if (previous == previous_database_.lsas.end()) continue;
    // One instance without a change is a periodic refresh.
    const uint32_t instance_count = lsa.sequence_number - previous->second.sequence_number;
    if (instance_count <= 1 && lsa.links == previous->second.links) continue;
    if (hop_counts.empty()) {
      hop_counts = compute_hop_counts(find_adjacencies(previous_database_),
                                      previous_database_.own_router_id);
    }
    const auto hop_count = hop_counts.find(key.advertising_router);
    if (hop_count != hop_counts.end() &&
        lsa.age_seconds * kSecondUs - hop_count->second * kMaxAgePerHopUs >
            timing_.convergence_us + std::max(window_us, timing_.get_max_window_us())) {
      return true;
    }
  }
  return false;
}

// A link that floods changes to the polled router may have lost all packets for a dead interval
// before the database showed that. The previous snapshot may have lacked those changes.
void AreaTracker::retract_unverified_time() {
  feed_.invalidate_state_since(previous_request_us_ - timing_.dead_interval_us -
                               timing_.convergence_us);
}

void AreaTracker::set_incomplete_reason(const std::string& reason) {
  if (!reason.empty()) {
    if (reason != incomplete_reason_)
      log_warning("routing history of area {} is incomplete: {}", feed_.get_area(), reason);
    feed_.invalidate_state();
  }
  incomplete_reason_ = reason;
}

}  // namespace flowstitch::feed

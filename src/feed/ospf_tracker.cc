#include "feed/ospf_tracker.h"

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "common/base/log.h"
#include "common/formats/router_index.h"
#include "common/formats/table_reader.h"

namespace flowstitch::feed {
namespace {

std::vector<OspfId> list_neighbors(const OspfAdjacencies& adjacencies, OspfId router) {
  std::vector<OspfId> neighbors;
  for (auto entry = adjacencies.lower_bound({router, 0});
       entry != adjacencies.end() && entry->first.first == router; ++entry) {
    neighbors.push_back(entry->first.second);
  }
  return neighbors;
}

// Adds to `reached` the routers that `start` reaches without passing through one of `boundary`.
// Returns the routers of `boundary` at which the search stopped.
std::set<OspfId> search_routers(const OspfAdjacencies& adjacencies, OspfId start,
                                const OspfRouterMap& boundary, std::set<OspfId>& reached) {
  std::set<OspfId> reached_boundary;
  for (std::vector<OspfId> pending = {start}; !pending.empty();) {
    const OspfId router = pending.back();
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
std::map<OspfId, int64_t> compute_hop_counts(const OspfAdjacencies& adjacencies, OspfId start) {
  std::map<OspfId, int64_t> hop_counts = {{start, 0}};
  for (std::deque<OspfId> pending = {start}; !pending.empty(); pending.pop_front()) {
    const int64_t hop_count = hop_counts.at(pending.front()) + 1;
    for (const OspfId neighbor : list_neighbors(adjacencies, pending.front())) {
      if (hop_counts.emplace(neighbor, hop_count).second) pending.push_back(neighbor);
    }
  }
  return hop_counts;
}

}  // namespace

OspfRouterMap read_ospf_router_map(const std::string& path,
                                   const std::vector<std::string>& router_names) {
  enum Column : size_t { kRouter, kRouterId };
  const TableSchema schema{{{"router", {"name"}}, {"router_id", {"ospf_router_id", "id"}}}};
  const RouterIndex index(router_names);
  OspfRouterMap routers;
  read_table(path, schema, [&](const TableRow& row) {
    const RouterId router = index.get_router_id(row.get_text(kRouter));
    if (routers.emplace(parse_ospf_id(row.get_text(kRouterId)), router).first->second != router) {
      throw InputError("router_id {} belongs to two routers", row.get_text(kRouterId));
    }
  });
  if (routers.empty()) throw InputError("{} lists no routers", path);
  return routers;
}

OspfTracker::OspfTracker(const OspfTiming& timing, OspfRouterMap routers, Feed& feed)
    : timing_(timing),
      routers_(std::move(routers)),
      configured_links_(feed.get_topology().links),
      feed_(feed) {}

void OspfTracker::add_snapshot(int64_t request_us, int64_t now_us, OspfDatabase database) {
  const OspfAdjacencies adjacencies = find_adjacencies(database);
  if (list_neighbors(adjacencies, database.own_router_id).empty()) {
    // The database is empty or stale, so the controllers keep the last state.
    set_incomplete_reason("the polled OSPF router has no adjacency");
    retract_unverified_time();
    return;
  }
  std::string reason = describe_partition(database.own_router_id, adjacencies);
  if (!reason.empty()) retract_unverified_time();
  if (reason.empty()) reason = describe_unnamed_transit(adjacencies);
  if (reason.empty()) reason = describe_unnamed_neighbor(adjacencies);
  set_incomplete_reason(reason);

  std::vector<Link> links = convert_links(adjacencies);
  std::vector<Link> changed_links;
  std::ranges::set_difference(links, feed_.get_topology().links, std::back_inserter(changed_links));
  const int64_t window_us = now_us - previous_request_us_;
  if (has_late_change(database, window_us)) {
    log_warning(
        "routing history has a gap: an OSPF change arrived later than --convergence-seconds");
    retract_unverified_time();
  }
  if (feed_.is_observing() &&
      (window_us < 0 || has_hidden_change(previous_database_, database) ||
       (!changed_links.empty() && window_us > timing_.get_max_window_us()))) {
    log_warning("routing history has a gap: OSPF changes in the last {:.3f} s cannot be timed",
                convert_to_seconds(window_us));
    feed_.invalidate_state();
  }
  if (!feed_.is_observing() && incomplete_reason_.empty()) {
    feed_.set_state(now_us, now_us, std::move(links));
  } else if (!changed_links.empty()) {
    const int64_t time_us = feed_.is_observing() ? now_us - window_us / 2 : now_us;
    feed_.add_event(now_us, time_us, std::move(changed_links));
  }
  feed_.advance_watermark(request_us);
  previous_database_ = std::move(database);
  previous_request_us_ = request_us;
}

// A link that the feed knows and the database lacks is down.
std::vector<Link> OspfTracker::convert_links(const OspfAdjacencies& adjacencies) const {
  Topology state{.links = feed_.get_topology().links};
  for (Link& link : state.links) link.is_up = false;
  for (const auto& [ends, cost] : adjacencies) {
    const auto source = routers_.find(ends.first);
    const auto target = routers_.find(ends.second);
    if (source != routers_.end() && target != routers_.end() && source->second != target->second) {
      state.set_link({source->second, target->second, std::max(cost, 1U)});
    }
  }
  return std::move(state.links);
}

std::string OspfTracker::describe_partition(OspfId own_router_id,
                                            const OspfAdjacencies& adjacencies) const {
  const std::map<OspfId, int64_t> hop_counts = compute_hop_counts(adjacencies, own_router_id);
  for (const auto& [ends, cost] : adjacencies) {
    if (routers_.contains(ends.first) && !hop_counts.contains(ends.first)) {
      return fmt::format("OSPF router {} is in another partition, so its links may be stale",
                         format_ospf_id(ends.first));
    }
  }
  return {};
}

std::string OspfTracker::describe_unnamed_transit(const OspfAdjacencies& adjacencies) const {
  std::set<OspfId> unnamed_routers;
  for (const auto& [ends, cost] : adjacencies) {
    const OspfId router = ends.first;
    if (search_routers(adjacencies, router, routers_, unnamed_routers).size() > 1) {
      return fmt::format("OSPF router {} has no name but may carry traffic between named routers",
                         format_ospf_id(router));
    }
  }
  return {};
}

// An unnamed router may be one of the deployment whose row is absent or has an outdated id.
std::string OspfTracker::describe_unnamed_neighbor(const OspfAdjacencies& adjacencies) const {
  std::set<RouterId> adjacent_routers;
  std::map<RouterId, OspfId> unnamed_neighbors;
  for (const auto& [ends, cost] : adjacencies) {
    const auto router = routers_.find(ends.first);
    if (router == routers_.end()) continue;
    adjacent_routers.insert(router->second);
    if (!routers_.contains(ends.second)) unnamed_neighbors[router->second] = ends.second;
  }
  for (const Link& link : configured_links_) {
    const auto neighbor = unnamed_neighbors.find(link.source);
    if (neighbor == unnamed_neighbors.end() || adjacent_routers.contains(link.target)) continue;
    return fmt::format("OSPF router {} has no name but may be {}, which has no adjacency",
                       format_ospf_id(neighbor->second),
                       feed_.get_topology().router_names.at(link.target));
  }
  return {};
}

// Whether a router that seemed reachable has changed an LSA long before the change arrived.
bool OspfTracker::has_late_change(const OspfDatabase& database, int64_t window_us) const {
  // Each hop adds 1 s to the age, and flooding need not take the path with the fewest hops.
  constexpr int64_t kMaxAgePerHopUs = 2 * kSecondUs;
  std::map<OspfId, int64_t> hop_counts;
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
void OspfTracker::retract_unverified_time() {
  feed_.invalidate_state_since(previous_request_us_ - timing_.dead_interval_us -
                               timing_.convergence_us);
}

void OspfTracker::set_incomplete_reason(const std::string& reason) {
  if (!reason.empty()) {
    if (reason != incomplete_reason_) log_warning("routing history is incomplete: {}", reason);
    feed_.invalidate_state();
  }
  incomplete_reason_ = reason;
}

}  // namespace flowstitch::feed

#include "feed/ospf_tracker.h"

#include <algorithm>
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
    : timing_(timing), routers_(std::move(routers)), feed_(feed) {}

void OspfTracker::add_snapshot(int64_t request_us, int64_t now_us, OspfDatabase database) {
  const OspfAdjacencies adjacencies = find_adjacencies(database);
  if (list_neighbors(adjacencies, database.own_router_id).empty()) {
    // The database is empty or stale, so the controllers keep the last state.
    set_incomplete_reason("the polled OSPF router has no adjacency");
    return;
  }
  set_incomplete_reason(find_incomplete_reason(database.own_router_id, adjacencies));

  std::vector<Link> links = convert_links(adjacencies);
  std::vector<Link> changed_links;
  std::ranges::set_difference(links, feed_.get_topology().links, std::back_inserter(changed_links));
  const int64_t window_us = now_us - previous_request_us_;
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

// Returns why the adjacencies do not determine the routes of the deployment, or an empty string.
std::string OspfTracker::find_incomplete_reason(OspfId own_router_id,
                                                const OspfAdjacencies& adjacencies) const {
  std::set<OspfId> reachable_routers;
  search_routers(adjacencies, own_router_id, {}, reachable_routers);
  std::set<OspfId> unnamed_routers;
  for (const auto& [ends, cost] : adjacencies) {
    const OspfId router = ends.first;
    if (routers_.contains(router) && !reachable_routers.contains(router)) {
      return fmt::format("OSPF router {} is in another partition, so its links may be stale",
                         format_ospf_id(router));
    }
    if (search_routers(adjacencies, router, routers_, unnamed_routers).size() > 1) {
      return fmt::format("OSPF router {} has no name but may carry traffic between named routers",
                         format_ospf_id(router));
    }
  }
  return {};
}

void OspfTracker::set_incomplete_reason(const std::string& reason) {
  if (!reason.empty()) {
    if (reason != incomplete_reason_) log_warning("routing history is incomplete: {}", reason);
    feed_.invalidate_state();
  }
  incomplete_reason_ = reason;
}

}  // namespace flowstitch::feed

#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "feed/feed.h"
#include "feed/ospf_database.h"

namespace flowstitch::feed {

struct OspfTiming {
  int64_t poll_interval_us = 500 * kMillisecondUs;
  // Every router's forwarding changes within this time of a change to the polled database.
  // FRR may hold back a second change of an LSA for 5 s, and then need 5 s to retransmit it.
  int64_t convergence_us = 11 * kSecondUs;
  // A link that loses all packets but not its carrier stays in the database for this long.
  int64_t dead_interval_us = 40 * kSecondUs;

  // The longest time from the start of a poll to the end of the next that can contain an event.
  int64_t get_max_window_us() const { return 4 * poll_interval_us; }
  // For FeedOptions. An event's time is the middle of its window.
  int64_t get_time_error_us() const { return convergence_us + get_max_window_us() / 2; }
};

using OspfRouterMap = std::map<OspfId, RouterId>;

// Reads a table of `router,router_id`. Throws InputError.
OspfRouterMap read_ospf_router_map(const std::string& path,
                                   const std::vector<std::string>& router_names);

// Converts successive snapshots of an OSPF database into the states and events of a feed.
class OspfTracker {
 public:
  // `feed` must outlive the tracker.
  OspfTracker(const OspfTiming& timing, OspfRouterMap routers, Feed& feed);

  // Applies from the next snapshot on. `configured_links` are those of the deployment's topology.
  void set_routers(const OspfRouterMap& routers, const std::vector<Link>& configured_links) {
    routers_ = routers;
    configured_links_ = configured_links;
  }

  // `database` was read in [request_us, now_us].
  void add_snapshot(int64_t request_us, int64_t now_us, OspfDatabase database);

 private:
  std::vector<Link> convert_links(const OspfAdjacencies& adjacencies) const;
  // These three return why the adjacencies do not determine the routes of the deployment, or an
  // empty string.
  std::string describe_partition(OspfId own_router_id, const OspfAdjacencies& adjacencies) const;
  std::string describe_unnamed_transit(const OspfAdjacencies& adjacencies) const;
  std::string describe_unnamed_neighbor(const OspfAdjacencies& adjacencies) const;
  bool has_late_change(const OspfDatabase& database, int64_t window_us) const;
  void retract_unverified_time();
  void set_incomplete_reason(const std::string& reason);

  const OspfTiming timing_;
  OspfRouterMap routers_;
  std::vector<Link> configured_links_;
  Feed& feed_;

  OspfDatabase previous_database_;
  int64_t previous_request_us_ = 0;
  std::string incomplete_reason_;
};

}  // namespace flowstitch::feed

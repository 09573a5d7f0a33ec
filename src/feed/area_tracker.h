#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/igp/router_table.h"
#include "feed/feed.h"

namespace flowstitch::feed {

struct IgpTiming {
  int64_t poll_interval_us = 500 * kMillisecondUs;
  // Every router's forwarding changes within this time of a change to the polled database.
  // FRR may hold back a second change of an LSA for 5 s, and then need 5 s to retransmit it.
  int64_t convergence_us = 11 * kSecondUs;
  // A link that loses all packets but not its carrier stays in the database for this long.
  int64_t dead_interval_us = 40 * kSecondUs;

  // The longest time from the start of a poll to the end of the next that can contain an event.
  int64_t get_max_window_us() const {
    return 2 * poll_interval_us + std::min(2 * poll_interval_us, kSecondUs);
  }
  // For FeedOptions. An event's time is the middle of its window.
  int64_t get_time_error_us() const { return convergence_us + get_max_window_us() / 2; }
};

// Otherwise the database is empty or stale.
bool has_own_adjacency(const AreaDatabase& database, const Adjacencies& adjacencies);

// Converts successive snapshots of one area's database into the states and events of a feed.
class AreaTracker {
 public:
  // `feed` must outlive the tracker.
  AreaTracker(Igp igp, const IgpTiming& timing, IgpRouterMap routers, Feed& feed);

  // Applies from the next snapshot on. `configured_links` are those of the deployment's topology.
  void set_routers(const IgpRouterMap& routers, const std::vector<Link>& configured_links) {
    routers_ = routers;
    configured_links_ = configured_links;
    is_current_ = false;
  }

  // `database` was read in [request_us, now_us].
  void add_snapshot(int64_t request_us, int64_t now_us, AreaDatabase database);
  // Whether the polled router had an adjacency in the latest snapshot.
  bool is_attached() const { return is_attached_; }

 private:
  // Returns the links, or nothing if the polled router has no adjacency.
  std::optional<std::vector<Link>> examine_database(int64_t now_us, const AreaDatabase& database);
  void update_one_way_links(const AreaDatabase& database, const Adjacencies& adjacencies);
  std::vector<Link> convert_links(const AreaDatabase& database,
                                  const Adjacencies& adjacencies) const;
  std::string name_router(IgpId router) const;
  // These return why the adjacencies do not determine the routes of the deployment, or an
  // empty string.
  std::string describe_partition(IgpId own_router_id, const Adjacencies& adjacencies) const;
  std::string describe_virtual_link(const AreaDatabase& database) const;
  std::string describe_unnamed_transit(const AreaDatabase& database, Adjacencies adjacencies) const;
  std::string describe_unnamed_neighbor(const AreaDatabase& database,
                                        const Adjacencies& adjacencies) const;
  std::string describe_unequal_borders(const AreaDatabase& database,
                                       const Adjacencies& adjacencies) const;
  std::string describe_zero_metric(const Adjacencies& adjacencies) const;
  std::string describe_one_way_link(int64_t now_us) const;
  bool has_late_change(const AreaDatabase& database, int64_t window_us) const;
  void retract_unverified_time();
  void set_incomplete_reason(const std::string& reason);

  const Igp igp_;
  const IgpTiming timing_;
  IgpRouterMap routers_;
  std::vector<Link> configured_links_;
  Feed& feed_;

  AreaDatabase previous_database_;
  int64_t previous_request_us_ = 0;
  // The links that only their source advertises, and since when that may have been so.
  std::map<std::pair<IgpId, IgpId>, int64_t> one_way_since_us_;
  std::string incomplete_reason_;
  bool is_attached_ = false;
  bool is_current_ = false;  // The feed has the links of previous_database_ under routers_.
  bool has_reported_ = false;
};

}  // namespace flowstitch::feed

#include "feed/igp_tracker.h"

#include <algorithm>
#include <utility>

#include "common/base/elapsed.h"
#include "common/base/log.h"

namespace flowstitch::feed {
namespace {

// After this time without an adjacency in an area, but with one in another, the router has left it.
constexpr int64_t kDetachedTimeoutUs = 600 * kSecondUs;

}  // namespace

IgpTracker::Area::Area(const IgpTracker& owner, const FeedOptions& options)
    : feed(options, owner.initial_topology_, owner.transport_, owner.handle_history_),
      tracker(owner.igp_, owner.timing_, owner.routers_, feed) {}

IgpTracker::IgpTracker(Igp igp, const IgpTiming& timing, const FeedOptions& options,
                       Topology initial_topology, IgpRouterMap routers, Transport& transport,
                       HistoryHandler handle_history)
    : igp_(igp),
      timing_(timing),
      options_(options),
      initial_topology_(std::move(initial_topology)),
      routers_(std::move(routers)),
      transport_(transport),
      handle_history_(std::move(handle_history)) {}

void IgpTracker::set_nodes(Topology initial_topology, IgpRouterMap routers,
                           uint16_t controller_count) {
  initial_topology_ = std::move(initial_topology);
  routers_ = std::move(routers);
  options_.controller_count = controller_count;
  for (auto& [id, area] : areas_) {
    area.feed.set_nodes(initial_topology_.router_names, controller_count);
    area.tracker.set_routers(routers_, initial_topology_.links);
  }
}

void IgpTracker::set_poll_interval(int64_t interval_us) {
  timing_.poll_interval_us = interval_us;
  for (auto& [id, area] : areas_) area.feed.invalidate_state();
  areas_.clear();
}

void IgpTracker::add_snapshot(int64_t request_us, int64_t now_us, LinkStateDatabase database) {
  for (const auto& [id, area_database] : database) {
    if (areas_.contains(id) || !has_own_adjacency(area_database, find_adjacencies(area_database))) {
      continue;
    }
    log_info("following {} area {}", get_igp_name(igp_), id);
    FeedOptions options = options_;
    options.area = id;
    options.time_error_us = timing_.get_time_error_us();
    // The area may have been followed before, with higher event counts.
    options.incarnation = std::max(options.incarnation, static_cast<uint64_t>(now_us));
    areas_.try_emplace(id, *this, options);
  }
  bool is_attached = false;
  for (auto& [id, area] : areas_) {
    area.tracker.add_snapshot(request_us, now_us, std::move(database[id]));
    if (!area.tracker.is_attached()) continue;
    area.attached_us = now_us;
    is_attached = true;
  }
  std::erase_if(areas_, [&](const auto& entry) {
    return is_attached && has_elapsed(now_us, entry.second.attached_us, kDetachedTimeoutUs);
  });
}

void IgpTracker::handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) {
}

void IgpTracker::handle_tick(int64_t now_us) {
  for (auto& [id, area] : areas_) area.feed.handle_tick(now_us);
}

void IgpTracker::collect_metrics(Metrics& metrics) const {
  FeedStatus total{.is_observing = !areas_.empty(), .confirmed_us = areas_.empty() ? 0 : INT64_MAX};
  for (const auto& [id, area] : areas_) {
    const FeedStatus status = area.feed.get_status();
    total.event_count += status.event_count;
    total.is_observing &= status.is_observing;
    total.confirmed_us = std::min(total.confirmed_us, status.confirmed_us);
    total.gap_count += status.gap_count;
  }
  total.collect_metrics(metrics);
}

}  // namespace flowstitch::feed

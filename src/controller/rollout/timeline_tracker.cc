#include "controller/rollout/timeline_tracker.h"

namespace flowstitch::controller {

bool TimelineTracker::is_pending(uint32_t version) const {
  return entries_.contains(version) && !entries_.at(version).timeline.has_ended();
}

void TimelineTracker::add_version(const Version& version) {
  uint32_t last_ended_version = 0;
  for (const auto& [number, entry] : entries_) {
    if (entry.timeline.has_ended()) last_ended_version = number;
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.timeline.has_ended() && entry.first != last_ended_version;
  });
  entries_[version.get_number()].timeline = version.get_info().timeline();
}

void TimelineTracker::adopt_timeline(const pb::VersionTimeline& timeline) {
  if (timeline.sent_us() == 0) return;
  const auto [entry, is_new] = entries_.try_emplace(timeline.version(), Entry{timeline});
  if (is_new) entry->second.timeline.set_has_ended(true);
}

void TimelineTracker::handle_commit(int64_t now_us, uint32_t version) {
  const auto entry = entries_.find(version);
  if (entry != entries_.end() && entry->second.timeline.committed_us() == 0)
    entry->second.timeline.set_committed_us(now_us);
}

void TimelineTracker::handle_send(int64_t now_us, uint32_t version) {
  if (!is_pending(version)) return;
  Entry& entry = entries_[version];
  entry.timeline.set_sent_us(now_us);
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    if (routers_.is_reporting(now_us, router)) entry.pending_routers.insert(router);
  }
  entry.router_count = entry.pending_routers.size();
  entry.timeline.set_has_ended(entry.router_count == 0);
}

void TimelineTracker::handle_report(int64_t now_us, RouterId router) {
  for (auto& [number, entry] : entries_) {
    if (number > routers_.get_state(router).newest_version) return;
    if (entry.pending_routers.erase(router) == 0) continue;
    pb::VersionTimeline& timeline = entry.timeline;
    const size_t pending_count = entry.pending_routers.size();
    if (timeline.delivered_p50_us() == 0 && 2 * pending_count <= entry.router_count) {
      timeline.set_delivered_p50_us(now_us);
    }
    if (timeline.delivered_p90_us() == 0 && 10 * pending_count <= entry.router_count) {
      timeline.set_delivered_p90_us(now_us);
    }
    if (pending_count > 0) continue;
    timeline.set_delivered_max_us(now_us);
    timeline.set_slowest_router(router);
    timeline.set_has_ended(true);
  }
}

void TimelineTracker::handle_tick(int64_t now_us) {
  for (auto& [number, entry] : entries_) {
    if (entry.pending_routers.empty() ||
        !has_elapsed(now_us, entry.timeline.sent_us(), config_.get_acknowledgement_timeout_us())) {
      continue;
    }
    entry.timeline.set_slowest_router(*entry.pending_routers.begin());
    entry.timeline.set_has_ended(true);
    entry.pending_routers.clear();
  }
}

std::vector<pb::VersionTimeline> TimelineTracker::list_timelines() const {
  std::vector<pb::VersionTimeline> timelines;
  timelines.reserve(entries_.size());
  for (const auto& [number, entry] : entries_) timelines.push_back(entry.timeline);
  return timelines;
}

}  // namespace flowstitch::controller

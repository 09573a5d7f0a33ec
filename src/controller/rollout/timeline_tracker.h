#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "common/versions/version.h"
#include "controller/rollout/router_tracker.h"

namespace flowstitch::controller {

// Times the phases of the versions that this leader has planned. A delivery can outlast its
// version, because a deactivation waits only for the routers whose ranges change.
class TimelineTracker {
 public:
  TimelineTracker(const ControllerConfig& config, const RouterTracker& routers)
      : config_(config), routers_(routers) {}

  // `version` holds the result of list_timelines(), so the ended timelines are no longer kept.
  void add_version(const Version& version);
  void remove_version(uint32_t version) { entries_.erase(version); }
  // Keeps a former leader's timeline as it is, so that the next version stores it.
  void adopt_timeline(const pb::VersionTimeline& timeline);
  // Both ignore a version that add_version() has not received.
  void handle_commit(int64_t now_us, uint32_t version);
  void handle_send(int64_t now_us, uint32_t version);

  void handle_report(int64_t now_us, RouterId router);
  void handle_tick(int64_t now_us);

  // Ascending: those that no stored version holds in their final state, and the last ended one.
  std::vector<pb::VersionTimeline> list_timelines() const;

 private:
  struct Entry {
    pb::VersionTimeline timeline;
    size_t router_count = 0;  // Of those that were reporting when the version was sent.
    std::set<RouterId> pending_routers;
  };

  bool is_pending(uint32_t version) const;

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  std::map<uint32_t, Entry> entries_;  // By version.
};

}  // namespace flowstitch::controller

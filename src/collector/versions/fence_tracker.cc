#include "collector/versions/fence_tracker.h"

#include <algorithm>
#include <utility>

#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

bool is_router_replaced(const pb::VersionInfo& info, uint32_t router) {
  return std::ranges::binary_search(info.fenced_routers(), router) &&
         !std::ranges::binary_search(info.unreplaced_routers(), router);
}

// A version of release 0.5.0 has no former tables and lists no router as unreplaced. Only full
// coverage then proves that the other routers have all ranges.
bool lists_unreplaced_routers(const Version& version) {
  constexpr double kMinFullCoverage = 1 - 1e-6;
  return version.tables.former_tables_size() > 0 ||
         version.get_info().min_coverage() >= kMinFullCoverage;
}

}  // namespace

bool FenceTracker::set_oldest_version(const pb::VersionInfo& info, int64_t time_us) {
  if (info.version() < oldest_version_) return false;
  time_us = std::max(time_us, info.cutover_us());  // `time_us` may be from a slow clock.
  const bool is_new = std::exchange(oldest_version_, info.version()) != info.version();
  oldest_version_us_ = is_new ? time_us : std::min(oldest_version_us_, time_us);
  std::erase_if(takeover_times_us_,
                [&](const auto& entry) { return !is_router_replaced(info, entry.first); });
  bool has_earlier_takeover = false;
  for (const uint32_t router : info.fenced_routers()) {
    if (!is_router_replaced(info, router)) continue;
    int64_t& takeover_us = takeover_times_us_.try_emplace(router, INT64_MAX).first->second;
    has_earlier_takeover |= time_us < takeover_us;
    takeover_us = std::min(takeover_us, time_us);
  }
  return has_earlier_takeover;
}

std::vector<ObjectId> FenceTracker::list_fences(std::span<const VersionPointer> active,
                                                Epoch epoch) const {
  while (active.size() > 1 && active.back()->get_info().cutover_us() == timing_.get_end_us(epoch)) {
    active = active.first(active.size() - 1);
  }
  std::vector<ObjectId> ids;
  if (active.empty()) return ids;
  for (const uint32_t router : active.back()->get_info().fenced_routers()) {
    const auto replaces_router = [&](const VersionPointer& version) {
      return lists_unreplaced_routers(*version) && is_router_replaced(version->get_info(), router);
    };
    const auto takeover = takeover_times_us_.find(router);
    const bool is_complete = takeover != takeover_times_us_.end() &&
                             takeover->second <= timing_.get_start_us(epoch) &&
                             std::ranges::all_of(active, replaces_router);
    ids.push_back(make_fence_id(epoch, static_cast<RouterId>(router), is_complete));
  }
  return ids;
}

std::vector<ObjectId> FenceTracker::list_past_fences(std::span<const VersionPointer> active,
                                                     Epoch epoch) const {
  if (active.empty() || active.front()->get_number() > oldest_version_ ||
      oldest_version_us_ > timing_.get_start_us(epoch)) {
    return {};
  }
  std::vector<ObjectId> ids = list_fences(active, epoch);
  std::erase_if(ids, [](const ObjectId& id) { return !is_complete_fence(id); });
  return ids;
}

}  // namespace flowstitch::collector

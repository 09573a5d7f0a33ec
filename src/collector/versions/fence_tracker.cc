#include "collector/versions/fence_tracker.h"

#include <algorithm>
#include <utility>

#include "common/protocol/fence.h"
#include "common/protocol/range_table.h"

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

// Refuses the ranges of `router` that all of `active` have moved.
StoredObject make_refusing_fence(std::span<const VersionPointer> active, Epoch epoch,
                                 RouterId router) {
  if (std::ranges::none_of(active,
                           [&](const auto& version) { return version->is_partly_fenced(router); }))
    return make_fence(epoch, router, FenceKind::kComplete);
  auto moved = decode_range_table(router, active.front()->get_held_table(router));
  for (const VersionPointer& version : active) {
    const auto lost = subtract_contexts(decode_range_table(router, version->get_held_table(router)),
                                        decode_range_table(router, version->get_table(router)));
    moved = subtract_contexts(moved, subtract_contexts(moved, lost));
  }
  std::erase_if(moved, [](const auto& entry) { return is_exempt_from_fences(entry.context); });
  return moved.empty() ? make_fence(epoch, router, FenceKind::kIncomplete)
                       : make_partial_fence(epoch, router, encode_range_table(moved));
}

}  // namespace

bool FenceTracker::set_oldest_version(const pb::VersionInfo& info, int64_t time_us) {
  if (info.version() < oldest_version_) return false;
  time_us = std::max(time_us, info.cutover_us());  // `time_us` may be from a slow clock.
  const bool is_new = std::exchange(oldest_version_, info.version()) != info.version();
  oldest_version_us_ = is_new ? time_us : std::min(oldest_version_us_, time_us);
  std::erase_if(takeovers_, [&](const auto& entry) {
    const auto& [router, takeover] = entry;
    return !is_router_replaced(info, router) ||
           get_takeover_version(info, router) != takeover.version;
  });
  bool has_earlier_takeover = false;
  for (const uint32_t router : info.fenced_routers()) {
    if (!is_router_replaced(info, router)) continue;
    const Takeover unknown{get_takeover_version(info, router), INT64_MAX};
    int64_t& takeover_us = takeovers_.try_emplace(router, unknown).first->second.time_us;
    has_earlier_takeover |= time_us < takeover_us;
    takeover_us = std::min(takeover_us, time_us);
  }
  return has_earlier_takeover;
}

std::vector<StoredObject> FenceTracker::list_fences(std::span<const VersionPointer> active,
                                                    Epoch epoch) const {
  while (active.size() > 1 && active.back()->get_info().cutover_us() == timing_.get_end_us(epoch)) {
    active = active.first(active.size() - 1);
  }
  std::vector<StoredObject> fences;
  if (active.empty()) return fences;
  for (const uint32_t router : active.back()->get_info().fenced_routers()) {
    const auto replaces_router = [&](const VersionPointer& version) {
      return lists_unreplaced_routers(*version) && is_router_replaced(version->get_info(), router);
    };
    const auto takeover = takeovers_.find(router);
    const bool refuses_records =
        takeover != takeovers_.end() && takeover->second.time_us <= timing_.get_start_us(epoch) &&
        get_takeover_version(active.front()->get_info(), router) <= takeover->second.version &&
        std::ranges::all_of(active, replaces_router);
    const auto id = static_cast<RouterId>(router);
    fences.push_back(refuses_records ? make_refusing_fence(active, epoch, id)
                                     : make_fence(epoch, id, FenceKind::kIncomplete));
  }
  return fences;
}

std::vector<StoredObject> FenceTracker::list_past_fences(std::span<const VersionPointer> active,
                                                         Epoch epoch) const {
  if (active.empty() || active.front()->get_number() > oldest_version_ ||
      oldest_version_us_ > timing_.get_start_us(epoch)) {
    return {};
  }
  std::vector<StoredObject> fences = list_fences(active, epoch);
  std::erase_if(fences, [](const StoredObject& fence) {
    return get_fence_kind(fence.id) == FenceKind::kIncomplete;
  });
  return fences;
}

}  // namespace flowstitch::collector

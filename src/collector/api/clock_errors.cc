#include "collector/api/clock_errors.h"

#include <algorithm>
#include <cstdlib>

#include "common/base/elapsed.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxReportDelayUs = 2 * kSecondUs;
constexpr int64_t kMaxReportAgeUs = 5 * kSecondUs;

}  // namespace

ClockOffsets list_reported_clock_offsets(const LeaderStatus& leader) {
  if (!leader.is_current) return {};
  const pb::ControllerStatus& status = leader.status;
  ClockOffsets offsets;
  const auto add_node = [&](Role role, uint32_t index, int64_t report_us, int64_t offset_us) {
    if (has_elapsed(status.time_us(), report_us, kMaxReportAgeUs)) return;
    offsets[{role, static_cast<uint16_t>(index)}] =
        status.time_us() - leader.received_us + offset_us;
  };
  add_node(Role::kController, status.leader_index(), status.time_us(), 0);
  add_node(Role::kFeed, 0, status.last_feed_update_us(), status.feed_clock_offset_us());
  for (int id = 0; id < status.routers_size(); ++id) {
    const pb::RouterStatus& router = status.routers(id);
    add_node(Role::kRouter, id, router.last_report_us(), router.clock_offset_us());
  }
  return offsets;
}

ClockOffsets find_clock_errors(const Timing& timing, const ClockOffsets& offsets) {
  std::vector<int64_t> sorted_offsets_us;
  for (const auto& [node, offset_us] : offsets) sorted_offsets_us.push_back(offset_us);
  std::ranges::sort(sorted_offsets_us);
  ClockOffsets errors;
  for (const auto& [node, offset_us] : offsets) {
    const int64_t error_us = offset_us - sorted_offsets_us[sorted_offsets_us.size() / 2];
    if (std::abs(error_us) > kMaxReportDelayUs + 2 * timing.clock_error_us) errors[node] = error_us;
  }
  return errors;
}

}  // namespace flowstitch::collector

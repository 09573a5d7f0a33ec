#include "controller/node/standby_grants.h"

#include <algorithm>

namespace flowstitch::controller {

int64_t choose_grant_from_us(const ControllerConfig& config, const pb::VersionInfo& previous,
                             const pb::VersionInfo& info, int64_t earliest_grant_us) {
  if (!config.uses_standby) return 0;
  const Timing& timing = config.timing;
  // A plan for the next epoch would only duplicate the open one. A fenced router's share stays a
  // gap until the cutover, also under the versions that follow.
  const bool begins_at_cutover =
      info.cutover_us() % timing.epoch_us == 0 ||
      std::ranges::count(info.takeover_versions(), info.version()) > 0 ||
      !std::ranges::equal(previous.fenced_routers(), info.fenced_routers());
  return std::max({earliest_grant_us,
                   begins_at_cutover ? info.cutover_us()
                                     : timing.get_start_us(timing.get_epoch(info.commit_us())),
                   config.get_credible_cutover_us(info.commit_us(), previous.grant_from_us())});
}

}  // namespace flowstitch::controller

// Decides how far back a version grants the routers' standby entries.
#pragma once

#include "common/versions/version.pb.h"
#include "controller/config/controller_config.h"

namespace flowstitch::controller {

// Returns VersionInfo.grant_from_us for `info`, which has its commit time, cutover and fences, and
// follows `previous`. The result is at least `earliest_grant_us`, unless standby is off.
int64_t choose_grant_from_us(const ControllerConfig& config, const pb::VersionInfo& previous,
                             const pb::VersionInfo& info, int64_t earliest_grant_us);

}  // namespace flowstitch::controller

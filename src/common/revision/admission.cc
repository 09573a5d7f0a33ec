#include "common/revision/admission.h"

#include "common/base/log.h"
#include "common/revision/follower.h"

namespace flowstitch {

bool wait_for_admitted_time(NodeClock& clock, NodeRuntime& runtime, NodeId self,
                            LoadedDeployment& loaded) {
  if (clock.get_clock().is_admitted()) return true;
  RevisionFollower follower(loaded, self, runtime, [&loaded](const LoadedDeployment& next) {
    loaded = next;
    return true;
  });
  return clock.wait_for_admission({&follower});
}

bool wait_for_published_shard(NodeRuntime& runtime, NodeId self, LoadedDeployment& loaded) {
  constexpr int64_t kTickIntervalUs = 20 * kMillisecondUs;
  if (!is_draft_collector(loaded.deployment, self)) return true;
  log_info("waiting for `flowstitch publish` to add this collector's shard");
  RevisionFollower follower(loaded, self, runtime, [&](const LoadedDeployment& next) {
    loaded = next;
    runtime.stop();
    return true;
  });
  runtime.run({&follower}, kTickIntervalUs);
  return !is_draft_collector(loaded.deployment, self);
}

}  // namespace flowstitch

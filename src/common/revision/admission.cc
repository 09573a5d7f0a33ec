#include "common/revision/admission.h"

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

}  // namespace flowstitch

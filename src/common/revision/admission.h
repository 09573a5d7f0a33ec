#pragma once

#include "common/net/node_clock.h"
#include "common/revision/node_files.h"

namespace flowstitch {

// NodeClock::wait_for_admission for a node that has no role running yet. It updates `loaded` with
// each revision, without which a node with outdated addresses might never reach two collectors.
bool wait_for_admitted_time(NodeClock& clock, NodeRuntime& runtime, NodeId self,
                            LoadedDeployment& loaded);

// Returns once the collector `self` belongs to no draft shard, because a revision in `loaded` has
// fixed its first epoch. Returns false after a signal.
bool wait_for_published_shard(NodeRuntime& runtime, NodeId self, LoadedDeployment& loaded);

}  // namespace flowstitch

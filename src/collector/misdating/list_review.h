#pragma once

#include <optional>
#include <set>

#include "collector/misdating/arrival_log.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Returns the replacement of the misdated lists of an ended epoch, if they hide a recording without
// sufficient evidence. `snapshot` includes the listed objects. `continuing_processes` have unlisted
// objects in the next epoch.
std::optional<StoredObject> review_misdated_lists(
    const EpochSnapshot& snapshot, const std::set<RouterProcess>& continuing_processes);

}  // namespace flowstitch::collector

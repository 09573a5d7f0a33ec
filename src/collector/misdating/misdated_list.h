// A misdated list names the objects that a wrong clock put into an epoch. Releases up to 0.6.0
// stored such lists in that epoch. See docs/formats/misdated-list.md.
#pragma once

#include <set>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The union of the snapshot's lists that no other one replaces. It includes the ids of the replaced
// lists. Throws Error for a list of another format version.
std::set<ObjectId> read_misdated_ids(const EpochSnapshot& snapshot);

}  // namespace flowstitch::collector

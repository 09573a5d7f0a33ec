#pragma once

#include <optional>

#include "common/protocol/object.h"

namespace flowstitch {

// The replacement of a manifest whose batches are not all saved. It has the counters that no other
// router has, and claims no records. Readers add the measurements of all manifests, so it has only
// the port readings if `may_be_stored` is true for the original. Empty if nothing would remain.
std::optional<StoredObject> make_counter_manifest(const StoredObject& original, bool may_be_stored);

}  // namespace flowstitch

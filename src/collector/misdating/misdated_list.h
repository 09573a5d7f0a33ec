// A misdated list names the objects that a wrong clock put into an epoch. It is stored in that
// epoch, so replicas with equal digests omit the same objects. See docs/formats/misdated-list.md.
#pragma once

#include <set>
#include <span>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// `ids` are of one epoch. Equal lists get equal ids, so concurrent writers store one object.
StoredObject make_misdated_list(std::span<const ObjectId> ids);

// The union of the snapshot's lists. Throws Error for a list of another format version.
std::set<ObjectId> read_misdated_ids(const EpochSnapshot& snapshot);

}  // namespace flowstitch::collector

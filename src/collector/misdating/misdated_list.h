// A misdated list names the objects that a wrong clock put into an epoch. It is stored in that
// epoch, so replicas with equal digests omit the same objects. See docs/formats/misdated-list.md.
#pragma once

#include <set>
#include <span>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The ObjectId::source of a list that rests on arrival times. Releases up to 0.5.0 wrote 0, and
// inferred their lists from the pattern of epochs alone.
inline constexpr uint16_t kObservedListSource = 1;

// `ids` are of one epoch. Equal lists get equal ids, so concurrent writers store one object. The
// list replaces the lists among `ids`.
StoredObject make_misdated_list(std::span<const ObjectId> ids);

// The union of the snapshot's lists that no other one replaces. It includes the ids of the replaced
// lists. Throws Error for a list of another format version.
std::set<ObjectId> read_misdated_ids(const EpochSnapshot& snapshot);

}  // namespace flowstitch::collector

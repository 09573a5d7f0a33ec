#pragma once

#include "collector/replication/quorum_result.h"

namespace flowstitch::collector {

// Like read_selected_objects, for the objects of `kind` that pass `is_selected`. `kind` is not
// kBatch. It prefers the epochs' index files, so that a scan of few objects in many epochs loads no
// index under the store's lock.
std::vector<StoredObject> select_matching_objects(LocalStore& store, const QuorumResult& result,
                                                  ObjectKind kind,
                                                  const ObjectIdFilter& is_selected);

}  // namespace flowstitch::collector

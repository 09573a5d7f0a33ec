// Copies what a replica has derived from the epochs of a run, so that another need not compute it.
// Readers verify these files, so none is synced. Both functions throw Error.
#pragma once

#include "collector/compaction/compaction.pb.h"
#include "collector/replication/local_store.h"

namespace flowstitch::collector {

// The reply with the next few megabytes from `begin`.
pb::CacheFiles read_cache_files(LocalStore& store, const RunName& name,
                                const pb::CachePosition& begin);
void write_cache_files(LocalStore& store, const RunName& name, const pb::CacheFiles& reply);

}  // namespace flowstitch::collector

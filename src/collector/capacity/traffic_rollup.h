// The counters and the audit sample of an epoch's manifests, summed by link, port and pair.
#pragma once

#include "collector/capacity/traffic_entries.h"
#include "collector/index/index_builder.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

extern const IndexKind kTrafficRollup;

// Lists at least the tables up to `last_table`, in key order.
void list_traffic_entries(const Deployment& deployment, const EpochSnapshot& snapshot,
                          TrafficTable last_table, const TrafficEntryHandler& handle_entry);

// `read_snapshot` returns exactly the objects of an identity, or throws Error. The first two
// arguments must outlive the result.
IndexBuilder make_traffic_rollup_builder(
    const Deployment& deployment, ObjectStore& store,
    const std::function<EpochSnapshotPointer(const EpochIdentity&)>& read_snapshot);

}  // namespace flowstitch::collector

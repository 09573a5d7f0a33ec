// The totals of one epoch's merged flows, saved so that a time series of all traffic needs no scan.
// See docs/formats/epoch-totals.md.
#pragma once

#include <optional>

#include "collector/merge/merge_service.h"
#include "collector/query/groups/group_layout.h"
#include "collector/query/scan/epoch_identity.h"

namespace flowstitch::collector {

// Saves nothing if the epoch changes meanwhile. Throws Error.
void save_epoch_totals(ObjectStore& store, MergeService& merge_service, Epoch epoch);

// Returns nothing if the file is missing or damaged, or describes other objects.
std::optional<GroupTotals> read_epoch_totals(ObjectStore& store, const EpochIdentity& identity);

}  // namespace flowstitch::collector

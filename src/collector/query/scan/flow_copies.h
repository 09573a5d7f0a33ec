#pragma once

#include <functional>
#include <span>

#include "collector/merge/merged_batch.h"

namespace flowstitch::collector {

// Presents flows from the address index as small batches, so that they are filtered and grouped
// like all other rows. `flows` are of one epoch, and ordered by router and key.
void visit_flows_as_batches(std::span<const FlowRow> flows,
                            const std::function<void(MergedBatch& batch)>& visit);

}  // namespace flowstitch::collector

#pragma once

#include <functional>

#include "collector/merge/merge_service.h"
#include "collector/merge/merged_batch.h"
#include "collector/query/query.h"

namespace flowstitch::collector {

// Called on several threads at once. Returns false if it needs no more rows.
using SelectionHandler =
    std::function<bool(MergedBatch& batch, RowSelection rows, size_t thread_index)>;

// Passes the local shard's rows that match the range and the filter of `query` to `handle_rows`.
// Returns a hash of the revisions of the scanned epochs. Throws UnavailableError.
uint64_t scan_shard(MergeService& merge_service, const Query& query, const ThreadOptions& threads,
                    const SelectionHandler& handle_rows);

}  // namespace flowstitch::collector

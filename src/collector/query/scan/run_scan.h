// The part of a shard's scan that reads runs.
#pragma once

#include <functional>
#include <vector>

#include "collector/query/scan/shard_scanner.h"

namespace flowstitch::collector {

// Returns false if it needs no more rows. `snapshot` is null unless RowSource::needs_snapshots.
using RunChunkHandler =
    std::function<bool(RowChunk& chunk, const EpochSnapshot* snapshot, size_t thread_index)>;

// Passes on at least the matching rows of those ascending `epochs` that a saved run has, or for
// which a derived run is cheaper than the batches. Returns the other epochs. Throws
// UnavailableError.
std::vector<EpochIdentity> scan_runs(const ShardScanner& scanner, const RowSource& source,
                                     std::span<const EpochIdentity> epochs,
                                     const std::stop_token& cancellation,
                                     const RunChunkHandler& handle_chunk);

}  // namespace flowstitch::collector

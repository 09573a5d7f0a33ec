// Queries for rows that are not grouped. Both functions throw as ClusterScanner::scan_shards does.
#pragma once

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

// `segment` is null unless the rows are from a run of the local shard.
using ThreadRowHandler = std::function<void(std::span<const FlowRow> rows, size_t thread_index,
                                            const SortedSegment* segment)>;

// Passes up to Query::limit rows to `handle_rows`, on several threads and in no particular order.
void stream_rows(const ClusterScanner& scanner, const ThreadRowHandler& handle_rows);

// Adds the first rows of the order to `top_rows`. If the query has a row count, returns that.
uint64_t find_top_rows(const ClusterScanner& scanner, TopRows& top_rows);

}  // namespace flowstitch::collector

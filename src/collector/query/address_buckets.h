// Narrows a query for the largest groups of an address field to a few addresses.
//
// A first scan sums the ordering counter by address hash, in an array that fits the processor's
// cache. A bucket's sum bounds that of each group in it, so a second scan needs to aggregate only
// the largest buckets. See journal/merge-and-query-speed.md.
#pragma once

#include <optional>

#include "collector/query/shard_scanner.h"

namespace flowstitch::collector {

struct LargestBuckets {
  BucketCondition condition;
  uint64_t excluded_bound = 0;  // No excluded group has a greater value; 0 if none is excluded.
  uint64_t revision = 0;        // The result of scan_shard.
};

// Scans the local shard. Returns nothing, without a scan, unless `query` asks for few groups, with
// an address in their key, by flows, packets or bytes.
std::optional<LargestBuckets> find_largest_buckets(MergeService& merge_service, const Query& query,
                                                   const ThreadOptions& threads);

}  // namespace flowstitch::collector

#pragma once

#include <memory>

#include "common/base/concurrency_limiter.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// What the queries of a collector's clients may use. Those of other shards get as much again.
struct QueryLimits {
  ThreadOptions threads;                          // For the scan of the local shard.
  size_t group_memory_bytes = size_t{512} << 20;  // For a holder of aggregation_limiter.
  int max_query_count = 64;
  // Copies of the limits share both.
  std::shared_ptr<ConcurrencyLimiter> aggregation_limiter = std::make_shared<ConcurrencyLimiter>(2);
  std::shared_ptr<ConcurrencyLimiter> query_limiter =
      std::make_shared<ConcurrencyLimiter>(max_query_count);

  // For the groups of an aggregation that does not hold aggregation_limiter.
  size_t get_small_group_bytes() const { return group_memory_bytes / 32; }
  // For the copied objects of the epochs that one scan has open.
  size_t get_open_epoch_bytes() const { return group_memory_bytes / 16; }
};

// Limits under which all queries together use at most about half of `memory_bytes`.
QueryLimits compute_query_limits(uint64_t memory_bytes);

// Waits for a slot of `limiter`. Throws UnavailableError after a cancellation.
std::unique_lock<ConcurrencyLimiter> wait_for_admission(ConcurrencyLimiter& limiter,
                                                        const std::stop_token& cancellation);

}  // namespace flowstitch::collector

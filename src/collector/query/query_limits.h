#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <set>

#include "collector/query/scan/scan_progress.h"
#include "common/api/route.h"
#include "common/base/concurrency_limiter.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// Limits queries, and knows which of them are blocked by a client that does not read.
class QueryLimiter : public ConcurrencyLimiter {
 public:
  explicit QueryLimiter(int slot_count) : ConcurrencyLimiter(slot_count), slot_count_(slot_count) {}

  // Calls `sink` on behalf of a query that may hold a slot.
  void write_bytes(const ByteSink& sink, std::string_view bytes);
  // Whether as many writes as there are slots have been blocked for 2 s.
  bool is_blocked_by_readers() const;

 private:
  const int slot_count_;
  mutable std::mutex writes_mutex_;
  std::multiset<int64_t> write_start_times_us_;  // By the monotonic clock.
};

// What the queries of a collector's clients may use. Those of other shards get as much again.
struct QueryLimits {
  ThreadOptions threads;                          // For the scan of the local shard.
  size_t group_memory_bytes = size_t{512} << 20;  // For a holder of aggregation_limiter.
  int max_query_count = 64;
  // Copies of the limits share these.
  std::shared_ptr<QueryLimiter> aggregation_limiter = std::make_shared<QueryLimiter>(2);
  std::shared_ptr<QueryLimiter> query_limiter = std::make_shared<QueryLimiter>(max_query_count);
  std::shared_ptr<ProgressRegistry> progress_registry = std::make_shared<ProgressRegistry>();

  // For the groups of an aggregation that does not hold aggregation_limiter.
  size_t get_small_group_bytes() const { return group_memory_bytes / 32; }
  // For the copied objects of the epochs that one scan has open.
  size_t get_open_epoch_bytes() const { return group_memory_bytes / 16; }

  // Returns `sink`, with its blocked writes known to the limiters that the query uses.
  ByteSink monitor_sink(ByteSink sink, bool has_groups) const;
};

// Limits under which all queries together use at most about half of `memory_bytes`.
QueryLimits compute_query_limits(uint64_t memory_bytes);

// Waits for a slot of `limiter`. Throws UnavailableError after a cancellation, or if stalled
// readers hold all slots, so that the client tries another collector.
std::unique_lock<ConcurrencyLimiter> wait_for_admission(QueryLimiter& limiter,
                                                        const std::stop_token& cancellation);

}  // namespace flowstitch::collector

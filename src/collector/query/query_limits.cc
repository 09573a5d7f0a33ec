#include "collector/query/query_limits.h"

#include <algorithm>

#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxQueryThreadCount = 8;
constexpr int kQueryNiceIncrement =
    1;  // ShardScanner lowers the priority of a costly scan further.
// Four large tables can exist at once, two for clients and two for other shards.
constexpr uint64_t kMemoryPerGroupMemory = 16;
// Without a large table a query needs about 32 MiB, and all such queries get a quarter.
constexpr uint64_t kMemoryBytesPerQuery = uint64_t{128} << 20;
constexpr uint64_t kMinQueryCount = 2;

}  // namespace

QueryLimits compute_query_limits(uint64_t memory_bytes) {
  const QueryLimits max_limits;
  return {.threads = {get_usable_core_count(kMaxQueryThreadCount), kQueryNiceIncrement},
          .group_memory_bytes = std::min<uint64_t>(memory_bytes / kMemoryPerGroupMemory,
                                                   max_limits.group_memory_bytes),
          .max_query_count = static_cast<int>(std::clamp<uint64_t>(
              memory_bytes / kMemoryBytesPerQuery, kMinQueryCount, max_limits.max_query_count))};
}

std::unique_lock<ConcurrencyLimiter> wait_for_admission(ConcurrencyLimiter& limiter,
                                                        const std::stop_token& cancellation) {
  std::unique_lock<ConcurrencyLimiter> admission;
  if (limiter.lock_unless_stopped(cancellation)) admission = {limiter, std::adopt_lock};
  check_not_cancelled(cancellation);
  return admission;
}

}  // namespace flowstitch::collector

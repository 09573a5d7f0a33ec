#include "collector/query/query_limits.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <iterator>
#include <thread>
#include <utility>

#include "common/base/cancellation.h"
#include "common/base/sleep.h"
#include "common/base/time.h"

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
constexpr int64_t kStalledWriteUs = 2 * kSecondUs;
constexpr std::chrono::milliseconds kReaderCheckInterval(500);

}  // namespace

QueryLimits compute_query_limits(uint64_t memory_bytes) {
  const QueryLimits max_limits;
  return {.threads = {get_usable_core_count(kMaxQueryThreadCount), kQueryNiceIncrement},
          .group_memory_bytes = std::min<uint64_t>(memory_bytes / kMemoryPerGroupMemory,
                                                   max_limits.group_memory_bytes),
          .max_query_count = static_cast<int>(std::clamp<uint64_t>(
              memory_bytes / kMemoryBytesPerQuery, kMinQueryCount, max_limits.max_query_count))};
}

void QueryLimiter::write_bytes(const ByteSink& sink, std::string_view bytes) {
  std::unique_lock lock(writes_mutex_);
  const auto entry = write_start_times_us_.insert(read_clock_us(CLOCK_MONOTONIC));
  lock.unlock();
  const std::shared_ptr<void> registration(nullptr, [this, entry](void*) {
    const std::lock_guard erase_lock(writes_mutex_);
    write_start_times_us_.erase(entry);
  });
  sink(bytes);
}

bool QueryLimiter::is_blocked_by_readers() const {
  const int64_t max_start_us = read_clock_us(CLOCK_MONOTONIC) - kStalledWriteUs;
  const std::lock_guard lock(writes_mutex_);
  return std::distance(write_start_times_us_.begin(),
                       write_start_times_us_.upper_bound(max_start_us)) >= std::max(slot_count_, 1);
}

ByteSink QueryLimits::monitor_sink(ByteSink sink, bool has_groups) const {
  if (has_groups) sink = std::bind_front(&QueryLimiter::write_bytes, aggregation_limiter, sink);
  return std::bind_front(&QueryLimiter::write_bytes, query_limiter, std::move(sink));
}

std::unique_lock<ConcurrencyLimiter> wait_for_admission(QueryLimiter& limiter,
                                                        const std::stop_token& cancellation) {
  std::unique_lock<ConcurrencyLimiter> admission(limiter, std::try_to_lock);
  if (!admission) {
    std::stop_source abort;
    const std::stop_callback forward_cancellation(cancellation, [&] { abort.request_stop(); });
    const std::jthread monitor([&](const std::stop_token& stop) {
      while (sleep_unless_stopped(stop, kReaderCheckInterval)) {
        if (limiter.is_blocked_by_readers()) abort.request_stop();
      }
    });
    if (limiter.lock_unless_stopped(abort.get_token())) admission = {limiter, std::adopt_lock};
  }
  check_not_cancelled(cancellation);
  if (!admission) throw UnavailableError("all query slots serve clients that have stopped reading");
  return admission;
}

}  // namespace flowstitch::collector

#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "common/base/time.h"

namespace flowstitch::collector {

// Counts the bytes of merged epochs on its own thread, newest first, so that no report depends on
// the duration of a merge or on another shard. Thread-safe.
class MergedByteCounter {
 public:
  using Clock = std::chrono::steady_clock;
  // Blocks, and throws UnavailableError if a shard has no quorum.
  using CountFunction = std::function<uint64_t(Epoch, const std::stop_token&)>;

  explicit MergedByteCounter(CountFunction count_bytes);

  // Starts a count unless there is one for this `input_digest`, which identifies the objects on
  // which the result depends. Waits for it until `deadline`, but no longer than `max_wait` after
  // the first request, so that a slow count delays only the first callers.
  std::optional<uint64_t> request_count(Epoch epoch, uint64_t input_digest,
                                        Clock::duration max_wait,
                                        Clock::time_point deadline = Clock::time_point::max());

 private:
  struct Request {
    uint64_t input_digest = 0;
    Clock::time_point start_time;
    bool is_pending = true;
    std::optional<uint64_t> byte_count;  // Empty after a failure.
  };

  void process_requests(const std::stop_token& stop);
  std::optional<uint64_t> try_count_bytes(Epoch epoch, const std::stop_token& stop) const;

  const CountFunction count_bytes_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::map<Epoch, std::shared_ptr<Request>, std::greater<>> requests_;
  std::jthread thread_;
};

}  // namespace flowstitch::collector

#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <utility>

namespace flowstitch {

// Stops background work for a while. A low priority does not keep it from using the memory
// bandwidth, the page allocator and the disk that urgent work needs. Thread-safe.
class BackgroundPause {
 public:
  // Replaces any current pause. A `duration_us` of 0 ends it.
  void set_duration(int64_t duration_us) {
    const std::scoped_lock lock(mutex_);
    end_ = std::chrono::steady_clock::now() + std::chrono::microseconds(duration_us);
    end_condition_.notify_all();
  }

  // Also returns after a stop request.
  void wait_for_end(const std::stop_token& stop = {}) {
    std::unique_lock lock(mutex_);
    for (auto end = end_; std::chrono::steady_clock::now() < end && !stop.stop_requested();
         end = end_) {
      end_condition_.wait_until(lock, stop, end, [&] { return end_ != end; });
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any end_condition_;
  std::chrono::steady_clock::time_point end_;
};

// While a scope exists, check_not_cancelled on its thread waits for the end of `pause`. The threads
// of run_tasks inherit the scope. Code that holds a lock which others need uses a null `pause`.
class PauseScope {
 public:
  explicit PauseScope(BackgroundPause* pause)
      : outer_pause_(std::exchange(current_pause_, pause)) {}
  ~PauseScope() { current_pause_ = outer_pause_; }
  PauseScope(const PauseScope&) = delete;
  PauseScope& operator=(const PauseScope&) = delete;

  // Null outside any scope.
  static BackgroundPause* get_pause() { return current_pause_; }

 private:
  static inline thread_local BackgroundPause* current_pause_ = nullptr;
  BackgroundPause* const outer_pause_;
};

}  // namespace flowstitch

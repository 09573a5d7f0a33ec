#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace flowstitch {

// A counting semaphore with the interface that std::lock_guard needs.
class ConcurrencyLimiter {
 public:
  explicit ConcurrencyLimiter(int max_holder_count) : free_count_(max_holder_count) {}

  void lock() { lock_unless_stopped({}); }

  bool try_lock() {
    const std::lock_guard lock(mutex_);
    if (free_count_ == 0) return false;
    --free_count_;
    return true;
  }

  // Returns false, without a lock, if `stop` is requested while the caller waits.
  bool lock_unless_stopped(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!released_.wait(lock, stop, [&] { return free_count_ > 0; })) return false;
    --free_count_;
    return true;
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    ++free_count_;
    released_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any released_;
  int free_count_;
};

}  // namespace flowstitch

#pragma once

#include <condition_variable>
#include <mutex>

namespace flowstitch {

// A counting semaphore with the interface that std::lock_guard needs.
class ConcurrencyLimiter {
 public:
  explicit ConcurrencyLimiter(int max_holder_count) : free_count_(max_holder_count) {}

  void lock() {
    std::unique_lock lock(mutex_);
    released_.wait(lock, [&] { return free_count_ > 0; });
    --free_count_;
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    ++free_count_;
    released_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  int free_count_;
};

}  // namespace flowstitch

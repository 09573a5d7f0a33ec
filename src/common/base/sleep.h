#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace flowstitch {

// Returns true after `duration`, or false as soon as `stop` is requested.
inline bool sleep_unless_stopped(const std::stop_token& stop, std::chrono::microseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace flowstitch

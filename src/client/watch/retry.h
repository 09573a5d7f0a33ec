#pragma once

#include <functional>
#include <stop_token>

#include "common/base/log.h"
#include "common/base/sleep.h"
#include "common/base/time.h"

namespace flowstitch::client {

// Logs a lasting failure once a minute.
class WarningLimiter {
 public:
  void log_limited_warning(std::string_view message) {
    constexpr int64_t kIntervalUs = 60 * kSecondUs;
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (now_us < next_us_) return;
    next_us_ = now_us + kIntervalUs;
    log_warning("{}", message);
  }

  // Returns false if `stop` was requested before the next attempt is due.
  bool wait_for_retry(const std::exception& error, const std::stop_token& stop) {
    log_limited_warning(fmt::format("{}; retrying", error.what()));
    return sleep_unless_stopped(stop, std::chrono::seconds(1));
  }

 private:
  int64_t next_us_ = 0;
};

// Calls `write` until it succeeds, and throws its error once `stop` is requested. A retry of the
// whole search would repeat the alerts that are already queued.
inline void retry_write(const std::stop_token& stop, const std::function<void()>& write) {
  for (WarningLimiter warnings;;) {
    try {
      return write();
    } catch (const std::exception& error) {
      if (!warnings.wait_for_retry(error, stop)) throw;
    }
  }
}

}  // namespace flowstitch::client

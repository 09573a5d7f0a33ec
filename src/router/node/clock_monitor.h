#pragma once

#include <cstdint>

#include "router/node/ntp_error.h"

namespace flowstitch::router {

// Watches for evidence that packet timestamps are outside the deployment's error bound.
class ClockMonitor {
 public:
  // If `checks_synchronization`, the kernel's NTP state counts as evidence. Steps always do.
  ClockMonitor(int64_t error_bound_us, bool checks_synchronization);

  // Returns a bound on the clock's offset since the previous call; error_bound_us if it is healthy.
  int64_t read_error_us();

 private:
  int64_t measure_step_us();

  int64_t error_bound_us_;
  bool checks_synchronization_;
  NtpErrorEstimator ntp_error_;
  int64_t monotonic_origin_us_;
};

}  // namespace flowstitch::router

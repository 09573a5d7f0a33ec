#pragma once

#include <cstdint>

#include "common/clock/admitted_clock.h"
#include "router/node/ntp_error.h"

namespace flowstitch::router {

// Watches for evidence that packet timestamps are outside the deployment's error bound.
class ClockMonitor {
 public:
  // If `checks_synchronization`, the kernel's NTP state counts as evidence. Steps, slewing and
  // holdover of `clock`, which must outlive the monitor, always do.
  ClockMonitor(AdmittedClock& clock, int64_t error_bound_us, bool checks_synchronization);

  // Returns a bound on the clock's offset since the previous call; error_bound_us if it is healthy.
  int64_t read_error_us();

 private:
  AdmittedClock& clock_;
  int64_t error_bound_us_;
  bool checks_synchronization_;
  NtpErrorEstimator ntp_error_;
  int64_t origin_us_ = clock_.get_origin_us();
  int64_t added_error_us_ = clock_.get_error_us();
};

}  // namespace flowstitch::router

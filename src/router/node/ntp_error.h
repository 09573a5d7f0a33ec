// What the time daemon has told the kernel about the clock's error.
#pragma once

#include <sys/timex.h>

#include <cstdint>
#include <optional>

namespace flowstitch::router {

timex read_ntp_state();

// SNTP clients such as systemd-timesyncd set both errors to 0 at each update, whatever they
// measured.
bool lacks_error_estimate(const timex& state);

class NtpErrorEstimator {
 public:
  // The offset from true time that `state` allows. Call about every second or more often.
  int64_t estimate_error_us(const timex& state);

 private:
  std::optional<int64_t> previous_max_error_us_;
  std::optional<int64_t> root_distance_us_;  // maxerror just after the daemon's last update.
};

}  // namespace flowstitch::router

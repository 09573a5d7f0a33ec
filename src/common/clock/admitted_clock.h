// The only time by which a node dates data. See docs/clocks.md.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "common/base/time.h"
#include "common/clock/clock.pb.h"

namespace flowstitch {

// An origin is the Unix time at which CLOCK_BOOTTIME was 0 by some clock. It changes only when that
// clock steps. A measured one is off by at most this much.
inline constexpr int64_t kMaxOriginErrorUs = 100;

// Returns the origin of the clock that `read_time_us` reads.
int64_t measure_origin_us(const std::function<int64_t()>& read_time_us);

// Two clocks agree if they differ by at most this much.
inline int64_t get_clock_tolerance_us(const Timing& timing) {
  return kSecondUs + 2 * timing.clock_error_us;
}

struct HostClocks {
  std::string boot_id;
  std::function<int64_t()> read_boot_us;  // Thread-safe.
  std::function<int64_t()> read_system_origin_us;
};

// CLOCK_BOOTTIME plus an origin. Once admitted, its time never goes back: the origin jumps to a
// later target, and approaches an earlier one gradually. The target is the system clock's origin,
// unless the clock is in holdover. Thread-safe.
class AdmittedClock {
 public:
  // Continues `record` if it is of this boot. Otherwise its time is only the floor, and the clock
  // shows the system time until it is admitted.
  AdmittedClock(const Timing& timing, HostClocks host, const pb::ClockRecord& record);

  int64_t get_time_us() const;
  int64_t get_origin_us() const;
  int64_t get_target_origin_us() const;
  int64_t get_system_origin_us() const;
  int64_t read_boot_us() const { return host_.read_boot_us(); }
  int64_t get_floor_us() const { return floor_us_; }
  int64_t get_tolerance_us() const { return tolerance_us_; }

  bool is_admitted() const;
  bool is_in_holdover() const;
  // What holdover and slewing add to the deployment's clock_error_us.
  int64_t get_error_us() const;
  // How far the system clock is ahead of the target. 0 unless the clock is in holdover.
  int64_t get_system_offset_us() const;

  // What the time daemon's estimate adds to clock_error_us. A holdover begins with this error.
  void set_system_error_us(int64_t error_us) { system_error_us_ = error_us; }
  int64_t get_system_error_us() const { return system_error_us_; }
  // Follows a small step of the system clock, or its return to the target. A large step begins a
  // holdover. Call it at each tick.
  void check_system_clock();
  // Both admit the clock, unless that would put it below the floor. The time is then at least
  // `slew_us` ahead of the target.
  void follow_system_clock(int64_t slew_us);
  void set_holdover_target(int64_t origin_us, int64_t slew_us, int64_t error_us);

  // Without request_boot_us.
  pb::ClockVote make_vote() const;
  // The clock must be admitted.
  pb::ClockRecord make_record() const;

 private:
  // The state at the boot time `boot_us`, from which any later one follows.
  struct Anchor {
    int64_t boot_us = 0;
    int64_t target_origin_us = 0;
    int64_t slew_us = 0;
    std::optional<int64_t> holdover_error_us;

    Anchor extrapolate_to(int64_t later_boot_us) const;
    int64_t get_origin_us() const { return target_origin_us + slew_us; }
  };

  // These need the lock.
  Anchor get_present_state() const;
  void set_target(int64_t origin_us, int64_t slew_us, std::optional<int64_t> holdover_error_us);

  Anchor read_state() const;

  const HostClocks host_;
  const int64_t tolerance_us_;
  const int64_t floor_us_;
  std::atomic<int64_t> system_error_us_;
  mutable std::mutex mutex_;
  std::optional<Anchor> anchor_;  // Empty until the clock is admitted.
  int64_t system_origin_us_;
  int64_t step_boot_us_;  // When the system clock last made a large step.
};

}  // namespace flowstitch

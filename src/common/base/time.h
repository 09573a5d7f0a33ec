// Times named `_us` are Unix microseconds or durations in microseconds.
#pragma once

#include <cmath>
#include <cstdint>
#include <ctime>

namespace flowstitch {

using Epoch = uint64_t;

inline constexpr int64_t kMillisecondUs = 1000;
inline constexpr int64_t kSecondUs = 1'000'000;

inline int64_t convert_to_us(double seconds) { return std::llround(seconds * 1e6); }
inline double convert_to_seconds(int64_t time_us) { return static_cast<double>(time_us) / 1e6; }

// State machines never call this; they receive the time from their caller.
inline int64_t read_clock_us(clockid_t clock = CLOCK_REALTIME) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecondUs + time.tv_nsec / 1000;
}

// The timing parameters on which all nodes of a deployment agree.
struct Timing {
  int64_t epoch_us = 60 * kSecondUs;
  int64_t clock_error_us = 25 * kMillisecondUs;  // Bound on each clock's offset from true time.
  int64_t path_delay_us = 150 * kMillisecondUs;  // Longest one-way delay of a forwarded packet.

  int64_t get_guard_us() const { return 2 * clock_error_us + path_delay_us; }
  Epoch get_epoch(int64_t time_us) const { return static_cast<Epoch>(time_us / epoch_us); }
  int64_t get_start_us(Epoch epoch) const { return static_cast<int64_t>(epoch) * epoch_us; }
  int64_t get_end_us(Epoch epoch) const { return get_start_us(epoch + 1); }
};

}  // namespace flowstitch

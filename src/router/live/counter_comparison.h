#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {

// A frame that a driver has counted reaches the hook within this time.
inline constexpr int64_t kMaxHookDelayUs = 200 * kMillisecondUs;
// A virtual interface counts a frame within this time after the hook has seen it.
inline constexpr int64_t kMaxSoftwareCounterDelayUs = 50 * kMillisecondUs;

struct DriverCounts {
  uint64_t frame_count = 0;
  uint64_t dropped_count = 0;  // May be in frame_count without having reached the hook.
  bool is_from_hardware = false;

  void add_interface(const KernelInterface& interface, bool is_transmitted);
};

// Finds frames that a driver has counted and a hook has not seen. The two counters start at
// different values and are updated at different times, so it keeps an upper bound on their
// difference. Stored in an eBPF map; see docs/formats/port-counters.md.
class CounterComparison {
 public:
  // `driver` and `seen_count` were read between these times.
  struct SampleTime {
    int64_t begin_us = 0;
    int64_t end_us = 0;
  };

  void add_sample(SampleTime time, uint64_t seen_count, const DriverCounts& driver);

  // The frames of the last sample that the hook has still not seen, beyond the tolerance.
  int64_t count_unseen_frames(uint64_t seen_count) const;
  // Accepts those frames as lost. Returns the time from which they may have passed.
  int64_t accept_loss(uint64_t seen_count);

 private:
  int64_t difference_limit_ = INT64_MAX / 2;  // Of undropped_count_ minus the hook's count.
  int64_t undropped_count_ = 0;
  int64_t sample_us_ = 0;
  int64_t uncertain_since_us_ = 0;
  int64_t reference_us_ = 0;
  int64_t reference_count_ = 0;  // Frames that were seen or dropped at reference_us_.
};

}  // namespace flowstitch::router

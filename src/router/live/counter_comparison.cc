#include "router/live/counter_comparison.h"

#include <algorithm>

namespace flowstitch::router {
namespace {

// Many drivers fetch the counters of their card every one or two seconds.
constexpr int64_t kMaxHardwareCounterDelayUs = 3 * kSecondUs;
// A card or a bond counts pause frames and LACP, and consumes them itself.
constexpr int64_t kControlFrameIntervalUs = 50 * kMillisecondUs;
// A thread can be preempted between the hook and the driver's counter.
constexpr int64_t kToleratedFrameCount = 4;

}  // namespace

void DriverCounts::add_interface(const KernelInterface& interface, bool is_transmitted) {
  frame_count += is_transmitted ? interface.transmitted_count : interface.received_count;
  dropped_count += is_transmitted ? 0 : interface.dropped_count;
  is_from_hardware |=
      interface.kind.empty() || interface.kind == "bond" || interface.kind == "team";
}

void CounterComparison::add_sample(SampleTime time, uint64_t seen_count,
                                   const DriverCounts& driver) {
  const int64_t now_us = time.begin_us;
  const int64_t delay_us =
      driver.is_from_hardware ? kMaxHardwareCounterDelayUs : kMaxSoftwareCounterDelayUs;
  const bool is_first = sample_us_ == 0 || now_us < sample_us_;
  if (driver.is_from_hardware && !is_first)
    difference_limit_ += now_us / kControlFrameIntervalUs - sample_us_ / kControlFrameIntervalUs;
  uncertain_since_us_ = (is_first ? now_us : sample_us_) - delay_us;
  sample_us_ = now_us;
  undropped_count_ = static_cast<int64_t>(driver.frame_count - driver.dropped_count);
  if (!is_first) {
    if (now_us - reference_us_ < delay_us) return;
    // By now, the driver has counted every frame of reference_count_.
    difference_limit_ =
        std::min(difference_limit_, static_cast<int64_t>(driver.frame_count) - reference_count_);
  }
  reference_us_ = time.end_us;
  reference_count_ = static_cast<int64_t>(seen_count + driver.dropped_count);
}

int64_t CounterComparison::count_unseen_frames(uint64_t seen_count) const {
  const int64_t count = undropped_count_ - static_cast<int64_t>(seen_count) - difference_limit_;
  return count > kToleratedFrameCount ? count : 0;
}

int64_t CounterComparison::accept_loss(uint64_t seen_count) {
  difference_limit_ += count_unseen_frames(seen_count);
  return uncertain_since_us_;
}

}  // namespace flowstitch::router

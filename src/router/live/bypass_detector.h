#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "router/live/counter_comparison.h"
#include "router/live/interface_monitor.h"
#include "router/live/port_counters.h"

namespace flowstitch::router {

// Compares the hooks with the interfaces' own counters, so that traffic which bypasses them, as
// with XDP or forwarding in hardware, is a gap.
class BypassDetector {
 public:
  // `ports` may be null. The referenced objects must outlive the detector.
  BypassDetector(const CaptureClock& clock, const CaptureProgram& program,
                 InterfaceMonitor& monitor, PortCounters* ports)
      : clock_(clock), program_(program), monitor_(monitor), ports_(ports) {}

  // Gives it to the port counters at the next comparison.
  void set_port_map(InterfaceMap map) { port_map_ = std::move(map); }
  // Starts a comparison each second, and if the last one is older than `required_us`. Returns the
  // loss of a comparison that has ended.
  std::optional<CaptureDrop> compare_counters(int64_t now_us, int64_t required_us);
  // All detectable loss before this time has been returned.
  int64_t get_compared_us() const { return compared_us_; }

 private:
  // The interfaces that share an element of CaptureRingState::frame_counts.
  struct Bucket {
    std::vector<int> interface_indexes;
    std::string name;  // Of the last one whose traffic must be captured, or empty.
    CounterComparison comparison;
    int64_t logged_us = 0;
  };

  struct Sample {
    KernelInterfaces interfaces;
    std::vector<uint64_t> seen_counts;  // By bucket.
    int64_t end_us = 0;
  };

  // Runs on a thread, because its time grows with the number of interfaces.
  Sample take_sample(int64_t now_us, bool has_change, std::optional<InterfaceMap> port_map) const;
  void add_sample(const Sample& sample);
  void detect_xdp(const KernelInterfaces& interfaces);
  uint64_t count_seen_frames(size_t bucket_index) const;

  const CaptureClock& clock_;
  const CaptureProgram& program_;
  InterfaceMonitor& monitor_;
  PortCounters* ports_;
  std::optional<InterfaceMap> port_map_;
  std::map<size_t, Bucket> buckets_;
  bool has_xdp_ = false;  // At compared_us_, or at sample_us_ once that sample has been added.
  std::optional<CaptureDrop> xdp_drop_;
  int64_t sample_us_ = 0;
  int64_t compared_us_ = 0;  // Differs from sample_us_ while frames may be on their way to a hook.
  int64_t sample_interval_us_ = 0;
  std::future<Sample> pending_sample_;  // Last, because its destructor waits for the thread.
};

}  // namespace flowstitch::router

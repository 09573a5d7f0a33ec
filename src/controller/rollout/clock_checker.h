#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/protocol/state_machine.h"
#include "controller/rollout/router_tracker.h"

namespace flowstitch::controller {

// Tells a router if round trips prove that its clock contradicts most other clocks. A delay only
// widens the interval of possible offsets, and the leader's clock has one vote like any other.
class ClockChecker {
 public:
  ClockChecker(const ControllerConfig& config, const RouterTracker& routers, Transport& transport);

  void handle_reading(int64_t now_us, RouterId router, const pb::ClockReading& reading);
  void handle_tick(int64_t now_us);

 private:
  // The possible values of the true time minus the leader's, if one clock is within its bound.
  struct OffsetInterval {
    int64_t min_us = 0;
    int64_t max_us = 0;
  };
  struct RouterClock {
    uint64_t incarnation = 0;                // Of the last probe.
    std::optional<OffsetInterval> interval;  // From the answer to the last probe.
    int64_t error_us = 0;                    // As in the last evaluation; 0 without a proof.
  };

  // Returns ClockProbe.measured_error_us, indexed by RouterId.
  std::vector<int64_t> evaluate_readings();

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  Transport& transport_;
  std::vector<RouterClock> clocks_;  // Indexed by RouterId.
  int64_t probe_us_ = 0;
  size_t probed_count_ = 0;
};

}  // namespace flowstitch::controller

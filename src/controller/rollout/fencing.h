#pragma once

#include <vector>

#include "controller/rollout/rollout.h"

namespace flowstitch::controller {

// Decides which routers a version fences: those that neither report nor save manifests, so that
// their ranges can move. The versions are the only state of a fence; collectors derive the fence
// objects from them.
class Fencing {
 public:
  Fencing(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
          const Rollout& rollout);

  void handle_summary(int64_t now_us, const pb::StoreSummary& summary);
  void handle_tick(int64_t now_us);
  // Postpones the next attempt to move ranges of `router`.
  void restart_timeout(int64_t now_us, RouterId router) { last_reachable_us_[router] = now_us; }

  // Whether a version that is planned now fences `router`. A change of the result needs a cutover
  // at the next epoch boundary.
  bool should_fence(int64_t now_us, RouterId router) const;
  // Whether it tries to move the ranges that the fenced `router` has kept, with such a cutover.
  bool should_extend_fence(int64_t now_us, RouterId router) const;
  // Whether the process of `router` has ended, and no successor is known.
  bool has_stopped(RouterId router) const;
  // False if `router` may have missed a rotation to the last key of `hash_keys`. Its hashes then
  // differ from the other routers', so its records cannot be cut by moved ranges.
  bool has_last_key(RouterId router, const pb::HashKeySchedule& hash_keys) const;

 private:
  int64_t get_decision_us(int64_t now_us) const;
  bool has_started(RouterId router) const;
  bool has_widespread_outage(int64_t now_us) const;
  bool has_timed_out(int64_t now_us, RouterId router) const;

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  const Rollout& rollout_;

  // Indexed by RouterId. A widespread outage and a complete fence count as reachable time.
  std::vector<int64_t> last_reachable_us_;
  std::vector<Epoch> last_manifest_epochs_;  // Indexed by RouterId.
  Epoch summary_epoch_ = 0;
};

}  // namespace flowstitch::controller

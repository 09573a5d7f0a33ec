#include "controller/rollout/fencing.h"

#include <algorithm>

#include "common/protocol/control.h"

namespace flowstitch::controller {
namespace {

// A new deployment's routers get this long to start.
constexpr int64_t kStartupTimeoutUs = 300 * kSecondUs;
// Planning, committing and saving a version take up to this many report intervals.
constexpr int64_t kPublicationIntervalCount = 3;

bool is_fenced(const Version& version, RouterId router) {
  return std::ranges::binary_search(version.get_info().fenced_routers(), router);
}

}  // namespace

Fencing::Fencing(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
                 const Rollout& rollout)
    : config_(config),
      routers_(routers),
      rollout_(rollout),
      last_reachable_us_(config.get_router_count(), now_us),
      last_manifest_epochs_(config.get_router_count()) {}

void Fencing::handle_summary(int64_t now_us, const pb::StoreSummary& summary) {
  // An epoch in the future comes from a wrong clock, and as a maximum it would never be replaced.
  const auto select_latest = [limit = config_.timing.get_epoch(now_us) + 1](Epoch left,
                                                                            Epoch right) {
    return std::min(std::max(left, right), limit);
  };
  summary_epoch_ = select_latest(summary_epoch_, summary.epoch());
  const int count = std::min<int>(summary.last_manifest_epochs_size(), config_.get_router_count());
  for (int router = 0; router < count; ++router) {
    Epoch& last_epoch = last_manifest_epochs_[router];
    last_epoch = select_latest(last_epoch, summary.last_manifest_epochs(router));
  }
}

void Fencing::handle_tick(int64_t now_us) {
  const bool is_widespread = has_widespread_outage(now_us);
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    if (is_widespread || rollout_.is_reachable(now_us, router) ||
        (!versions.empty() && is_fenced(*versions.back(), router) &&
         !versions.back()->is_partly_fenced(router))) {
      restart_timeout(now_us, router);
    }
  }
}

bool Fencing::should_fence(int64_t now_us, RouterId router) const {
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  if (versions.empty()) return false;
  const bool is_reachable = rollout_.is_reachable(now_us, router);
  // A blocked rollout, such as that of the router's return, restores the oldest version.
  if (!is_reachable && is_fenced(*versions.front(), router) && rollout_.is_blocked(now_us))
    return true;
  const Version& newest = *versions.back();
  if (!is_fenced(newest, router)) return !is_reachable && has_timed_out(now_us, router);
  return !is_reachable || now_us < get_decision_us(now_us);
}

bool Fencing::should_extend_fence(int64_t now_us, RouterId router) const {
  return rollout_.get_versions().back()->is_partly_fenced(router) &&
         has_timed_out(now_us, router) && !rollout_.is_blocked(now_us);
}

// A successor may reach the collectors, but not this controller.
bool Fencing::has_stopped(RouterId router) const {
  const RouterState& state = routers_.get_state(router);
  return state.is_stopped &&
         last_manifest_epochs_[router] <=
             config_.timing.get_epoch(state.last_report_us + state.clock_offset_us);
}

bool Fencing::has_last_key(RouterId router, const pb::HashKeySchedule& hash_keys) const {
  constexpr uint32_t kFirstKeyId = 1;  // Before a rotation, even a router without a report has it.
  const uint32_t key_id = get_hash_key_id(hash_keys, UINT64_MAX);
  return key_id <= kFirstKeyId ||
         key_id == get_hash_key_id(routers_.get_state(router).hash_keys, UINT64_MAX);
}

// A version for the boundary defers all later ones, so it is planned as late as its delivery
// allows.
int64_t Fencing::get_decision_us(int64_t now_us) const {
  const Timing& timing = config_.timing;
  const int64_t lead_us = rollout_.get_delivery_us() + 2 * timing.get_guard_us() +
                          kPublicationIntervalCount * get_report_interval_us(timing);
  return timing.get_end_us(timing.get_epoch(now_us)) - std::min(lead_us, timing.epoch_us / 2);
}

bool Fencing::has_started(RouterId router) const {
  return routers_.get_state(router).has_reported || last_manifest_epochs_[router] != 0;
}

// If most owners of ranges are unreachable, the servers are probably the ones that are cut off.
// The reachable routers could then not take over their ranges.
bool Fencing::has_widespread_outage(int64_t now_us) const {
  size_t reachable_count = 0;
  size_t unreachable_count = 0;
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const bool is_excluded =
        !versions.empty() &&
        (is_fenced(*versions.back(), router) ||
         std::ranges::binary_search(versions.back()->get_info().drained_routers(), router));
    if (is_excluded || !has_started(router)) continue;
    ++(rollout_.is_reachable(now_us, router) ? reachable_count : unreachable_count);
  }
  return reachable_count == 0 || reachable_count < unreachable_count;
}

bool Fencing::has_timed_out(int64_t now_us, RouterId router) const {
  if (config_.fence_after_epochs == 0 || config_.retired_routers.contains(router)) return false;
  const Epoch last_manifest_epoch = last_manifest_epochs_[router];
  const int64_t timeout_us = std::max(config_.fence_after_epochs * config_.timing.epoch_us,
                                      has_started(router) ? 0 : kStartupTimeoutUs);
  if (now_us - last_reachable_us_[router] < timeout_us) return false;
  const int64_t decision_us = get_decision_us(now_us);
  // Without a recent summary, the manifests may be missing because the collectors are down.
  return now_us >= decision_us && decision_us - last_reachable_us_[router] >= timeout_us &&
         summary_epoch_ + 1 >= config_.timing.get_epoch(now_us) &&
         last_manifest_epoch + config_.fence_after_epochs < summary_epoch_;
}

}  // namespace flowstitch::controller

#include "controller/rollout/fencing.h"

#include <algorithm>

#include "common/base/log.h"
#include "common/protocol/fence.h"

namespace flowstitch::controller {
namespace {

constexpr Epoch kRenewalEpochCount = 2;  // Outlasts a change of leader.
// A new deployment's routers get this long to start.
constexpr int64_t kStartupTimeoutUs = 300 * kSecondUs;

}  // namespace

Fencing::Fencing(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
                 const Rollout& rollout, ObjectSaver& saver)
    : config_(config),
      routers_(routers),
      rollout_(rollout),
      saver_(saver),
      term_start_us_(now_us),
      last_reachable_us_(config.get_router_count(), now_us),
      last_manifest_epochs_(config.get_router_count()) {}

Fencing::~Fencing() {
  for (const ObjectId& id : unsaved_ids_) saver_.forget_object(id);
}

void Fencing::adopt_fences(const Version& version) {
  const Epoch epoch = config_.timing.get_epoch(term_start_us_ + config_.timing.get_guard_us());
  for (const uint32_t router : version.get_info().fenced_routers()) {
    fences_[static_cast<RouterId>(router)] = {.last_epoch = epoch + kRenewalEpochCount,
                                              .first_saved_epoch = 0};
  }
}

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
  const Epoch epoch = config_.timing.get_epoch(now_us);
  collect_saved_fences(epoch);
  if (has_widespread_outage(now_us)) std::ranges::fill(last_reachable_us_, now_us);
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const auto fence = fences_.find(router);
    if (rollout_.is_reachable(now_us, router)) {
      last_reachable_us_[router] = now_us;
      if (fence != fences_.end() && fence->second.last_epoch < epoch) fences_.erase(fence);
    } else if (fence != fences_.end()) {
      renew_fence(now_us, router);
    } else if (should_fence(now_us, router)) {
      log_warning("fencing router {} from epoch {}: no report and no manifest for {} epochs",
                  config_.topology.router_names[router], epoch + 1, config_.fence_after_epochs);
      renew_fence(now_us, router);
    }
  }
}

bool Fencing::has_started(RouterId router) const {
  return routers_.get_state(router).has_reported || last_manifest_epochs_[router] != 0;
}

// If most owners of ranges are unreachable, the servers are probably the ones that are cut off.
// Fences would then discard records that the reachable routers cannot replace.
bool Fencing::has_widespread_outage(int64_t now_us) const {
  size_t reachable_count = 0;
  size_t unreachable_count = 0;
  const std::vector<VersionPointer>& versions = rollout_.get_versions();
  for (RouterId router = 0; router < config_.get_router_count(); ++router) {
    const bool is_drained =
        !versions.empty() &&
        std::ranges::binary_search(versions.back()->get_info().drained_routers(), router);
    if (is_drained || fences_.contains(router) || !has_started(router)) continue;
    ++(rollout_.is_reachable(now_us, router) ? reachable_count : unreachable_count);
  }
  return reachable_count == 0 || reachable_count < unreachable_count;
}

bool Fencing::should_fence(int64_t now_us, RouterId router) const {
  if (config_.fence_after_epochs == 0 || config_.retired_routers.contains(router)) return false;
  const Epoch last_manifest_epoch = last_manifest_epochs_[router];
  const int64_t timeout_us = std::max(config_.fence_after_epochs * config_.timing.epoch_us,
                                      has_started(router) ? 0 : kStartupTimeoutUs);
  // Without a recent summary, the manifests may be missing because the collectors are down.
  return now_us - last_reachable_us_[router] >= timeout_us &&
         summary_epoch_ + 1 >= config_.timing.get_epoch(now_us) &&
         last_manifest_epoch + config_.fence_after_epochs < summary_epoch_;
}

void Fencing::renew_fence(int64_t now_us, RouterId router) {
  const Epoch epoch = config_.timing.get_epoch(now_us);
  Fence& fence = fences_[router];
  fence.renewed_epoch = std::max(fence.renewed_epoch, epoch);
  while (fence.renewed_epoch < epoch + kRenewalEpochCount) {
    unsaved_ids_.push_back(saver_.save_object(now_us, ++fence.renewed_epoch, ObjectKind::kFence,
                                              router, SharedBytes(std::string(kFenceContent))));
  }
  fence.last_epoch = std::max(fence.last_epoch, fence.renewed_epoch);
}

void Fencing::collect_saved_fences(Epoch epoch) {
  std::erase_if(unsaved_ids_, [&](const ObjectId& id) {
    const bool is_saved = saver_.is_saved(id);
    if (!is_saved && id.epoch >= epoch) return false;
    const auto fence = fences_.find(static_cast<RouterId>(id.sequence));
    if (is_saved && fence != fences_.end()) {
      std::optional<Epoch>& first_epoch = fence->second.first_saved_epoch;
      first_epoch = std::min(first_epoch.value_or(id.epoch), id.epoch);
    }
    saver_.forget_object(id);
    return true;
  });
}

bool Fencing::is_fenced(int64_t now_us, RouterId router) const {
  const auto fence = fences_.find(router);
  return fence != fences_.end() && fence->second.first_saved_epoch &&
         *fence->second.first_saved_epoch <= config_.timing.get_epoch(now_us);
}

}  // namespace flowstitch::controller

#include "collector/api/router_downtime.h"

#include <algorithm>
#include <cstdint>
#include <vector>

namespace flowstitch::collector {

bool RouterDowntime::is_router_stopped(RouterId router, Epoch epoch) {
  const auto known = last_downtimes_.find(router);
  if (known != last_downtimes_.end() && known->second.first <= epoch &&
      epoch <= known->second.last) {
    return true;
  }
  const std::optional<EpochRange> downtime = find_downtime(router, epoch);
  if (downtime) last_downtimes_[router] = *downtime;
  return downtime && epoch <= downtime->last;
}

bool RouterDowntime::is_fence_final(RouterId router, Epoch epoch) {
  return !may_upload_manifest(router, epoch) || is_router_stopped(router, epoch);
}

bool RouterDowntime::may_upload_manifest(RouterId router, Epoch epoch) {
  return !deployment_.routers.at(router).retired_epoch && !has_finished_uploads(router, epoch);
}

bool RouterDowntime::has_finished_uploads(RouterId router, Epoch epoch) {
  const auto [entry, is_new] = first_pending_epochs_.try_emplace(router);
  if (is_new) {
    const std::vector<EpochDigest> epochs = store_.list_local_epochs(epoch + 1, INT64_MAX);
    for (auto stored = epochs.rbegin(); stored != epochs.rend() && entry->second == 0; ++stored) {
      entry->second =
          std::min(activities_.read_activity(router, *stored).first_pending_epoch, stored->epoch);
    }
  }
  return entry->second > epoch;
}

bool RouterDowntime::has_any_manifest(RouterId router, std::span<const EpochDigest> epochs) {
  return std::ranges::any_of(epochs, [&](const EpochDigest& stored) {
    return activities_.read_activity(router, stored).has_manifest;
  });
}

// The downtime that follows the router's last manifest through `epoch`. Without one, the router
// has not started yet, or that manifest has expired.
std::optional<EpochRange> RouterDowntime::find_downtime(RouterId router, Epoch epoch) {
  const Timing& timing = deployment_.timing;
  const std::vector<EpochDigest> epochs = store_.list_local_epochs(kFirstTimedEpoch, INT64_MAX);
  auto next = std::ranges::upper_bound(epochs, epoch, {}, &EpochDigest::epoch);
  auto stop = next;
  RouterActivity last;
  while (stop != epochs.begin() && !last.has_manifest)
    last = activities_.read_activity(router, *--stop);
  if (stop == next || (last.has_manifest && (last.end_us == 0 || last.has_lost_records ||
                                             last.end_us >= timing.get_end_us(stop->epoch)))) {
    return std::nullopt;
  }
  const RouterConfig& config = deployment_.routers.at(router);
  const bool is_silent = !last.has_manifest && !has_any_manifest(router, epochs);
  const Epoch first_served = store_.get_first_served_epoch();
  // A replaced replica copies the newest epochs first, so it may still lack the earlier ones.
  if (is_silent && config.retired_epoch &&
      !has_any_manifest(router, store_.read_quorum_digests(first_served, epoch))) {
    return EpochRange{stop->epoch, epochs.back().epoch};
  }
  // Once its last manifest has expired, the stored versions alone show that it is drained.
  const bool has_expired_manifest =
      is_silent && first_served > kFirstTimedEpoch && config.is_active(first_served - 1);
  bool is_drained = (last.is_drained || has_expired_manifest) &&
                    std::none_of(stop, next, [&](const EpochDigest& stored) {
                      return activities_.read_activity(router, stored).ends_drain(last);
                    });
  std::optional<EpochRange> drained_downtime;
  for (; next != epochs.end(); ++next) {
    const RouterActivity activity = activities_.read_activity(router, *next);
    if (drained_downtime && activity.has_manifest) break;
    if (activity.has_manifest && !activity.has_lost_records) {
      if (const auto verdict = activities_.follow_chain(router, epoch, stop->epoch, next->epoch)) {
        if (verdict->delivery != Delivery::kDelivered) return std::nullopt;
        return EpochRange{epoch, stop->epoch == epoch ? epoch : verdict->successor_epoch - 1};
      }
      // The rest is for manifests without links.
      const int64_t restart_us =
          std::clamp(activity.recording_since_us, last.end_us, timing.get_start_us(next->epoch));
      // The newest epochs are uploaded first, so those of a process in between may still follow.
      if (restart_us == 0 || !has_finished_uploads(router, next->epoch - 1)) return std::nullopt;
      return EpochRange{stop->epoch, timing.get_epoch(restart_us) - 1};
    }
    is_drained = is_drained && !activity.ends_drain(last);
    if (is_drained && (activity.uploads.is_fenced || !config.is_active(next->epoch))) {
      drained_downtime = {stop->epoch, next->epoch - 1};
    }
  }
  return drained_downtime;
}

}  // namespace flowstitch::collector

#include "collector/coverage/router_activity.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "collector/measurement/measured_manifest.h"
#include "common/base/error.h"
#include "common/protocol/manifest.h"
#include "common/versions/version.pb.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kProbesPerDoubling = 8;
constexpr Epoch kMaxProbeDistance = Epoch{1} << 24;

// Probes are multiples of this step, so the searches of adjacent epochs share most of their reads.
Epoch get_probe_step(Epoch distance) {
  return std::bit_floor(std::max<Epoch>(distance / kProbesPerDoubling, 1));
}

// Throws InputError.
void add_manifest_activity(const Timing& timing, const StoredObject& object,
                           RouterActivity& activity) {
  const RouterId router = object.id.source;
  const pb::Manifest manifest = decode_manifest(object.content.view());
  if (const auto measured = parse_measured_manifest(timing, object, size_t{router} + 1);
      measured && !is_mostly_uncounted(timing, compute_counted_us(*measured))) {
    activity.local_flow_count = estimate_local_flow_count(router, *measured);
  }
  const ManifestKind kind =
      activity.uploads.manifests.emplace_back(timing, object.id, manifest).kind;
  activity.has_lost_records |= kind == ManifestKind::kLostRecords;
  if (kind != ManifestKind::kRecording) return;
  activity.first_pending_epoch =
      std::max(activity.first_pending_epoch,
               manifest.has_first_pending_epoch() ? manifest.first_pending_epoch() : UINT64_MAX);
  activity.end_us = std::max(activity.end_us, get_process_end_us(manifest));
  const pb::VersionPeriod* last_period = nullptr;
  for (const pb::VersionPeriod& period : manifest.versions()) {
    activity.may_record_from_start |= period.begin_us() <= timing.get_start_us(object.id.epoch);
    if (last_period == nullptr || period.version() >= last_period->version()) last_period = &period;
  }
  if (last_period == nullptr) return;
  activity.recording_since_us =
      std::min(activity.recording_since_us, manifest.recording_since_us());
  activity.last_version = last_period->version();
  activity.is_drained = !last_period->has_ranges();
}

bool is_drained_by_version(const StoredObject& object, RouterId router) {
  pb::StoredVersion version;
  return version.ParseFromArray(object.content.data(), static_cast<int>(object.content.size())) &&
         std::ranges::count(version.info().drained_routers(), router) > 0;
}

// The manifests of a router are sorted by incarnation, so the last process decides is_drained.
RouterActivity parse_router_activity(const Timing& timing, const EpochSnapshot& snapshot,
                                     RouterId router) {
  RouterActivity activity;
  for (const StoredObject& object : snapshot.objects) {
    activity.uploads.is_fenced |=
        object.id.kind == ObjectKind::kFence && object.id.sequence == router;
    if (object.id.kind == ObjectKind::kVersion && object.id.sequence > activity.undrained_version &&
        !is_drained_by_version(object, router)) {
      activity.undrained_version = object.id.sequence;
    }
    if (object.id.kind != ObjectKind::kManifest || object.id.source != router) continue;
    activity.has_manifest = true;
    try {
      add_manifest_activity(timing, object, activity);
    } catch (const InputError&) {
      activity.has_lost_records = activity.may_record_from_start = true;
    }
  }
  return activity;
}

}  // namespace

RouterActivity RouterActivityReader::read_activity(RouterId router, const EpochDigest& stored) {
  std::unique_lock lock(mutex_);
  CachedEpoch& cached = epochs_[stored.epoch];
  if (cached.digest != stored.digest) cached = {stored.digest};
  if (const auto entry = cached.routers.find(router); entry != cached.routers.end()) {
    return entry->second;
  }
  lock.unlock();
  const EpochSnapshotPointer snapshot = store_.read_local(stored.epoch);
  const RouterActivity activity = parse_router_activity(timing_, *snapshot, router);
  lock.lock();
  CachedEpoch& updated = epochs_[stored.epoch];
  if (updated.digest == stored.digest) updated.routers[router] = activity;
  return activity;
}

std::optional<ChainVerdict> RouterActivityReader::follow_chain(RouterId router, Epoch epoch,
                                                               Epoch last_epoch,
                                                               Epoch later_epoch) {
  return collector::follow_chain(epoch, last_epoch, later_epoch, [&](Epoch linked_epoch) {
    const std::vector<EpochDigest> stored = store_.list_local_epochs(linked_epoch, linked_epoch);
    return stored.empty() ? RouterUploads() : read_activity(router, stored[0]).uploads;
  });
}

void RouterActivityReader::probe_later_epochs(RouterId router, Epoch epoch, const Visitor& visit) {
  for (Epoch probe = epoch + 1; probe - epoch < kMaxProbeDistance;) {
    if (probe_epoch(router, probe, visit)) return;
    const Epoch step = get_probe_step(probe - epoch);
    probe = (probe / step + 1) * step;
  }
}

void RouterActivityReader::probe_earlier_epochs(RouterId router, Epoch epoch,
                                                const Visitor& visit) {
  const Epoch first_served = store_.get_first_served_epoch();
  for (Epoch probe = epoch; probe > first_served && epoch - probe < kMaxProbeDistance;) {
    const Epoch step = get_probe_step(epoch - probe);
    probe = (probe - 1) / step * step;
    if (probe_epoch(router, probe, visit)) return;
  }
}

bool RouterActivityReader::has_finished_uploads(RouterId router, Epoch epoch) {
  bool has_finished = false;
  probe_later_epochs(router, epoch, [&](Epoch /*probe*/, const RouterActivity& activity) {
    return has_finished = activity.first_pending_epoch > epoch;
  });
  return has_finished;
}

void RouterActivityReader::evict_epochs_before(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  epochs_.erase(epochs_.begin(), epochs_.lower_bound(epoch));
}

bool RouterActivityReader::probe_epoch(RouterId router, Epoch epoch, const Visitor& visit) {
  const std::vector<EpochDigest> stored = store_.list_local_epochs(epoch, epoch);
  return !stored.empty() && visit(epoch, read_activity(router, stored[0]));
}

}  // namespace flowstitch::collector

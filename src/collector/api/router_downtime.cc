#include "collector/api/router_downtime.h"

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/base/error.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/message.h"
#include "common/protocol/range_table.h"

namespace flowstitch::collector {
namespace {

// What the objects of one epoch state about one router.
struct RouterActivity {
  bool has_manifest = false;
  bool has_lost_records = false;
  bool is_fenced = false;
  int64_t begin_us = INT64_MAX;  // Of the recording. May precede the epoch.
  int64_t end_us = 0;            // Of the last process, or 0 if none ran.
  int64_t periods_end_us = 0;
  int64_t ownership_end_us = 0;  // Of the last period with ranges.
};

// Throws InputError.
void add_manifest_activity(const StoredObject& object, RouterActivity& activity) {
  const auto manifest = parse_proto<pb::Manifest>(object.content.view());
  if (manifest.record_budget() == 0 && !manifest.port_readings().empty()) {
    activity.has_lost_records |= object.id.sequence != 0;
    return;
  }
  for (const pb::RecordingPeriod& period : manifest.periods()) {
    activity.begin_us = std::min(activity.begin_us, manifest.recording_since_us());
    activity.periods_end_us = std::max(activity.periods_end_us, period.end_us());
    if (std::ranges::any_of(decode_range_table(object.id.source, period.ranges()),
                            [](const ContextRanges& entry) { return !entry.ranges.empty(); })) {
      activity.ownership_end_us = std::max(activity.ownership_end_us, period.end_us());
    }
  }
  activity.end_us =
      std::max({activity.end_us, activity.periods_end_us, manifest.measurement().end_us()});
}

RouterActivity read_router_activity(const EpochSnapshot& snapshot, RouterId router) {
  RouterActivity activity;
  for (const StoredObject& object : snapshot.objects) {
    activity.is_fenced |= object.id.kind == ObjectKind::kFence && object.id.sequence == router;
    if (object.id.kind != ObjectKind::kManifest || object.id.source != router) continue;
    activity.has_manifest = true;
    try {
      add_manifest_activity(object, activity);
    } catch (const InputError&) {
      activity.has_lost_records = true;
    }
  }
  return activity;
}

}  // namespace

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

// The downtime that follows the router's last manifest through `epoch`. A manifest is evidence even
// before it is saved on a quorum, so local reads suffice.
std::optional<EpochRange> RouterDowntime::find_downtime(RouterId router, Epoch epoch) const {
  const Timing& timing = deployment_.timing;
  const std::vector<EpochDigest> epochs = store_.list_local_epochs(kFirstTimedEpoch, INT64_MAX);
  auto next = std::ranges::upper_bound(epochs, epoch, {}, &EpochDigest::epoch);
  auto stop = next;
  RouterActivity last;
  while (stop != epochs.begin() && !last.has_manifest) {
    last = read_router_activity(*store_.read_local((--stop)->epoch), router);
  }
  if (last.end_us == 0 || last.has_lost_records || last.end_us >= timing.get_end_us(stop->epoch)) {
    return std::nullopt;
  }
  const bool is_drained = last.ownership_end_us < last.periods_end_us;
  for (; next != epochs.end(); ++next) {
    const RouterActivity activity = read_router_activity(*store_.read_local(next->epoch), router);
    if (activity.has_manifest && !activity.has_lost_records) {
      const int64_t restart_us =
          std::clamp(activity.begin_us, last.end_us, timing.get_start_us(next->epoch));
      return EpochRange{stop->epoch, timing.get_epoch(restart_us) - 1};
    }
    if (is_drained &&
        (activity.is_fenced || !deployment_.routers.at(router).is_active(next->epoch))) {
      return EpochRange{stop->epoch, next->epoch - 1};
    }
  }
  return std::nullopt;
}

}  // namespace flowstitch::collector

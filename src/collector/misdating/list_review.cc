#include "collector/misdating/list_review.h"

#include <algorithm>
#include <map>
#include <vector>

#include "collector/misdating/misdated_list.h"
#include "common/protocol/manifest.pb.h"

namespace flowstitch::collector {
namespace {

struct ReviewedRecording {
  bool is_listed = false;
  bool has_unlisted_batch = false;
  int64_t clock_error_us = 0;  // 0 without a manifest.
};

using ReviewedRecordings = std::map<RouterProcess, ReviewedRecording>;

ReviewedRecordings describe_recordings(const EpochSnapshot& snapshot,
                                       const std::set<ObjectId>& listed_ids) {
  ReviewedRecordings recordings;
  for (const auto& [id, content] : snapshot.objects) {
    if (!is_recorded_by_router(id)) continue;
    ReviewedRecording& recording = recordings[{id.source, id.incarnation}];
    recording.is_listed |= listed_ids.contains(id);
    recording.has_unlisted_batch |= id.kind == ObjectKind::kBatch && !listed_ids.contains(id);
    pb::MeasuredManifest manifest;
    if (id.kind == ObjectKind::kManifest &&
        manifest.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
      recording.clock_error_us = manifest.clock_error_us();
    }
  }
  return recordings;
}

// Whether the router has other records of the epoch, from a clock with no greater error bound.
bool has_credible_alternative(const ReviewedRecordings& recordings, const RouterProcess& process) {
  const int64_t error_us = recordings.at(process).clock_error_us;
  return std::ranges::any_of(recordings, [&](const auto& other) {
    return other.first.first == process.first && other.first != process &&
           other.second.has_unlisted_batch &&
           (error_us == 0 || other.second.clock_error_us <= error_us);
  });
}

}  // namespace

std::optional<StoredObject> review_misdated_lists(
    const EpochSnapshot& snapshot, const std::set<RouterProcess>& continuing_processes) {
  std::set<ObjectId> listed_ids = read_misdated_ids(snapshot);
  bool is_observed = false;
  bool has_unlisted_history = false;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kRoutingHistory) has_unlisted_history |= !listed_ids.contains(id);
    if (id.kind != ObjectKind::kMisdatedList) continue;
    is_observed |= id.source == kObservedListSource;
    listed_ids.insert(id);
  }

  // A router process ends when its clock is set back. If it continues, its clock was not ahead.
  std::set<RouterProcess> restored_processes;
  const ReviewedRecordings recordings = describe_recordings(snapshot, listed_ids);
  for (const auto& [process, recording] : recordings) {
    if (recording.is_listed && (!is_observed || continuing_processes.contains(process)) &&
        !has_credible_alternative(recordings, process)) {
      restored_processes.insert(process);
    }
  }
  if (restored_processes.empty()) return std::nullopt;
  std::erase_if(listed_ids, [&](const ObjectId& id) {
    if (id.kind == ObjectKind::kRoutingHistory) return !has_unlisted_history;
    return is_recorded_by_router(id) && restored_processes.contains({id.source, id.incarnation});
  });
  return make_misdated_list(std::vector(listed_ids.begin(), listed_ids.end()));
}

}  // namespace flowstitch::collector

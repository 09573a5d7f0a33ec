#include "collector/misdating/list_review.h"

#include <algorithm>
#include <map>
#include <vector>

#include "collector/misdating/misdated_list.h"
#include "common/protocol/manifest.h"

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
    if (id.kind != ObjectKind::kManifest) continue;
    if (const auto manifest = try_decode_manifest(content.view()))
      recording.clock_error_us = manifest->clock_error_us();
  }
  return recordings;
}

// The other processes of the router with records of the epoch and no greater clock error bound.
std::vector<RouterProcess> list_alternatives(const ReviewedRecordings& recordings,
                                             const RouterProcess& process) {
  const int64_t error_us = recordings.at(process).clock_error_us;
  std::vector<RouterProcess> alternatives;
  for (const auto& [other, recording] : recordings) {
    if (other.first == process.first && other != process && recording.has_unlisted_batch &&
        (error_us == 0 || recording.clock_error_us <= error_us)) {
      alternatives.push_back(other);
    }
  }
  return alternatives;
}

// Release 0.5.0 listed a process whose epochs another one enclosed, or a whole epoch before it
// began. Either can be the right recording. A process whose clock steps forward continues beyond
// the epochs that it skips, so the wrong one has records outside the span of the right one. For a
// whole epoch, it is enough that the other process has never skipped one.
bool shows_clock_step(const RecordedSpans& spans, const RouterProcess& listed_process,
                      const RouterProcess& alternative, bool is_whole_epoch_listed) {
  if (!spans.contains(listed_process) || !spans.contains(alternative)) return false;
  const RecordedSpan& listed = spans.at(listed_process);
  const RecordedSpan& other = spans.at(alternative);
  return listed.first_epoch < other.first_epoch || listed.last_epoch > other.last_epoch ||
         (is_whole_epoch_listed && other.first_epoch + other.epoch_count > other.last_epoch);
}

}  // namespace

std::optional<ListReview> review_misdated_lists(
    const EpochSnapshot& snapshot, const std::set<RouterProcess>& continuing_processes,
    const std::function<const RecordedSpans&()>& read_spans) {
  std::set<ObjectId> listed_ids = read_misdated_ids(snapshot);
  bool is_observed = false;
  bool has_listed_history = false;
  bool has_unlisted_history = false;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kRoutingHistory) {
      (listed_ids.contains(id) ? has_listed_history : has_unlisted_history) = true;
    }
    if (id.kind != ObjectKind::kMisdatedList) continue;
    is_observed |= id.source == kObservedListSource;
    listed_ids.insert(id);
  }
  if (listed_ids.empty()) return std::nullopt;

  const ReviewedRecordings recordings = describe_recordings(snapshot, listed_ids);
  const auto has_evidence = [&](const RouterProcess& process) {
    const std::vector<RouterProcess> alternatives = list_alternatives(recordings, process);
    // A router process ends when its clock is set back. If it continues, its clock was not ahead.
    if (is_observed) return !continuing_processes.contains(process) || !alternatives.empty();
    return std::ranges::any_of(alternatives, [&](const RouterProcess& other) {
      const int64_t other_error_us = recordings.at(other).clock_error_us;
      return (other_error_us > 0 && other_error_us < recordings.at(process).clock_error_us) ||
             shows_clock_step(read_spans(), process, other, has_listed_history);
    });
  };
  std::set<RouterProcess> restored_processes;
  for (const auto& [process, recording] : recordings) {
    if (recording.is_listed && !has_evidence(process)) restored_processes.insert(process);
  }
  // A confirmed list is replaced too, because retention may delete the evidence before the list.
  if (restored_processes.empty() && is_observed) return std::nullopt;
  std::erase_if(listed_ids, [&](const ObjectId& id) {
    if (id.kind == ObjectKind::kRoutingHistory)
      return !has_unlisted_history && !restored_processes.empty();
    return is_recorded_by_router(id) && restored_processes.contains({id.source, id.incarnation});
  });
  return ListReview{make_misdated_list(std::vector(listed_ids.begin(), listed_ids.end())),
                    !restored_processes.empty()};
}

}  // namespace flowstitch::collector

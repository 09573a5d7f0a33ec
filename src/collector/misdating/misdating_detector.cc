#include "collector/misdating/misdating_detector.h"

#include <algorithm>
#include <filesystem>

#include "collector/misdating/list_review.h"
#include "collector/misdating/misdated_list.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kChecksPerEpoch = 4;
constexpr Epoch kComingEpochCount = 2;  // Checked before they begin.
// A starting replica checks every stored epoch, and each check loads an index.
constexpr size_t kMaxCheckedEpochCount = 32;

std::set<RouterProcess> find_router_processes(const std::vector<ObjectId>& ids) {
  std::set<RouterProcess> processes;
  for (const ObjectId& id : ids) {
    if (is_recorded_by_router(id)) processes.emplace(id.source, id.incarnation);
  }
  return processes;
}

std::vector<ObjectId> read_saved_ids(ObjectStore& store, Epoch epoch) {
  std::vector<ObjectId> ids;
  for (const EpochSnapshotPointer& snapshot : store.read_retained(epoch, epoch)) {
    for (const StoredObject& object : snapshot->objects) ids.push_back(object.id);
  }
  return ids;
}

}  // namespace

MisdatingDetector::MisdatingDetector(ObjectStore& store, LocalIdLister list_local_ids,
                                     std::string arrival_log_path)
    : unfiltered_store_(store),
      store_(store, Dating::kCorrect),
      list_local_ids_(std::move(list_local_ids)),
      arrival_log_path_(std::move(arrival_log_path)) {
  if (std::error_code error; !std::filesystem::exists(arrival_log_path_, error)) return;
  try {
    arrivals_ = ArrivalLog(read_file(arrival_log_path_));
  } catch (const Error& error) {
    log_warning("ignoring {}: {}", arrival_log_path_, error.what());
  }
}

void MisdatingDetector::check_epochs(Epoch open_epoch) {
  const bool has_stepped = open_epoch < open_epoch_ || open_epoch > open_epoch_ + kComingEpochCount;
  if (has_stepped) first_steady_epoch_ = open_epoch;
  // The arrivals since the last call may precede the change of the open epoch.
  if (open_epoch_ != 0 && open_epoch_ != open_epoch) observe_timely_arrivals();
  open_epoch_ = open_epoch;
  arrivals_.set_open_epoch(open_epoch, has_stepped);
  observe_timely_arrivals();
  save_arrival_log();
  observe_future_epochs();
  processes_.clear();
  for (const auto& [epoch, digest] :
       store_.list_local_epochs(open_epoch + 1, open_epoch + kComingEpochCount)) {
    check_coming_epoch(epoch);
  }
  check_changed_epochs();
}

void MisdatingDetector::observe_timely_arrivals() {
  for (const EpochDigest& stored :
       store_.list_local_epochs(get_last_uploaded_epoch() + 1, open_epoch_)) {
    for (const RouterProcess& process : find_router_processes(list_local_ids_(stored.epoch))) {
      arrivals_.add_timely_arrival(process, stored.epoch);
    }
  }
}

// A failure only loses evidence, so the checks continue on a full disk.
void MisdatingDetector::save_arrival_log() {
  std::string encoded = arrivals_.encode_log();
  if (encoded == saved_arrival_log_) return;
  saved_arrival_log_ = std::move(encoded);
  try {
    write_file(arrival_log_path_, saved_arrival_log_);
  } catch (const Error& error) {
    log_warning("cannot save the arrival times: {}", error.what());
  }
}

// While objects of further future epochs arrive, a replica's clock still agrees with their writers,
// and this clock may be the wrong one.
void MisdatingDetector::observe_future_epochs() {
  std::set<Epoch> epochs;
  for (const EpochDigest& stored : store_.list_local_epochs(open_epoch_ + 1, INT64_MAX)) {
    if (stored.epoch > open_epoch_ + kMaxFenceLeadEpochCount ||
        std::ranges::any_of(list_local_ids_(stored.epoch), is_recorded_by_router)) {
      epochs.insert(stored.epoch);
    }
  }
  if (!std::ranges::includes(future_epochs_, epochs)) first_steady_epoch_ = open_epoch_;
  future_epochs_ = std::move(epochs);
}

// Records of an epoch that has not begun mean that the clock was set back. If that step was the
// wrong one, it landed within the recorded history. If it undid a step forward, the clock now
// approaches the records from an empty epoch, and has been steady for longer than they took to
// record.
void MisdatingDetector::check_coming_epoch(Epoch epoch) {
  const auto is_batch = [](const ObjectId& id) { return id.kind == ObjectKind::kBatch; };
  if (open_epoch_ - first_steady_epoch_ <= store_.list_local_epochs(epoch, INT64_MAX).size() ||
      !future_epochs_.contains(epoch) || read_processes(epoch).empty() ||
      std::ranges::any_of(read_saved_ids(store_, epoch - 1), is_batch)) {
    return;
  }
  list_as_misdated(epoch, [](const ObjectId& id) {
    return is_recorded_by_router(id) || id.kind == ObjectKind::kRoutingHistory;
  });
}

void MisdatingDetector::check_changed_epochs() {
  const std::vector<EpochDigest> epochs =
      store_.list_local_epochs(kFirstTimedEpoch, get_last_uploaded_epoch());
  if (epochs.empty()) return;
  checked_digests_.erase(checked_digests_.begin(), checked_digests_.lower_bound(epochs[0].epoch));
  arrivals_.forget_epochs_before(epochs[0].epoch);
  size_t checked_count = 0;
  for (size_t index = epochs.size() - 1; index-- > 0 && checked_count < kMaxCheckedEpochCount;) {
    const Epoch epoch = epochs[index].epoch;
    // A late upload for the next epoch can complete an enclosure.
    const uint64_t digest = epochs[index].digest + epochs[index + 1].digest;
    if (checked_digests_[epoch] == digest) continue;
    ++checked_count;
    if (check_ended_epoch(epoch)) checked_digests_[epoch] = digest;
  }
  if (checked_count < kMaxCheckedEpochCount) recorded_spans_.reset();
}

// If one process has recorded the epochs before, during and after all those of another, the other
// one's clock may have been on an excursion. A spare router or a wrong clock of the first process
// leaves the same pattern, so the arrival times must confirm it.
bool MisdatingDetector::check_ended_epoch(Epoch epoch) {
  const std::vector<ObjectId> local_ids = list_local_ids_(epoch);
  if (std::ranges::count(local_ids, ObjectKind::kMisdatedList, &ObjectId::kind) > 0) {
    // The records that follow a corrected clock are evidence too, and may still be under way.
    if (open_epoch_ - first_steady_epoch_ <= kUploadEpochCount) return false;
    review_lists(epoch);
  }
  const auto has_batch = [&](const RouterProcess& process) {
    return std::ranges::any_of(local_ids, [&](const ObjectId& id) {
      return id.kind == ObjectKind::kBatch && RouterProcess(id.source, id.incarnation) == process;
    });
  };
  const std::set<RouterProcess> local_processes = find_router_processes(local_ids);
  if (std::ranges::adjacent_find(local_processes, {}, &RouterProcess::first) ==
      local_processes.end()) {
    return true;
  }
  bool is_decided = true;
  std::set<RouterProcess> enclosed_processes;
  const std::set<RouterProcess>& processes = read_processes(epoch);
  for (const RouterProcess& inner : processes) {
    for (auto outer = processes.lower_bound({inner.first, 0});
         outer != processes.end() && outer->first == inner.first; ++outer) {
      if (!arrivals_.shows_wrong_clock(epoch, inner, *outer) || !has_batch(*outer)) continue;
      const Enclosure enclosure = find_enclosure(epoch, inner, *outer);
      if (enclosure == Enclosure::kUndecided) is_decided = false;
      if (enclosure == Enclosure::kEnclosed) enclosed_processes.insert(inner);
    }
  }
  if (enclosed_processes.empty()) return is_decided;
  list_as_misdated(epoch, [&](const ObjectId& id) {
    return is_recorded_by_router(id) && enclosed_processes.contains({id.source, id.incarnation});
  });
  return is_decided;
}

void MisdatingDetector::review_lists(Epoch epoch) {
  for (const EpochSnapshotPointer& snapshot : unfiltered_store_.read_retained(epoch, epoch)) {
    const auto review =
        review_misdated_lists(*snapshot, read_processes(epoch + 1),
                              std::bind_front(&MisdatingDetector::read_recorded_spans, this));
    if (!review) continue;
    store_.write_quorum(review->replacement);
    processes_.erase(epoch);
    if (!review->has_restored_records) continue;
    log_warning(
        "epoch {} had records that were listed as misdated without sufficient evidence; answers "
        "and bills include them again",
        epoch);
  }
}

const RecordedSpans& MisdatingDetector::read_recorded_spans() {
  if (recorded_spans_) return *recorded_spans_;
  const std::vector<EpochDigest> local_epochs =
      store_.list_local_epochs(kFirstTimedEpoch, open_epoch_);
  const Epoch first = local_epochs.empty() ? open_epoch_ : local_epochs.front().epoch;
  RecordedSpans spans;
  // The quorum read completes the local epochs.
  for (const EpochDigest& stored : store_.read_quorum_digests(first, open_epoch_)) {
    std::vector<ObjectId> ids = list_local_ids_(stored.epoch);
    std::erase_if(ids, [](const ObjectId& id) { return id.kind != ObjectKind::kBatch; });
    for (const RouterProcess& process : find_router_processes(ids)) {
      RecordedSpan& span = spans.try_emplace(process, RecordedSpan{stored.epoch}).first->second;
      span.last_epoch = stored.epoch;
      ++span.epoch_count;
    }
  }
  return recorded_spans_.emplace(std::move(spans));
}

MisdatingDetector::Enclosure MisdatingDetector::find_enclosure(Epoch epoch,
                                                               const RouterProcess& inner,
                                                               const RouterProcess& outer) {
  const auto has_both = [&](Epoch other_epoch) {
    const std::set<RouterProcess>& processes = read_processes(other_epoch);
    return processes.contains(inner) && processes.contains(outer);
  };
  Epoch later_epoch = epoch + 1;
  while (later_epoch <= get_last_uploaded_epoch() && has_both(later_epoch)) ++later_epoch;
  if (later_epoch > get_last_uploaded_epoch()) return Enclosure::kUndecided;
  if (!read_processes(later_epoch).contains(outer)) return Enclosure::kNotEnclosed;
  Epoch earlier_epoch = epoch - 1;
  while (has_both(earlier_epoch)) --earlier_epoch;
  if (!read_processes(earlier_epoch).contains(outer)) return Enclosure::kNotEnclosed;
  // A third process may be the inner one's predecessor or successor, after an ordinary restart.
  const auto is_third_process = [&](const RouterProcess& process) {
    return process.first == inner.first && process != inner && process != outer;
  };
  for (const Epoch end_epoch : {earlier_epoch, earlier_epoch + 1, later_epoch - 1, later_epoch}) {
    if (std::ranges::any_of(read_processes(end_epoch), is_third_process)) {
      return Enclosure::kNotEnclosed;
    }
  }
  return Enclosure::kEnclosed;
}

Epoch MisdatingDetector::get_last_uploaded_epoch() const {
  return open_epoch_ - kUploadEpochCount - 1;
}

const std::set<RouterProcess>& MisdatingDetector::read_processes(Epoch epoch) {
  if (!processes_.contains(epoch)) {
    processes_.emplace(epoch, find_router_processes(read_saved_ids(store_, epoch)));
  }
  return processes_.at(epoch);
}

void MisdatingDetector::list_as_misdated(Epoch epoch,
                                         const std::function<bool(const ObjectId&)>& is_misdated) {
  std::vector<ObjectId> ids = read_saved_ids(store_, epoch);
  std::erase_if(ids, std::not_fn(is_misdated));
  if (ids.empty()) return;
  store_.write_quorum(make_misdated_list(ids));
  log_warning(
      "a wrong clock dated {} objects in epoch {}; answers and bills omit them, and `query "
      "--misdated` searches them",
      ids.size(), epoch);
}

Step MisdatingDetector::make_step(const Timing& timing, std::function<Epoch()> get_open_epoch) {
  const auto run_check = [this, get_open_epoch = std::move(get_open_epoch)](const StepTask&) {
    const std::lock_guard lock(step_mutex_);
    const Epoch open_epoch = get_open_epoch();
    if (open_epoch > kFirstTimedEpoch) check_epochs(open_epoch);
    return StepResult::kDone;
  };
  return {.name = "misdated_list",
          .worker = Worker::kMisdating,
          .interval_us = timing.epoch_us / kChecksPerEpoch,
          .run_task = run_check};
}

}  // namespace flowstitch::collector

#include "collector/compaction/period_tasks.h"

#include "collector/compaction/run_verification.h"
#include "collector/replication/sorted_ids.h"
#include "collector/runs/run.h"
#include "common/base/cancellation.h"
#include "common/base/log.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// The writer of candidates may replace one at any time, so it is verified under this second name.
constexpr const char* kAdoptedRunPath = "runs/candidate.partial";

// The pipeline derives the candidate again.
void remove_candidate(LocalStore& store, const Period& period) {
  store.get_disk().remove_path(period.candidate_path);
  for (const EpochSelection& selection : store.select_epochs(period.first, period.last)) {
    store.mark_size_changed(selection.epoch);
    store.get_options().handle_arrival(selection.epoch);
  }
}

std::optional<RunSummary> find_candidate(LocalStore& store, const Period& period) {
  if (store.get_disk().get_used_bytes(period.candidate_path) == 0) return std::nullopt;
  try {
    RunSummary summary =
        read_run_summary(open_unsaved_run_file(store.get_disk(), period.candidate_path));
    if (!store.get_runs().contains_run(summary.name)) return summary;
    if (!store.get_runs().is_intact(summary.name)) return std::nullopt;
  } catch (const CorruptDataError& error) {
    log_warning("removing {}: {}", period.candidate_path, error.what());
  }
  remove_candidate(store, period);
  return std::nullopt;
}

// Queries can use a run only for these epochs.
size_t count_current_epochs(LocalStore& store, const Timing& timing, const RunName& name) {
  const Run run(store.get_runs().open_file(name));
  return std::ranges::count_if(run.get_epochs(), [&](const RunEpoch& stored) {
    const auto& [epoch, digest, previous_digest] = stored.identity;
    return stored.has_current_merge(timing) && store.sum_digests(epoch, epoch) == digest;
  });
}

}  // namespace

PeriodWork inspect_period(LocalStore& store, const Period& period) {
  PeriodWork work{period, find_candidate(store, period)};
  SavedRuns& runs = store.get_runs();
  const std::vector<RunName> names = runs.list_runs(period.first, period.last);
  if (names.empty()) return work;
  const std::vector<EpochBatches> epochs = store.find_epochs_with_batches(
      std::max(period.first, store.get_first_retained_epoch()), period.last);
  if (!epochs.empty()) {
    std::vector<ObjectId> ids;
    for (const EpochBatches& epoch : epochs) {
      std::ranges::copy(store.list_batches_with_content(epoch.epoch), std::back_inserter(ids));
    }
    work.replaceable_ids =
        intersect_ids(ids, runs.list_intact_batches(epochs.front().epoch, epochs.back().epoch));
  }
  std::ranges::copy_if(names, std::back_inserter(work.damaged_runs),
                       [&](const RunName& name) { return !runs.is_intact(name); });
  work.has_several_runs = names.size() > 1;
  return work;
}

pb::PeriodReply describe_period(LocalStore& store, const pb::PeriodRequest& request) {
  pb::PeriodReply reply;
  reply.set_request_id(request.request_id());
  SavedRuns& runs = store.get_runs();
  if (const auto& epochs = request.listed_epochs(); !epochs.empty()) {
    std::vector<ObjectId> ids = runs.list_intact_batches(*epochs.begin(), *epochs.rbegin());
    std::erase_if(
        ids, [&](const ObjectId& id) { return !std::ranges::binary_search(epochs, id.epoch); });
    reply.set_listed_ids(encode_object_ids(ids));
  }
  for (const RunName& name : runs.list_runs(request.first_epoch(), request.last_epoch())) {
    if (runs.is_intact(name)) {
      reply.add_intact_runs(format_run_name(name));
    } else {
      reply.set_has_damaged_run(true);
    }
  }
  for (const EpochSelection& selection :
       store.select_epochs(request.first_epoch(), request.last_epoch())) {
    reply.add_epochs(selection.epoch);
    reply.add_digests(selection.digest);
  }
  return reply;
}

bool adopt_candidate(LocalStore& store, const Period& period, const RunName& name,
                     const ThreadOptions& threads, const std::stop_token& stop) {
  Disk& disk = store.get_disk();
  disk.remove_path(kAdoptedRunPath);
  disk.link_file(period.candidate_path, kAdoptedRunPath);
  try {
    disk.sync_file(kAdoptedRunPath);
    const RunFilePointer file = open_unsaved_run_file(disk, kAdoptedRunPath);
    const bool is_agreed = read_run_summary(file).name == name;
    if (is_agreed) {
      verify_candidate(store, file, threads, stop);
      store.get_runs().add_run(name, kAdoptedRunPath);
      find_candidate(store, period);  // Removes its name in the cache.
    }
    disk.remove_path(kAdoptedRunPath);
    return is_agreed;
  } catch (const UnavailableError&) {
    disk.remove_path(kAdoptedRunPath);
    throw;
  } catch (const Error&) {
    // The candidate is wrong, or a failed sync has left it undefined.
    disk.remove_path(kAdoptedRunPath);
    remove_candidate(store, period);
    throw;
  }
}

bool is_ready_for_deletion(LocalStore& store, const Period& period, const std::stop_token& stop) {
  if (!store.get_disk().try_lock_directory(kBackupLockDirectory)) return false;
  SavedRuns& runs = store.get_runs();
  for (const RunName& name : runs.list_runs(period.first, period.last)) {
    for (RunScan scan(name); !scan.is_finished() && runs.is_intact(name);) {
      check_not_cancelled(stop);
      runs.verify_next_chunk(scan);
    }
  }
  return true;
}

bool replace_listed_batches(LocalStore& store, std::span<const ObjectId> ids) {
  const std::shared_ptr<void> lock = store.get_disk().try_lock_directory(kBackupLockDirectory);
  if (!lock) return false;
  const Epoch epoch = ids.front().epoch;
  const std::vector<ObjectId> listed_ids =
      intersect_ids(ids, store.get_runs().list_intact_batches(epoch, epoch));
  return !listed_ids.empty() && store.replace_batches(epoch, listed_ids);
}

bool remove_superseded_runs(LocalStore& store, const Timing& timing, const Period& period) {
  const std::shared_ptr<void> lock = store.get_disk().try_lock_directory(kBackupLockDirectory);
  if (!lock) return false;
  SavedRuns& runs = store.get_runs();
  struct RankedRun {
    std::tuple<size_t, size_t, RunName> rank;
    std::vector<ObjectId> ids;
  };
  std::vector<RankedRun> ranked_runs;
  const Epoch first = store.get_first_retained_epoch();
  for (const RunName& name : runs.list_runs(period.first, period.last)) {
    if (!runs.is_intact(name)) continue;
    std::vector<ObjectId> ids = runs.list_batches(name, first, name.last);
    ranked_runs.push_back(
        {{ids.size(), count_current_epochs(store, timing, name), name}, std::move(ids)});
  }
  std::ranges::sort(ranked_runs, std::greater(), &RankedRun::rank);
  for (size_t index = 1; index < ranked_runs.size(); ++index) {
    if (std::ranges::includes(ranked_runs[0].ids, ranked_runs[index].ids)) {
      runs.remove_run(std::get<RunName>(ranked_runs[index].rank));
    }
  }
  return true;
}

void discard_run(LocalStore& store, const RunName& name) {
  SavedRuns& runs = store.get_runs();
  if (runs.is_intact(name)) return;
  log_warning("removing {}, whose damaged pages no other replica has", get_run_path(name));
  runs.remove_run(name);
  for (const EpochSelection& selection : store.select_epochs(name.first, name.last)) {
    store.discard_stubs(selection.epoch,
                        runs.list_intact_batches(selection.epoch, selection.epoch));
    store.get_options().handle_arrival(selection.epoch);
  }
}

std::vector<ObjectId> write_listed_stubs(LocalStore& store,
                                         const std::vector<ObjectRecord>& stubs) {
  std::map<Epoch, std::vector<ObjectId>> listed_ids;
  std::vector<ObjectRecord> listed_stubs;
  std::vector<ObjectId> unlisted_ids;
  for (const ObjectRecord& stub : stubs) {
    const ObjectId& id = stub.info.id;
    if (store.contains_object(id)) continue;
    const auto [entry, is_new] = listed_ids.try_emplace(id.epoch);
    if (is_new) entry->second = store.get_runs().list_intact_batches(id.epoch, id.epoch);
    if (std::ranges::binary_search(entry->second, id)) {
      listed_stubs.push_back(stub);
    } else {
      unlisted_ids.push_back(id);
    }
  }
  store.write_objects(std::move(listed_stubs));
  return unlisted_ids;
}

}  // namespace flowstitch::collector

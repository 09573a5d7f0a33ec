// The steps of a compaction that wait for the disk. All throw Error.
#pragma once

#include "collector/compaction/compaction.pb.h"
#include "collector/replication/local_store.h"
#include "collector/replication/run_contents.h"

namespace flowstitch::collector {

// A backup holds a shared flock on this directory, during which compaction deletes nothing.
inline constexpr const char* kBackupLockDirectory = "epochs";

struct Period {
  Epoch first = 0;
  Epoch last = 0;
  std::string candidate_path;  // Of the derived run that may become a saved one.
};

// What one replica can do with a period if its peers agree.
struct PeriodWork {
  Period period;
  std::optional<RunSummary> candidate;
  std::vector<ObjectId> replaceable_ids;  // Sorted batches that an intact run lists.
  std::vector<RunName> damaged_runs;
  bool has_several_runs = false;

  bool is_empty() const {
    return !candidate && replaceable_ids.empty() && damaged_runs.empty() && !has_several_runs;
  }
};

PeriodWork inspect_period(LocalStore& store, const Period& period);
pb::PeriodReply describe_period(LocalStore& store, const pb::PeriodRequest& request);

// Saves the candidate if it is still `name`, and holds exactly the records of the batches it lists.
bool adopt_candidate(LocalStore& store, const Period& period, const RunName& name,
                     const ThreadOptions& threads, const std::stop_token& stop);
// Reads every page of the period's runs, so that any damage is known. False during a backup.
bool is_ready_for_deletion(LocalStore& store, const Period& period, const std::stop_token& stop);

// The remaining steps belong on the store's write executor.

// `ids` are sorted batches of one epoch. Returns false if it has replaced none.
bool replace_listed_batches(LocalStore& store, std::span<const ObjectId> ids);
// Removes each run whose unexpired batches another, intact run lists.
bool remove_superseded_runs(LocalStore& store, const Timing& timing, const Period& period);
// The batches that only this run lists count as lost.
void discard_run(LocalStore& store, const RunName& name);
// Writes those of `stubs` that an intact run lists, and returns the ids of the others.
std::vector<ObjectId> write_listed_stubs(LocalStore& store, const std::vector<ObjectRecord>& stubs);

}  // namespace flowstitch::collector

// After a clock step is undone, an epoch can hold two recordings: its own, and one that a wrong
// clock dated. docs/internals/replication.md describes how they are told apart.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "collector/misdating/arrival_log.h"
#include "collector/misdating/list_review.h"
#include "collector/misdating/store_view.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// Lists one replica's objects of an epoch without reading them.
using LocalIdLister = std::function<std::vector<ObjectId>(Epoch)>;

// Writes misdated lists. Not thread-safe.
class MisdatingDetector {
 public:
  // The file at `arrival_log_path` passes the observed arrival times on to the next process.
  MisdatingDetector(ObjectStore& store, LocalIdLister list_local_ids, std::string arrival_log_path);

  // Call it at least once per epoch. Throws UnavailableError; a later call repeats the work.
  void check_epochs(Epoch open_epoch);
  // Calls check_epochs at an interval. The detector's state must outlive a revision of the
  // deployment, so several pipelines may share this step. `get_open_epoch` returns 0 while it is
  // unknown.
  Step make_step(const Timing& timing, std::function<Epoch()> get_open_epoch);

 private:
  enum class Enclosure { kNotEnclosed, kUndecided, kEnclosed };

  void observe_timely_arrivals();
  void save_arrival_log();
  void observe_future_epochs();
  void check_coming_epoch(Epoch epoch);
  void check_changed_epochs();
  // Returns false if the epoch must be checked again later.
  bool check_ended_epoch(Epoch epoch);
  void review_lists(Epoch epoch);
  const RecordedSpans& read_recorded_spans();
  Enclosure find_enclosure(Epoch epoch, const RouterProcess& inner, const RouterProcess& outer);
  Epoch get_last_uploaded_epoch() const;
  const std::set<RouterProcess>& read_processes(Epoch epoch);
  void list_as_misdated(Epoch epoch, const std::function<bool(const ObjectId&)>& is_misdated);

  std::mutex step_mutex_;
  ObjectStore& unfiltered_store_;
  StoreView store_;
  const LocalIdLister list_local_ids_;
  const std::string arrival_log_path_;
  std::string saved_arrival_log_;
  Epoch open_epoch_ = 0;
  // Since this epoch was open, the clock has not stepped and future_epochs_ has not grown.
  Epoch first_steady_epoch_ = 0;
  std::set<Epoch> future_epochs_;  // Those that a clock ahead of this one has written to.
  ArrivalLog arrivals_;
  std::map<Epoch, uint64_t> checked_digests_;
  std::optional<RecordedSpans> recorded_spans_;         // Kept until every epoch has been checked.
  std::map<Epoch, std::set<RouterProcess>> processes_;  // The quorum reads of one check_epochs.
};

}  // namespace flowstitch::collector

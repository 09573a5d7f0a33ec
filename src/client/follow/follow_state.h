#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/base/time.h"

namespace flowstitch::client {

// The state holds the record counts of the open epochs, and of this many before them.
inline constexpr size_t kMaxCountedEpochCount = 1500;

// Identifies the records of an epoch that were output, in case a wrong clock dated them.
struct OutputRecording {
  std::string id;        // Of one of their recordings. Empty if unknown.
  std::string revision;  // Of the epoch, when that recording was last found not to be replaced.
};

// The progress of an export or a followed query, in a directory that one process uses at a time. An
// epoch is identified by its start time. See docs/formats/follow-state.md.
class FollowState {
 public:
  // An empty `directory` keeps the state in memory. Throws InputError if the directory is in use,
  // is invalid, or belongs to another `command`.
  explicit FollowState(std::string directory, std::string command = "export");

  const std::string& get_directory() const { return directory_; }
  // False until a part of an epoch may have been output.
  bool has_output() const;
  // True if the output of an epoch has begun and not ended, so that it will be repeated.
  bool has_unfinished_epoch() const;
  // False if the constructor has created the state.
  bool is_resumed() const { return is_resumed_; }
  // The starts of the epochs that have a log, ascending.
  std::vector<int64_t> list_logged_starts_us() const;
  // The start of the last epoch that was output, or at least finalized.
  std::optional<int64_t> find_last_output_start_us() const;
  // Saves that the period starts no later than `from_us`. Call it only before any output.
  void extend_period(int64_t from_us);
  // Epochs that end by this time are final. Empty in a new state.
  std::optional<int64_t> get_open_start_us() const;
  bool is_unprocessed(int64_t start_us, const std::string& revision) const;
  bool is_final(int64_t start_us) const;
  // The records that the output reflects. Empty before the period, and for an epoch that is no
  // longer counted.
  std::optional<uint64_t> find_record_count(int64_t start_us, int64_t end_us) const;
  void set_record_count(int64_t start_us, uint64_t record_count);
  OutputRecording get_recording(int64_t start_us) const;
  void set_recording(int64_t start_us, const OutputRecording& recording);

  // Until it is final, an epoch can have a log of what the command has output for it.
  std::string get_log_path(int64_t start_us) const;
  bool has_log(int64_t start_us) const;
  // The list of an export's counters that exceed the epoch's rows. It is absent if there are none.
  std::string get_excess_path(int64_t start_us) const;
  bool has_excess(int64_t start_us) const;
  std::string read_log(int64_t start_us) const;
  void replace_log(int64_t start_us, std::string_view content);

  // Saves that `revision` has been output. An empty one saves only that the epoch has begun.
  void mark_processed(int64_t start_us, const std::string& revision);
  // Stops following the epoch's revisions and deletes its log.
  void finalize_epoch(int64_t start_us);
  // Finalizes this epoch and all earlier ones.
  void finalize_through(int64_t start_us);
  // If clocks that ran ahead have finalized `now_us` without any epoch, reopens the period that
  // they skipped. The epochs that were processed meanwhile stay final.
  void reopen_skipped_period(int64_t now_us);
  // If `time_us` is final, reopens the epochs without output from the last one with output before
  // it.
  void reopen_empty_epochs(int64_t time_us);
  // Treats the epoch as new, because the collectors no longer serve what was output.
  void reopen_replaced_epoch(int64_t start_us);

 private:
  using Period = std::pair<int64_t, int64_t>;  // The starts of two epochs.

  void save_state() const;

  std::string directory_;
  std::string command_;
  FileDescriptor lock_;
  bool is_resumed_ = false;
  // Both begin as the period's start, because an epoch can be saved after later ones.
  std::optional<int64_t> open_from_us_;     // Until an epoch leaves the revision window.
  std::optional<int64_t> counted_from_us_;  // Until a record count is erased.
  std::map<int64_t, std::string> memory_logs_;
  std::map<int64_t, uint64_t> record_counts_;
  std::map<int64_t, OutputRecording> recordings_;  // Erased with the record counts.
  std::map<int64_t, std::string> revisions_;
  Period skipped_period_;  // The last two final epochs with a long time and no epoch between them.
  std::vector<Period> final_periods_;  // Final, although an earlier period was reopened.
};

}  // namespace flowstitch::client

#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/base/file_descriptor.h"
#include "common/base/time.h"

namespace flowstitch::client {

// The progress of a resumable export, in a directory that one process uses at a time. An epoch is
// identified by its start time.
class ExportState {
 public:
  // Throws InputError if the directory is in use or invalid.
  explicit ExportState(std::string directory);

  // Epochs that start earlier are final. Empty until the first epoch has been marked.
  std::optional<int64_t> get_open_start_us() const;
  bool needs_export(int64_t start_us, const std::string& revision) const;
  bool is_final(int64_t start_us) const;
  std::string get_log_path(int64_t start_us) const;

  // Saves that `revision` has been sent. An empty one saves only that the export has begun.
  void mark_exported(int64_t start_us, const std::string& revision);
  // Stops following the epoch's revisions and deletes its log.
  void finalize_epoch(int64_t start_us);
  // Finalizes this epoch and all earlier ones.
  void finalize_through(int64_t start_us);
  // If clocks that ran ahead have finalized `now_us` without any epoch, reopens the period that
  // they skipped. The epochs that were exported meanwhile stay final.
  void reopen_skipped_period(int64_t now_us);

 private:
  using Period = std::pair<int64_t, int64_t>;  // The starts of two epochs.

  void save_state() const;

  std::string directory_;
  FileDescriptor lock_;
  std::map<int64_t, std::string> revisions_;
  Period skipped_period_;  // The last two final epochs with a long time and no epoch between them.
  std::vector<Period> final_periods_;  // Final, although an earlier period was reopened.
};

}  // namespace flowstitch::client

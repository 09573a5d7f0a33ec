#pragma once

#include "collector/replication/local_store.h"

namespace flowstitch::collector {

// Verifies the objects and runs of a store, newest epoch first. It keeps its position in the data
// directory, so that the next process continues the pass. Use it from one thread at a time.
class Scrubber {
 public:
  explicit Scrubber(LocalStore& store);

  bool has_unfinished_pass() const { return end_ != 0 || !ids_.empty() || !runs_.empty(); }
  void start_pass() { end_ = UINT64_MAX; }
  // Verifies the next few objects or pages, and returns their size. Starts the repair of any
  // damage.
  uint64_t verify_next_objects();
  // The intact objects that the segments of the verified epochs hold and their indexes omit.
  std::vector<ObjectRecord> take_omitted_objects() { return std::exchange(omitted_objects_, {}); }

 private:
  uint64_t verify_next_pages();
  void find_omitted_objects();
  void save_position();

  LocalStore& store_;
  Epoch end_ = 0;              // The pass has yet to list the epochs before this one.
  std::vector<ObjectId> ids_;  // The unverified objects of epoch `end_`.
  std::vector<RunName> runs_;  // The unverified runs that this epoch has brought into the pass.
  std::optional<RunScan> run_scan_;  // Of the last of them.
  std::vector<ObjectRecord> omitted_objects_;
};

}  // namespace flowstitch::collector

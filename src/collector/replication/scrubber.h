#pragma once

#include "collector/replication/local_store.h"

namespace flowstitch::collector {

// Verifies the objects of a store, newest epoch first. It keeps its position in the data directory,
// so that the next process continues the pass. Use it from one thread at a time.
class Scrubber {
 public:
  explicit Scrubber(LocalStore& store);

  bool has_unfinished_pass() const { return end_ != 0 || !ids_.empty(); }
  void start_pass() { end_ = UINT64_MAX; }
  // Verifies the next few objects, discards the corrupt ones, and returns the size of the others.
  uint64_t verify_next_objects();
  // The intact objects that the segments of the verified epochs hold and their indexes omit.
  std::vector<ObjectRecord> take_omitted_objects() { return std::exchange(omitted_objects_, {}); }

 private:
  void find_omitted_objects();
  void save_position();

  LocalStore& store_;
  Epoch end_ = 0;              // The pass has yet to list the epochs before this one.
  std::vector<ObjectId> ids_;  // The unverified objects of epoch `end_`.
  std::vector<ObjectRecord> omitted_objects_;
};

}  // namespace flowstitch::collector

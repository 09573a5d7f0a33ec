#pragma once

#include <fstream>
#include <set>

#include "common/config/deployment.h"
#include "testbed/oracle/observations.h"

namespace flowstitch::testbed {

// Follows the file that all routers of this host append to (`router --event-log`).
class RouterEventLog {
 public:
  RouterEventLog(const std::string& path, const Deployment& deployment);

  // The routers that have confirmed a version at least once.
  size_t count_recording_routers();

  // The batches of the scenario's epochs that have been acknowledged so far.
  std::map<SavedBatchId, uint64_t> list_saved_batches(Epoch first_epoch, size_t epoch_count);

 private:
  void read_new_events();

  const Deployment& deployment_;
  std::fstream file_;
  std::string partial_line_;
  std::set<RouterId> recording_routers_;
  std::map<std::tuple<Epoch, RouterId, std::string>, uint64_t> record_counts_;
};

}  // namespace flowstitch::testbed

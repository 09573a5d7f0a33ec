// Where runs lie, and which of them answer for an hour.
#pragma once

#include <string>
#include <vector>

#include "collector/index/index_directory.h"
#include "collector/runs/run_writer.h"

namespace flowstitch::collector {

// Both are derived files, and are replaced only by renaming.
inline IndexLocation locate_epoch_run(Epoch epoch) { return {epoch, "flows.run"}; }
inline IndexLocation locate_hour_run(Epoch epoch) {
  return {get_hour_begin(epoch) + kEpochsPerHour - 1, "hour.flows.run"};
}

// A run, with the requested epochs that it describes.
struct OpenRun : RunInput {
  std::string path;
  bool is_saved = false;  // If false, it is derived from batches that still exist.

  // Deletes a derived run, so that it is written again. A saved one is repaired page by page.
  void handle_damage(const CorruptDataError& error) const;
};

// Opens the derived run at `location`, and moves the epochs that it describes from `epochs` to the
// result. Its `epochs` are empty if it is absent or damaged.
OpenRun open_derived_run(ObjectStore& store, const Timing& timing, const IndexLocation& location,
                         std::vector<EpochIdentity>& epochs);

// The same for the saved runs, or for all runs. `epochs` ascend within one hour. No epoch is in two
// runs.
std::vector<OpenRun> open_saved_runs(ObjectStore& store, const Timing& timing,
                                     std::vector<EpochIdentity>& epochs);
std::vector<OpenRun> open_runs(ObjectStore& store, const Timing& timing,
                               std::vector<EpochIdentity>& epochs);

}  // namespace flowstitch::collector

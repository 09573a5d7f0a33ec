#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "collector/index/run_directory.h"
#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

// Returns the merge of exactly the objects of `identity`. Throws Error.
using MergedEpochOpener = std::function<MergedEpochPointer(const EpochIdentity& identity)>;

// With fewer changed epochs, a saved run stays, and they get runs of their own.
inline constexpr size_t kMinChangedEpochCount = 6;

// Half of the cores but at most 4, and an eighth of the memory but at most 4 GiB.
RunWriterOptions get_default_run_options();

// `epoch` was merged with `timing`, and must outlive the result.
EpochRows describe_epoch_rows(const MergedEpoch& epoch, const Timing& timing);

// Keeps the derived runs current, with the contract of IndexBuilder.
struct RunBuilder {
  ObjectStore& store;
  Timing timing;
  MergedEpochOpener open_epoch;
  RunWriterOptions options;

  void update_epoch(const EpochIdentity& identity, const std::stop_token& stop) const;
  void update_hour(std::span<const EpochIdentity> epochs, const std::stop_token& stop) const;
  // Passes on the runs of `epochs`, which must be current. Deletes those that `read` finds damaged.
  void read_runs(std::vector<EpochIdentity> epochs,
                 const std::function<void(std::span<const RunInput>)>& read) const;
};

}  // namespace flowstitch::collector

#pragma once

#include <map>
#include <mutex>

#include "collector/billing/epoch_totals.h"
#include "collector/runs/run.h"

namespace flowstitch::collector {

// Adds up the flows of compacted epochs without restoring their batches. A run mixes the rows of
// its epochs, so one scan also yields the following epochs, which it keeps. Thread-safe.
class RunTotals {
 public:
  // `run` has `epoch`, and `table` is set to its start. Throws UnavailableError.
  FlowTotals sum_flows(const Run& run, Epoch epoch, const AccountTable& table);

 private:
  void scan_epochs(const Run& run, Epoch first, const AccountTable& table);

  std::mutex mutex_;
  // The inputs of the last scan, and those of its results that no call has taken.
  uint64_t run_checksum_ = 0;
  std::vector<uint64_t> account_keys_;
  std::map<Epoch, FlowTotals> totals_;
};

}  // namespace flowstitch::collector

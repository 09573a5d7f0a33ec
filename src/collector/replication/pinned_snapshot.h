#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "collector/replication/quorum_result.h"

namespace flowstitch {

// One quorum read, from which all later reads of a request take their epochs. Thread-safe.
class PinnedSnapshot {
 public:
  PinnedSnapshot(const collector::LocalStore& store, collector::QuorumResult result)
      : store_(store), result_(std::move(result)) {}

  // Empty unless the snapshot is one of `store` and covers all of [first, last].
  std::optional<collector::QuorumResult> select_epochs(const collector::LocalStore& store,
                                                       Epoch first, Epoch last) const;
  // The snapshot no longer covers `epoch`, so that a request reads its own writes.
  void exclude_epoch(Epoch epoch);

 private:
  const collector::LocalStore& store_;
  const collector::QuorumResult result_;
  mutable std::mutex mutex_;
  std::set<Epoch> excluded_epochs_;
};

}  // namespace flowstitch

#pragma once

#include <memory>
#include <utility>

namespace flowstitch {

class PinnedSnapshot;  // See ObjectStore::pin_epochs.

// While a scope exists, the quorum reads of its thread use its snapshot for the epochs that the
// snapshot covers. The threads of run_tasks inherit the scope of their caller.
class SnapshotScope {
 public:
  explicit SnapshotScope(std::shared_ptr<PinnedSnapshot> snapshot)
      : outer_snapshot_(std::exchange(get_slot(), std::move(snapshot))) {}
  ~SnapshotScope() { get_slot() = std::move(outer_snapshot_); }
  SnapshotScope(const SnapshotScope&) = delete;
  SnapshotScope& operator=(const SnapshotScope&) = delete;

  // Null outside any scope.
  static std::shared_ptr<PinnedSnapshot> get_snapshot() { return get_slot(); }

 private:
  static std::shared_ptr<PinnedSnapshot>& get_slot() {
    thread_local std::shared_ptr<PinnedSnapshot> snapshot;
    return snapshot;
  }

  std::shared_ptr<PinnedSnapshot> outer_snapshot_;
};

}  // namespace flowstitch

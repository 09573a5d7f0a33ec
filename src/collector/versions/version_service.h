// The part of the control plane that runs inside each collector.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "collector/versions/fence_tracker.h"
#include "common/base/context.h"
#include "common/base/task_executor.h"
#include "common/protocol/object_store.h"
#include "common/protocol/state_machine.h"
#include "common/versions/version.pb.h"

namespace flowstitch::collector {

struct LeaderStatus {
  pb::ControllerStatus status;
  int64_t received_us = 0;
  bool is_current = false;  // False if no leader has reported for several status intervals.
};

struct RecentVersions;

// Confirms the current version to restarted routers, copies it into each new epoch so that it
// outlives retention, saves that epoch's fences, and keeps the leader's status. It needs no leader.
class VersionService : public StateMachine {
 public:
  // Calls the blocking methods of `store` through `executor`, which must stop before this is
  // destroyed.
  VersionService(const Timing& timing, Transport& transport, ObjectStore& store,
                 TaskExecutor& executor);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  // The last status of a leader, if any. Thread-safe.
  std::optional<LeaderStatus> get_leader_status() const;

  // The versions that were saved or in force in the epochs [first, last], ascending. Thread-safe.
  // Blocks, and throws UnavailableError without a quorum.
  std::vector<pb::VersionInfo> list_versions(Epoch first, Epoch last,
                                             const std::stop_token& cancellation = {}) const;

 private:
  using Requests = std::map<RouterId, uint64_t>;  // The incarnation of each waiting router.

  void handle_status(int64_t now_us, NodeId leader, pb::ControllerStatus status);
  // Calls FenceTracker::set_oldest_version.
  bool set_oldest_version(int64_t now_us, const pb::VersionInfo& info, int64_t time_us);
  void start_read(int64_t now_us, bool should_copy);
  void answer_requests(const Requests& requests);

  Timing timing_;
  Transport& transport_;
  ObjectStore& store_;
  TaskExecutor& executor_;

  Requests requests_;
  bool is_reading_ = false;
  bool has_failed_ = false;
  int64_t last_read_us_ = 0;
  Epoch copied_epoch_ = 0;
  Epoch first_missed_epoch_ = UINT64_MAX;  // Of the failed copies since the last successful one.
  FenceTracker fences_{timing_};
  int64_t last_fence_update_us_ = 0;
  bool has_outdated_fences_ = false;              // In copied_epoch_.
  std::shared_ptr<const RecentVersions> recent_;  // The result of the last successful read.
  uint64_t confirmation_count_ = 0;

  mutable std::mutex status_mutex_;
  std::optional<LeaderStatus> leader_status_;
};

}  // namespace flowstitch::collector

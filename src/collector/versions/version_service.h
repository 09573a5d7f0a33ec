// The part of the control plane that runs inside each collector.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "collector/versions/fence_tracker.h"
#include "collector/versions/shard_versions.h"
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
//
// A shard can miss versions while others save them. It therefore confirms a version or saves a
// fence only if it holds all versions that the leader, or else every other shard, has just named.
class VersionService : public StateMachine {
 public:
  // Calls the blocking methods of `store` through `executor`, which must stop before this is
  // destroyed.
  VersionService(const Timing& timing, Transport& transport, ObjectStore& store,
                 TaskExecutor& executor);

  // Without this call, the deployment has one shard.
  void set_shards(uint16_t collector_index, const ShardLayout& shards) {
    exchange_.set_shards(collector_index / kReplicaCount, shards);
  }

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
  struct Requests {
    std::map<RouterId, uint64_t> routers;            // The incarnation of each waiting router.
    std::map<NodeId, pb::ShardVersions> collectors;  // Of other shards.

    bool is_empty() const { return routers.empty() && collectors.empty(); }
  };
  struct ReadTask;

  void handle_status(int64_t now_us, pb::ControllerStatus status);
  // Calls FenceTracker::set_oldest_version.
  bool set_oldest_version(int64_t now_us, const pb::VersionInfo& info, int64_t time_us);
  void start_read(int64_t now_us, bool should_copy);
  void finish_read(int64_t now_us, const ReadTask& task);
  void send_summary();
  // The versions that the shard must hold to be current, or nothing if that is unknown.
  std::optional<std::vector<uint32_t>> list_required_versions(int64_t now_us) const;

  Timing timing_;
  Transport& transport_;
  ObjectStore& store_;
  TaskExecutor& executor_;

  ShardVersionExchange exchange_{timing_, transport_};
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
  uint64_t status_session_ = 0;                   // Rises with each new leader.
  VersionTimelines former_timelines_;             // Of the former leader, until they are passed on.
  uint64_t confirmation_count_ = 0;

  mutable std::mutex status_mutex_;
  std::optional<LeaderStatus> leader_status_;
};

}  // namespace flowstitch::collector

#pragma once

#include <list>

#include "collector/replication/maintenance.h"
#include "collector/replication/replica_health.h"
#include "collector/replication/sync_session.h"
#include "common/protocol/upload.pb.h"

namespace flowstitch::collector {

struct ReplicaOptions {
  uint16_t collector_index = 0;
  Timing timing;
  MaintenanceOptions maintenance;
};

// The references must outlive the replica, and the executors must stop before it is destroyed.
struct ReplicaEnvironment {
  Transport& transport;
  LocalStore& store;
  TaskExecutor& write_executor;
  TaskExecutor& scrub_executor;
};

struct QuorumResult {
  std::string error;  // Empty on success.
  std::vector<EpochSelection> selections;
  uint64_t loss_count = 0;  // Of the store, when the selections were valid.
};

// Thread-safe. Throws UnavailableError if the read failed or an object has been lost since.
std::vector<EpochSnapshotPointer> make_snapshots(LocalStore& store, const QuorumResult& result);

// One replica of a shard. docs/collector.md describes the protocol. It treats its disk as possibly
// outdated at every start, and serves an earlier epoch only after copying it from both peers.
class Replica final : public StateMachine {
 public:
  using QuorumHandler = std::function<void(int64_t now_us, QuorumResult result)>;

  Replica(const ReplicaOptions& options, const ReplicaEnvironment& environment, int64_t now_us);

  // See ObjectStore. Both call `handle_result` once, never from within the call.
  void read_quorum(int64_t now_us, Epoch first, Epoch last, QuorumHandler handle_result);
  void write_quorum(int64_t now_us, const StoredObject& object, QuorumHandler handle_result);

  // Thread-safe. As of the last tick.
  ReplicaHealth get_health() const;

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  struct QuorumRead {
    Epoch first = 0;
    Epoch last = 0;
    QuorumHandler handle_result;
    int64_t start_us = 0;
    std::optional<ObjectId> written_id;  // Must be durable before the sessions start.
    std::list<SyncSession> sessions;     // One per peer; the first to finish decides.
  };

  void add_sessions(std::list<SyncSession>& sessions, SyncMode mode, Epoch first, Epoch last);
  bool is_caught_up(Epoch first, Epoch last) const;
  void handle_losses();
  void advance_all(int64_t now_us);

  void handle_upload(int64_t now_us, NodeId source, const Message& message);
  bool is_refused(int64_t now_us, const ObjectId& id);
  void send_acknowledgements();
  void send_upload_reply(NodeId writer, const ObjectId& id, pb::UploadReply::Status status);

  void handle_replication(int64_t now_us, NodeId source, const Message& message);
  void record_peer_retention(ReplicaIndex peer, uint64_t incarnation, Epoch first_retained_epoch);
  void handle_sync_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply);

  void advance_read(int64_t now_us, QuorumRead& read);
  std::optional<QuorumResult> get_read_result(int64_t now_us, const QuorumRead& read) const;
  void finish_reads(int64_t now_us);

  const Timing timing_;
  Transport& transport_;
  LocalStore& store_;
  ObjectWriter writer_;
  PeerGroup peers_;
  Maintenance maintenance_;

  uint64_t handled_loss_count_ = 0;
  std::list<SyncSession> catch_up_sessions_;
  std::list<SyncSession> anti_entropy_sessions_;
  std::list<QuorumRead> reads_;
  std::set<std::pair<ObjectId, NodeId>> unanswered_uploads_;
  // By replica: its newest incarnation and that one's first retained epoch.
  std::array<std::pair<uint64_t, Epoch>, kReplicaCount> peer_retentions_{};
  std::array<int64_t, kReplicaCount> last_contact_us_{};

  mutable std::mutex health_mutex_;
  ReplicaHealth health_;
};

}  // namespace flowstitch::collector

#pragma once

#include <list>

#include "collector/replication/handover.h"
#include "collector/replication/maintenance.h"
#include "collector/replication/new_senders.h"
#include "collector/replication/peer_states.h"
#include "collector/replication/quorum_result.h"
#include "collector/replication/read_error_repair.h"
#include "collector/replication/replica_health.h"
#include "collector/replication/upload_credits.h"
#include "common/base/shard_layout.h"
#include "common/protocol/shard_announcement.h"
#include "common/protocol/upload.pb.h"

namespace flowstitch::collector {

struct ReplicaOptions {
  uint16_t collector_index = 0;
  Timing timing;
  MaintenanceOptions maintenance;
  ShardLayout shards;
  uint64_t revision_number = 0;  // See Replica::set_shards.
};

// The references must outlive the replica, and the executors must stop before it is destroyed.
struct ReplicaEnvironment {
  Transport& transport;
  LocalStore& store;
  TaskExecutor& write_executor;
  TaskExecutor& scrub_executor;
  TaskExecutor& copy_executor = scrub_executor;  // Reads the objects that peers request.
};

// One replica of a shard. docs/internals/replication.md describes the protocol.
class Replica final : public StateMachine {
 public:
  using QuorumHandler = std::function<void(int64_t now_us, QuorumResult result)>;

  // `now_us` only chooses the incarnation, so it need not be admitted yet.
  Replica(const ReplicaOptions& options, const ReplicaEnvironment& environment, int64_t now_us);

  // See ObjectStore. Both call `handle_result` once, never from within the call.
  void read_quorum(int64_t now_us, Epoch first, Epoch last, QuorumHandler handle_result);
  void write_quorum(int64_t now_us, const StoredObject& object, QuorumHandler handle_result);

  // Ends all acknowledgements and answers, and hands the objects over to a peer. A later tick calls
  // `handle_end` once, when that has succeeded or timed out.
  void start_handover(std::function<void()> handle_end);

  // `shards` has the former shards, and possibly more. They are those of the agreed revision with
  // `revision_number`, which voids the announcements of its competitors.
  void set_shards(const ShardLayout& shards, uint64_t revision_number = 0);

  // `handler` gets a peer's answers for the batches that a run has replaced, and has them written.
  void set_stub_handler(std::function<void(const pb::StubCopy&)> handler) {
    handle_stub_ = std::move(handler);
  }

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
    std::optional<int64_t> local_write_end_us;
    bool is_premature = false;  // The object is not written.
  };

  struct DeferredUpload {
    int64_t attempt_us = 0;  // Of the writer's last message.
    uint32_t size = 0;
  };

  void add_sessions(std::list<SyncSession>& sessions, SyncMode mode, Epoch first, Epoch last);
  bool is_caught_up(Epoch first, Epoch last) const;
  void update_shared_state(int64_t now_us);
  void update_announced_shard_count(Epoch next_epoch);
  bool lacks_added_shard() const;
  void expire_epochs(Epoch open_epoch);
  void handle_losses();
  bool supersede_incarnation(uint64_t known_incarnation);
  void advance_all(int64_t now_us);
  void advance_handover();

  void handle_upload(int64_t now_us, NodeId source, const Message& message);
  void answer_upload(int64_t now_us, NodeId source, const ObjectId& id, const pb::Upload& upload,
                     const SharedBytes& content);
  void request_content(int64_t now_us, NodeId writer, const ObjectId& id, uint32_t size);
  void grant_credits(int64_t now_us);
  void refuse_malformed_uploads(const std::set<ObjectId>& ids);
  bool has_same_shards(const ObjectId& id, const pb::Upload& upload) const;
  bool is_deferred(int64_t now_us, const ObjectId& id);
  bool is_refused(const ObjectId& id);
  bool can_acknowledge(Epoch epoch) const;
  void request_deferred_uploads(int64_t now_us);
  void send_acknowledgements();
  pb::UploadReply make_upload_reply(const ObjectId& id, pb::UploadReply::Status status) const;
  void send_upload_reply(NodeId writer, const ObjectId& id, pb::UploadReply::Status status,
                         uint16_t expected_shard_count = 0);

  void handle_replication(int64_t now_us, NodeId source, const Message& message);
  void handle_sync_request(int64_t now_us, ReplicaIndex peer, const pb::Replication& header);
  void handle_sync_reply(int64_t now_us, ReplicaIndex peer, const pb::Replication& header);

  bool is_premature(const ObjectId& id) const;
  void advance_read(int64_t now_us, QuorumRead& read);
  bool is_conclusive(const QuorumRead& read, const SyncSession& session) const;
  void update_refill_start(int64_t now_us);
  bool is_waiting_for_disk(const QuorumRead& read) const;
  std::optional<QuorumResult> get_read_result(int64_t now_us, const QuorumRead& read) const;
  std::string describe_read_failure(const QuorumRead& read) const;
  void finish_reads(int64_t now_us);

  const Timing timing_;
  ShardLayout shards_;
  const uint16_t shard_;
  uint64_t revision_number_ = 0;
  uint64_t permanent_digest_ = 0;  // When announcements_ was read.
  std::vector<ShardAnnouncement> announcements_;
  uint16_t announced_shard_count_ = 0;  // For the next epoch; 0 unless shards_ has fewer shards.
  Transport& transport_;
  LocalStore& store_;
  ObjectWriter writer_;
  NewSenders new_senders_{timing_.epoch_us};
  UploadCredits credits_;
  PeerGroup peers_;
  PeerStates peer_states_;
  Maintenance maintenance_;
  CatchUp catch_up_;
  ReadErrorRepair read_error_repair_;
  HandoverWitness witness_;
  std::optional<HandoverSender> handover_;
  std::function<void()> handle_handover_end_;
  std::function<void(const pb::StubCopy&)> handle_stub_ = [](const pb::StubCopy&) {};

  bool has_peer_confirmation_ = false;      // A peer has known this process as the newest one.
  std::optional<int64_t> refill_start_us_;  // Since when a catch-up has been receiving objects.
  uint64_t handled_loss_count_ = 0;
  Epoch announced_vote_ = 0;  // When the anti-entropy sessions last restarted.
  std::list<SyncSession> anti_entropy_sessions_;
  std::list<QuorumRead> reads_;
  std::set<std::pair<ObjectId, NodeId>> unanswered_uploads_;
  std::map<std::pair<ObjectId, NodeId>, DeferredUpload> uploads_awaiting_peer_;

  mutable std::mutex health_mutex_;
  ReplicaHealth health_;
};

}  // namespace flowstitch::collector

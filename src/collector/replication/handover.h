// A replica that stops in order lets one peer, its witness, copy all of its objects. Its next
// process then needs only that peer to catch up, whatever happened to the disk in between.
#pragma once

#include "collector/replication/catch_up.h"

namespace flowstitch::collector {

// The side of the replica that stops. It must acknowledge nothing once this exists.
class HandoverSender {
 public:
  HandoverSender(const Timing& timing, const LocalStore& store, PeerGroup& peers);

  // `pending_epochs` are those in which the replica has not caught up.
  void send_requests(const EpochIntervals& pending_epochs);
  void handle_reply(ReplicaIndex peer, const pb::HandoverReply& reply);
  bool is_complete() const { return is_complete_; }
  bool has_timed_out() const;

 private:
  const int64_t reply_timeout_us_;
  const LocalStore& store_;
  PeerGroup& peers_;
  const int64_t start_us_;  // Both are on the store's clock.
  int64_t reply_us_;
  // The first peer to reply. With two witnesses, each could admit a different successor.
  std::optional<ReplicaIndex> witness_;
  bool is_complete_ = false;
};

// The side of the witness. It keeps its state in memory, because its own disk proves nothing.
class HandoverWitness {
 public:
  HandoverWitness(const Timing& timing, LocalStore& store, PeerGroup& peers)
      : timing_(timing), store_(store), peers_(peers) {}

  void handle_request(ReplicaIndex peer, uint64_t incarnation, const pb::HandoverRequest& request);
  void handle_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply);
  // Must follow each change of an incarnation.
  void advance_handovers(int64_t now_us);
  // Only the first process that follows a complete handover gets a proof.
  std::optional<pb::HandoverProof> find_proof(ReplicaIndex peer, uint64_t incarnation) const;

 private:
  struct Handover {
    SyncSession session;
    uint64_t own_incarnation = 0;
    uint64_t sender_incarnation = 0;
    int64_t start_us = 0;  // On the store's clock. The sender stopped later.
    EpochIntervals unproven_epochs;
    std::optional<uint64_t> successor_incarnation;
  };

  void admit_successor(int64_t now_us, uint64_t incarnation, Handover& handover) const;

  const Timing timing_;
  LocalStore& store_;
  PeerGroup& peers_;
  std::map<ReplicaIndex, Handover> handovers_;
};

}  // namespace flowstitch::collector

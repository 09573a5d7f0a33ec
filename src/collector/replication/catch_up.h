#pragma once

#include <list>

#include "collector/replication/epoch_intervals.h"
#include "collector/replication/sync_session.h"

namespace flowstitch::collector {

// For this long after its start, a process acknowledges nothing unless both peers or its witness
// know of it. A witness can therefore rule out a hidden process within a shorter outage.
inline int64_t get_startup_hold_us(const Timing& timing) { return timing.epoch_us; }

// Tracks the epochs in which this replica may lack an object that it has acknowledged. A disk may
// be outdated at any start, so that is every epoch that began before the start, until it has been
// copied from both peers or from the witness of a handover. Unreadable data keeps an epoch pending,
// on this replica or on a peer that it copies from.
class CatchUp {
 public:
  CatchUp(const Timing& timing, LocalStore& store, PeerGroup& peers);

  // Forgets all progress.
  void restart_sessions();
  // The same, and the epochs that have begun until now count as a former process's.
  void repeat_start();
  void add_lost_epochs(const EpochIntervals& epochs);
  // Ignores a handover that is outdated, repeated or no longer needed.
  void accept_handover(ReplicaIndex witness, uint64_t witness_incarnation,
                       EpochIntervals unproven_epochs);
  // Determines which epochs began before this process. `now_us` is the latest credible time.
  void set_time(int64_t now_us);

  void advance_sessions(int64_t now_us);
  void handle_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply);

  // False once the peers and writers have had time to state the incarnations of former processes.
  bool is_starting() const;

  // With `peer`, only the epochs that wait for that replica.
  EpochIntervals list_pending_epochs(std::optional<ReplicaIndex> peer = {}) const;
  bool has_pending_epoch(Epoch first, Epoch last, std::optional<ReplicaIndex> peer = {}) const;
  // True if an epoch in [first, last] waits until `peer` can read it.
  bool is_awaiting_readable_epoch(Epoch first, Epoch last, ReplicaIndex peer) const;

 private:
  void add_sessions(std::list<SyncSession>& sessions, Epoch first, Epoch last);
  void check_witness();
  void await_readable_epochs(std::list<SyncSession>& sessions, ReplicaIndex peer,
                             EpochIntervals epochs);

  const Timing timing_;
  LocalStore& store_;
  PeerGroup& peers_;
  int64_t start_us_;               // On the store's clock.
  EpochIntervals initial_epochs_;  // Those that the disk held at the start.
  Epoch first_own_epoch_ = kLastEpoch + 1;
  std::list<SyncSession> startup_sessions_;
  std::list<SyncSession> loss_sessions_;
  std::optional<ReplicaIndex> witness_;
  uint64_t witness_incarnation_ = 0;
  Epoch first_witness_epoch_ =
      kFirstTimedEpoch;  // The witness has deleted the earlier timed epochs.
  EpochIntervals unproven_epochs_;
};

}  // namespace flowstitch::collector

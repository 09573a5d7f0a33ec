#pragma once

#include "collector/replication/peer_group.h"
#include "collector/replication/retention_policy.h"

namespace flowstitch::collector {

// What the other two replicas last said about themselves. Ages are measured on the store's clock,
// so a step of this replica's wall clock does not affect them.
class PeerStates {
 public:
  PeerStates(const Timing& timing, const LocalStore& store) : timing_(timing), store_(store) {}

  void add_message(ReplicaIndex peer, const pb::Replication& message);

  bool has_contact_within(ReplicaIndex peer, int64_t interval_us) const;
  uint32_t count_reachable_peers() const;
  // The first epoch that any reachable peer retains, or kFirstTimedEpoch if none is reachable.
  Epoch find_first_shared_epoch() const;
  // The latest reading among `now_us` and the clocks of the reachable peers.
  int64_t get_latest_time_us(int64_t now_us) const;
  // This replica's clock, unless those of all reachable peers are ahead of it.
  ShardClock get_shard_clock(int64_t now_us) const;
  // The first epoch that no two replicas regard as expired.
  Epoch compute_first_shard_epoch(Epoch own_first_unexpired_epoch) const;
  // The same without the votes of unreachable peers, which may have withdrawn them.
  Epoch compute_expiry_boundary(Epoch own_first_unexpired_epoch) const;
  // See ReplicaState. Only reachable peers count.
  bool has_peer_withdrawing_expiry() const;
  // The greatest that a peer has stated. See ReplicaState.
  Epoch get_last_repeated_epoch() const;
  uint32_t get_max_shard_count() const;
  // True if a peer has stated its shard count at `time_us` or later, by its own clock.
  bool has_state_since(int64_t time_us) const;

 private:
  struct Peer {
    std::pair<uint64_t, uint64_t> position;  // The incarnation and sequence of `state`.
    pb::ReplicaState state;
    int64_t state_us = 0;                           // When `state` arrived.
    Epoch first_retained_epoch = kFirstTimedEpoch;  // By its last SyncRequest.
  };

  // For each reachable peer, the least time that an accurate clock could show if the peer's clock
  // is accurate too. A delayed message only lowers it.
  std::vector<int64_t> list_peer_times_us() const;
  Epoch count_votes(Epoch own_vote, int64_t max_age_us) const;

  const Timing timing_;
  const LocalStore& store_;
  std::map<ReplicaIndex, Peer> peers_;
};

}  // namespace flowstitch::collector

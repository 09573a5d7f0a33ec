#pragma once

#include "collector/replication/peer_group.h"

namespace flowstitch::collector {

// What the other two replicas last said about themselves. Ages are measured on the store's clock.
class PeerStates {
 public:
  PeerStates(const Timing& timing, const LocalStore& store) : timing_(timing), store_(store) {}

  void add_message(ReplicaIndex peer, const pb::Replication& message);

  bool has_contact_within(ReplicaIndex peer, int64_t interval_us) const;
  uint32_t count_reachable_peers() const;
  // The latest reading among `now_us` and the clocks of the reachable peers.
  int64_t get_latest_time_us(int64_t now_us) const;
  // The second highest among `own_vote` and the votes of the reachable peers.
  Epoch count_expiry_votes(Epoch own_vote) const;
  // The same for the partitions of long-term totals.
  Epoch count_expiry_votes(Epoch own_vote, Resolution resolution) const;
  uint32_t get_max_shard_count() const;
  // True if a peer has stated its shard count at `time_us` or later, by its own clock.
  bool has_state_since(int64_t time_us) const;

 private:
  struct Peer {
    std::pair<uint64_t, uint64_t> position;  // The incarnation and sequence of `state`.
    pb::ReplicaState state;
    int64_t state_us = 0;  // When `state` arrived.
  };

  Epoch count_votes(Epoch own_vote,
                    const std::function<Epoch(const pb::ReplicaState&)>& get_vote) const;

  const Timing timing_;
  const LocalStore& store_;
  std::map<ReplicaIndex, Peer> peers_;
};

}  // namespace flowstitch::collector

#include "collector/replication/peer_states.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// Replicas compare their epochs four times per epoch.
int64_t get_contact_timeout_us(const Timing& timing) { return timing.epoch_us / 2; }

}  // namespace

void PeerStates::add_message(ReplicaIndex peer, const pb::Replication& message) {
  Peer& known = peers_[peer];
  const std::pair position(message.incarnation(), message.state().sequence());
  if (position < known.position) return;
  known.position = position;
  known.state_us = store_.get_elapsed_us();
  known.state = message.state();
}

bool PeerStates::has_contact_within(ReplicaIndex peer, int64_t interval_us) const {
  return peers_.contains(peer) && store_.get_elapsed_us() - peers_.at(peer).state_us <= interval_us;
}

uint32_t PeerStates::count_reachable_peers() const {
  return std::ranges::count_if(peers_, [&](const auto& entry) {
    return has_contact_within(entry.first, get_contact_timeout_us(timing_));
  });
}

// A peer's reading counts as the least time that an accurate clock could show if the peer's clock
// is accurate too. A delayed message only lowers it.
int64_t PeerStates::get_latest_time_us(int64_t now_us) const {
  for (const auto& [index, peer] : peers_) {
    const int64_t age_us = store_.get_elapsed_us() - peer.state_us;
    if (age_us > get_contact_timeout_us(timing_)) continue;
    now_us = std::max(now_us, peer.state.time_us() + age_us - 2 * timing_.clock_error_us);
  }
  return now_us;
}

Epoch PeerStates::count_expiry_votes(Epoch own_vote) const {
  return count_votes(own_vote, &pb::ReplicaState::first_unexpired_epoch);
}

Epoch PeerStates::count_expiry_votes(Epoch own_vote, Resolution resolution) const {
  return count_votes(own_vote, [resolution](const pb::ReplicaState& state) {
    const auto& votes = state.first_unexpired_partitions();
    return resolution < votes.size() ? votes[resolution] : 0;
  });
}

Epoch PeerStates::count_votes(Epoch own_vote,
                              const std::function<Epoch(const pb::ReplicaState&)>& get_vote) const {
  std::array<Epoch, kReplicaCount> votes{own_vote};
  size_t vote_count = 1;
  for (const auto& [index, peer] : peers_) {
    if (has_contact_within(index, get_contact_timeout_us(timing_))) {
      votes.at(vote_count++) = get_vote(peer.state);
    }
  }
  std::ranges::sort(votes, std::greater());
  return votes[kQuorumSize - 1];
}

bool PeerStates::has_state_since(int64_t time_us) const {
  return std::ranges::any_of(
      peers_, [&](const auto& entry) { return entry.second.state.time_us() >= time_us; });
}

uint32_t PeerStates::get_max_shard_count() const {
  uint32_t shard_count = 0;
  for (const auto& [index, peer] : peers_)
    shard_count = std::max(shard_count, peer.state.shard_count());
  return shard_count;
}

}  // namespace flowstitch::collector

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
  if (message.has_sync_request())
    known.first_retained_epoch = message.sync_request().first_retained_epoch();
}

bool PeerStates::has_contact_within(ReplicaIndex peer, int64_t interval_us) const {
  return peers_.contains(peer) && store_.get_elapsed_us() - peers_.at(peer).state_us <= interval_us;
}

uint32_t PeerStates::count_reachable_peers() const {
  return std::ranges::count_if(peers_, [&](const auto& entry) {
    return has_contact_within(entry.first, get_contact_timeout_us(timing_));
  });
}

Epoch PeerStates::find_first_shared_epoch() const {
  Epoch first = UINT64_MAX;
  for (const auto& [index, peer] : peers_) {
    if (has_contact_within(index, get_contact_timeout_us(timing_))) {
      first = std::min(first, peer.first_retained_epoch);
    }
  }
  return first == UINT64_MAX ? kFirstTimedEpoch : first;
}

std::vector<int64_t> PeerStates::list_peer_times_us() const {
  std::vector<int64_t> times_us;
  for (const auto& [index, peer] : peers_) {
    const int64_t age_us = store_.get_elapsed_us() - peer.state_us;
    if (peer.state.time_us() == 0 || age_us > get_contact_timeout_us(timing_)) continue;
    times_us.push_back(peer.state.time_us() + age_us - 2 * timing_.clock_error_us);
  }
  return times_us;
}

int64_t PeerStates::get_latest_time_us(int64_t now_us) const {
  for (const int64_t time_us : list_peer_times_us()) now_us = std::max(now_us, time_us);
  return now_us;
}

ShardClock PeerStates::get_shard_clock(int64_t now_us) const {
  const std::vector<int64_t> times_us = list_peer_times_us();
  if (times_us.empty()) return {timing_.get_epoch(now_us), false};
  const auto [min_us, max_us] = std::ranges::minmax(times_us);
  const int64_t majority_us =
      times_us.size() == 1 ? std::min(now_us, min_us) : std::clamp(now_us, min_us, max_us);
  return {timing_.get_epoch(std::max(now_us, min_us)), true, timing_.get_epoch(majority_us)};
}

Epoch PeerStates::compute_first_shard_epoch(Epoch own_first_unexpired_epoch) const {
  return count_votes(own_first_unexpired_epoch, INT64_MAX);
}

Epoch PeerStates::compute_expiry_boundary(Epoch own_first_unexpired_epoch) const {
  return count_votes(own_first_unexpired_epoch, get_contact_timeout_us(timing_));
}

Epoch PeerStates::count_votes(Epoch own_vote, int64_t max_age_us) const {
  std::array<Epoch, kReplicaCount> votes{own_vote};
  size_t vote_count = 1;
  for (const auto& [index, peer] : peers_) {
    if (has_contact_within(index, max_age_us)) {
      votes.at(vote_count++) = peer.state.first_unexpired_epoch();
    }
  }
  std::ranges::sort(votes, std::greater());
  return std::max(votes[kQuorumSize - 1], kFirstTimedEpoch);
}

bool PeerStates::has_peer_withdrawing_expiry() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.second.state.is_withdrawing_expiry() &&
           has_contact_within(entry.first, get_contact_timeout_us(timing_));
  });
}

Epoch PeerStates::get_last_repeated_epoch() const {
  Epoch epoch = 0;
  for (const auto& [index, peer] : peers_) {
    epoch = std::max<Epoch>(epoch, peer.state.last_repeated_epoch());
  }
  return epoch;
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

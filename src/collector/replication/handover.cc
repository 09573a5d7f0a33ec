#include "collector/replication/handover.h"

#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kHandoverTimeoutUs = 10 * kSecondUs;

pb::HandoverProof encode_proof(const EpochIntervals& unproven_epochs, Epoch first_copied_epoch) {
  pb::HandoverProof proof;
  *proof.mutable_unproven_epochs() = encode_epoch_intervals(
      unite_ranges(unproven_epochs, {{kFirstTimedEpoch, first_copied_epoch}}));
  return proof;
}

}  // namespace

HandoverSender::HandoverSender(const Timing& timing, const LocalStore& store, PeerGroup& peers)
    : reply_timeout_us_(3 * get_retry_interval_us(timing)),
      store_(store),
      peers_(peers),
      start_us_(store.get_elapsed_us()),
      reply_us_(start_us_) {}

void HandoverSender::send_requests(const EpochIntervals& pending_epochs) {
  pb::Replication message;
  pb::HandoverRequest& request = *message.mutable_handover_request();
  if (witness_) {
    // The witness cannot copy what has expired.
    *request.mutable_proof() = encode_proof(pending_epochs, store_.get_first_shard_epoch());
  }
  for (const ReplicaIndex peer : peers_.get_peers()) {
    if (!witness_ || peer == witness_) peers_.send_message(peer, message);
  }
}

void HandoverSender::handle_reply(ReplicaIndex peer, const pb::HandoverReply& reply) {
  if (reply.requester_incarnation() != peers_.get_own_incarnation()) return;
  if (!witness_) witness_ = peer;
  if (peer != witness_) return;
  reply_us_ = store_.get_elapsed_us();
  if (reply.is_complete() && !std::exchange(is_complete_, true)) {
    log_info("handed over to collector {}", peers_.get_collector_index(peer));
  }
}

bool HandoverSender::has_timed_out() const {
  return store_.get_elapsed_us() >=
         std::min(reply_us_ + reply_timeout_us_, start_us_ + kHandoverTimeoutUs);
}

void HandoverWitness::handle_request(ReplicaIndex peer, uint64_t incarnation,
                                     const pb::HandoverRequest& request) {
  if (incarnation != peers_.get_incarnations()[peer]) return;
  pb::Replication message;
  pb::HandoverReply& reply = *message.mutable_handover_reply();
  reply.set_requester_incarnation(incarnation);
  if (request.has_proof()) {
    if (!handovers_.contains(peer) || handovers_.at(peer).sender_incarnation != incarnation) {
      handovers_.erase(peer);
      const SyncSession session({SyncMode::kCatchUp, peer, 0, kLastEpoch}, timing_, store_, peers_);
      handovers_.emplace(peer, Handover{session, peers_.get_own_incarnation(), incarnation,
                                        store_.get_elapsed_us(),
                                        decode_epoch_intervals(request.proof().unproven_epochs())});
    }
    reply.set_is_complete(handovers_.at(peer).session.is_finished());
  }
  peers_.send_message(peer, std::move(message));
}

void HandoverWitness::handle_reply(int64_t now_us, uint64_t peer_incarnation,
                                   const pb::SyncReply& reply) {
  for (auto& [peer, handover] : handovers_) {
    handover.session.handle_reply(now_us, peer_incarnation, reply);
  }
}

void HandoverWitness::advance_handovers(int64_t now_us) {
  for (auto entry = handovers_.begin(); entry != handovers_.end();) {
    Handover& handover = entry->second;
    const uint64_t incarnation = peers_.get_incarnations()[entry->first];
    const bool has_sender_ended = incarnation != handover.sender_incarnation;
    if (handover.own_incarnation != peers_.get_own_incarnation() ||
        (has_sender_ended && !handover.session.is_finished())) {
      entry = handovers_.erase(entry);
      continue;
    }
    if (!has_sender_ended) {
      handover.session.advance_sync(now_us);
    } else if (!handover.successor_incarnation) {
      admit_successor(now_us, incarnation, handover);
    }
    ++entry;
  }
}

// During a long outage, a process that never reached the witness may have saved new epochs together
// with the third replica.
void HandoverWitness::admit_successor(int64_t now_us, uint64_t incarnation,
                                      Handover& handover) const {
  handover.successor_incarnation = incarnation;
  const int64_t outage_us = store_.get_elapsed_us() - handover.start_us + timing_.get_guard_us();
  if (outage_us < get_startup_hold_us(timing_)) return;
  const Epoch stop_epoch = timing_.get_epoch(std::max<int64_t>(now_us - outage_us, 0));
  handover.unproven_epochs =
      unite_ranges(handover.unproven_epochs, {{stop_epoch + 1, kLastEpoch + 1}});
}

std::optional<pb::HandoverProof> HandoverWitness::find_proof(ReplicaIndex peer,
                                                             uint64_t incarnation) const {
  const auto entry = handovers_.find(peer);
  if (entry == handovers_.end() || entry->second.successor_incarnation != incarnation ||
      entry->second.own_incarnation != peers_.get_own_incarnation()) {
    return std::nullopt;
  }
  const Handover& handover = entry->second;
  return encode_proof(handover.unproven_epochs, handover.session.get_first_shared_epoch());
}

}  // namespace flowstitch::collector

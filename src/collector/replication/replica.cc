// The exchange between replicas. replica_uploads.cc has the writers' side, and replica_reads.cc the
// readers'.
#include "collector/replication/replica.h"

#include <algorithm>

#include "collector/replication/digest_comparison.h"
#include "common/base/log.h"

namespace flowstitch::collector {

Replica::Replica(const ReplicaOptions& options, const ReplicaEnvironment& environment,
                 int64_t now_us)
    : timing_(options.timing),
      shard_(options.collector_index / kReplicaCount),
      transport_(environment.transport),
      store_(environment.store),
      writer_(store_, environment.write_executor, get_retry_interval_us(timing_),
              [this](int64_t end_us, const std::set<ObjectId>& malformed_ids) {
                refuse_malformed_uploads(malformed_ids);
                advance_all(end_us);
              }),
      credits_(2 * get_retry_interval_us(timing_)),
      peers_(options.collector_index, timing_, transport_, store_, writer_, credits_,
             environment.copy_executor),
      peer_states_(timing_, store_),
      maintenance_(options.maintenance, timing_, store_, environment.write_executor,
                   environment.scrub_executor),
      catch_up_(timing_, store_, peers_),
      read_error_repair_(timing_, store_, peers_),
      witness_(timing_, store_, peers_) {
  set_shards(options.shards, options.revision_number);
  peers_.raise_own_incarnation(std::max<int64_t>(now_us, 1));
  add_sessions(anti_entropy_sessions_, SyncMode::kAntiEntropy, 0, kLastEpoch);
}

void Replica::set_shards(const ShardLayout& shards, uint64_t revision_number) {
  shards_ = shards;
  revision_number_ = revision_number;
  store_.set_first_stored_epoch(std::max(shards_.first_epochs.at(shard_), kFirstTimedEpoch + 1) -
                                1);
}

void Replica::start_handover(std::function<void()> handle_end) {
  handover_.emplace(timing_, store_, peers_);
  handle_handover_end_ = std::move(handle_end);
}

ReplicaHealth Replica::get_health() const {
  const std::scoped_lock lock(health_mutex_);
  return health_;
}

void Replica::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel == Channel::kUpload) handle_upload(now_us, source, message);
  if (message.channel == Channel::kReplication) handle_replication(now_us, source, message);
}

void Replica::handle_tick(int64_t now_us) {
  const Epoch vote = maintenance_.get_retention().get_vote();
  const bool is_new_vote = std::exchange(announced_vote_, vote) != vote;
  for (SyncSession& session : anti_entropy_sessions_) {
    const int64_t idle_us = now_us - session.get_progress_us();
    // Uploads for a new epoch wait for a peer's message.
    const bool is_new_epoch =
        !peer_states_.has_state_since(timing_.get_start_us(timing_.get_epoch(now_us)));
    const int64_t interval_us =
        is_new_epoch ? get_retry_interval_us(timing_) : timing_.epoch_us / 4;
    if (session.is_finished() && (is_new_vote || idle_us >= interval_us)) session.restart();
  }
  credits_.expire_credits(now_us);
  update_refill_start(now_us);
  advance_all(now_us);
  advance_handover();
  maintenance_.handle_tick(now_us);
  const std::scoped_lock lock(health_mutex_);
  health_ = {
      .reachable_peer_count = peer_states_.count_reachable_peers(),
      .is_caught_up = !handover_ && !catch_up_.has_pending_epoch(0, kLastEpoch) &&
                      store_.get_runs().list_damaged_pages().empty(),
      .used_bytes = store_.get_used_bytes(),
      .max_bytes = maintenance_.get_retention().get_max_bytes(),
      .write_error = writer_.get_error(),
      .hides_present = hides_present(store_.get_first_retained_epoch(), timing_.get_epoch(now_us)),
      .read_error = store_.find_read_error(0, kLastEpoch),
      .are_peers_upgraded = std::ranges::all_of(peers_.get_peers(), [&](ReplicaIndex peer) {
        const NodeId node{Role::kCollector, peers_.get_collector_index(peer)};
        return transport_.get_peer_release(node) >= Release::kVersion7;
      })};
}

void Replica::collect_metrics(Metrics& metrics) const {
  const auto add_metric = [&](const char* name, const char* help, auto value) {
    metrics.push_back({name, help, static_cast<double>(value)});
  };
  add_metric("replica_caught_up", "1 if this replica serves every epoch",
             get_health().is_caught_up);
  add_metric("replica_write_failed", "1 if the last write failed", !writer_.get_error().empty());
  add_metric("replica_used_bytes", "Size of the stored epochs", store_.get_used_bytes());
  add_metric("replica_limit_bytes", "Size above which it votes to delete the oldest epochs",
             maintenance_.get_retention().get_max_bytes());
  add_metric("replica_early_deletions_total", "Epochs deleted before their retention age",
             maintenance_.get_retention().get_early_deletion_count());
  add_metric("replica_written_bytes_total", "Bytes made durable", writer_.get_written_bytes());
  add_metric("replica_offered_bytes", "Size of the batches that wait on routers for a credit",
             credits_.get_waiting_bytes());
  add_metric("replica_copied_objects_total", "Objects received from other replicas",
             peers_.get_copy_count());
  add_metric("replica_scrubbed_bytes_total", "Bytes verified by scrubbing",
             maintenance_.get_scrubbed_bytes());
  add_metric("replica_corruptions_total", "Times that stored objects were corrupt or missing",
             store_.get_loss_count());
}

void Replica::add_sessions(std::list<SyncSession>& sessions, SyncMode mode, Epoch first,
                           Epoch last) {
  for (const ReplicaIndex peer : peers_.get_peers()) {
    sessions.emplace_back(SyncScope{mode, peer, first, last}, timing_, store_, peers_);
  }
}

bool Replica::is_caught_up(Epoch first, Epoch last) const {
  // Other threads change the store, so it may have losses that handle_losses has not seen yet.
  return !handover_ && store_.get_loss_count() == handled_loss_count_ &&
         !catch_up_.has_pending_epoch(first, last);
}

// Two votes expire epochs, and so does an object which states that they have.
void Replica::expire_epochs(Epoch open_epoch) {
  for (const Epoch end : {peer_states_.count_expiry_votes(maintenance_.get_retention().get_vote()),
                          store_.get_saved_expiry()}) {
    if (!hides_present(end, open_epoch)) store_.expire_epochs_before(end);
  }
}

void Replica::update_shared_state(int64_t now_us) {
  expire_epochs(timing_.get_epoch(now_us));
  pb::ReplicaState state;
  state.set_time_us(now_us);
  state.set_first_unexpired_epoch(maintenance_.get_retention().get_vote());
  for (const Resolution resolution : kResolutions) {
    const Epoch vote = maintenance_.get_retention().get_vote(resolution);
    store_.expire_partitions_before(resolution, peer_states_.count_expiry_votes(vote, resolution));
    state.add_first_unexpired_partitions(vote);
  }
  const Epoch next_epoch = timing_.get_epoch(now_us) + 1;
  update_announced_shard_count(next_epoch);
  state.set_shard_count(std::max(shards_.get_shard_count(next_epoch), announced_shard_count_));
  peers_.set_own_state(std::move(state));
  catch_up_.set_time(peer_states_.get_latest_time_us(now_us));
}

void Replica::update_announced_shard_count(Epoch next_epoch) {
  const uint64_t digest = store_.sum_digests(kPermanentEpoch, kPermanentEpoch);
  if (std::exchange(permanent_digest_, digest) != digest) {
    announcements_.clear();
    for (const ObjectId& id : store_.list_ids(kPermanentEpoch, kShardAnnouncementKind)) {
      announcements_.push_back(decode_shard_announcement(id));
    }
  }
  announced_shard_count_ = 0;
  for (const auto& [shard_count, first_epoch, revision_number] : announcements_) {
    if (revision_number != 0 && revision_number <= revision_number_) continue;
    if (shard_count <= shards_.get_shard_count() || first_epoch > next_epoch) continue;
    announced_shard_count_ = std::max(announced_shard_count_, shard_count);
  }
}

bool Replica::lacks_added_shard() const {
  return std::max<uint32_t>(peer_states_.get_max_shard_count(), announced_shard_count_) >
         shards_.get_shard_count();
}

// Losing an object is a partial wipe: earlier acknowledgements no longer count, and the epoch needs
// another catch-up.
void Replica::handle_losses() {
  const uint64_t loss_count = store_.get_loss_count();
  if (std::exchange(handled_loss_count_, loss_count) == loss_count) return;
  peers_.raise_own_incarnation(peers_.get_own_incarnation() + 1);
  EpochIntervals lost_epochs;
  for (const Epoch epoch : store_.take_epochs_with_loss())
    lost_epochs.push_back({epoch, epoch + 1});
  catch_up_.add_lost_epochs(normalize_ranges(std::move(lost_epochs)));
  for (QuorumRead& read : reads_) read.sessions.clear();
}

// An incarnation begins as the start time. If a former process had a later time, other nodes
// know a greater one, and ignore this process until it exceeds that. Returns true if it had to.
bool Replica::supersede_incarnation(uint64_t known_incarnation) {
  if (known_incarnation <= peers_.get_own_incarnation()) return false;
  if (known_incarnation > INT64_MAX) {
    throw InputError("incarnation {} exceeds {}", known_incarnation, INT64_MAX);
  }
  peers_.raise_own_incarnation(known_incarnation + 1);
  if (has_peer_confirmation_ && !catch_up_.is_starting()) {
    // The incarnation may be a successor's, which can have acknowledged objects of any epoch.
    log_warning("another process has run as this collector; comparing all epochs with both peers");
    catch_up_.add_lost_epochs({{0, kLastEpoch + 1}});
  } else {
    // This process may have been replaced before it reached a peer, so it counts as starting now.
    catch_up_.repeat_start();
  }
  return true;
}

void Replica::advance_all(int64_t now_us) {
  update_shared_state(now_us);
  handle_losses();
  catch_up_.advance_sessions(now_us);
  read_error_repair_.advance_sessions(now_us);
  witness_.advance_handovers(now_us);
  for (SyncSession& session : anti_entropy_sessions_) session.advance_sync(now_us);
  for (QuorumRead& read : reads_) advance_read(now_us, read);
  peers_.send_fetch_requests(now_us);
  peers_.send_requested_copies();
  request_deferred_uploads(now_us);
  grant_credits(now_us);
  send_acknowledgements();
  finish_reads(now_us);
}

void Replica::advance_handover() {
  if (!handover_ || !handle_handover_end_) return;
  if (!handover_->is_complete()) {
    if (!handover_->has_timed_out()) {
      return handover_->send_requests(catch_up_.list_pending_epochs());
    }
    log_warning("no replica completed the handover, so the next start needs both other replicas");
  }
  std::exchange(handle_handover_end_, {})();
}

void Replica::handle_replication(int64_t now_us, NodeId source, const Message& message) {
  const ReplicaIndex peer = peers_.get_peer(source);
  const auto header = parse_proto<pb::Replication>(message.header.view());
  peers_.register_incarnation(peer, header.incarnation());
  peer_states_.add_message(peer, header);
  update_shared_state(now_us);
  handle_losses();
  witness_.advance_handovers(now_us);
  if (header.has_sync_request()) {
    handle_sync_request(now_us, peer, header);
  } else if (header.has_sync_reply()) {
    handle_sync_reply(now_us, peer, header);
  } else if (header.has_copy()) {
    peers_.handle_copy(now_us, peer, header.copy(), message.payload);
  } else if (header.has_stub()) {
    peers_.handle_stub(now_us, peer, header.stub());
    handle_stub_(header.stub());
  } else if (header.has_part()) {
    peers_.handle_part(now_us, peer, header.part(), message.payload);
  } else if (header.has_requested_ids()) {
    peers_.handle_fetch_request(peer, header);
  } else if (header.has_handover_request() && !handover_ && writer_.get_error().empty()) {
    witness_.handle_request(peer, header.incarnation(), header.handover_request());
  } else if (header.has_handover_reply() && handover_) {
    handover_->handle_reply(peer, header.handover_reply());
  }
}

void Replica::handle_sync_request(int64_t now_us, ReplicaIndex peer,
                                  const pb::Replication& header) {
  const pb::SyncRequest& request = header.sync_request();
  pb::Replication response;
  pb::SyncReply& reply = *response.mutable_sync_reply();
  // Other threads make epochs readable or unreadable during the comparison.
  const uint64_t loss_count = store_.get_loss_count();
  const auto list_unlisted_epochs = [&] {
    return request.includes_unreadable_objects() && store_.get_loss_count() == loss_count
               ? store_.list_unscanned_epochs()
               : store_.list_unreadable_epochs();
  };
  EpochIntervals unreadable_epochs = list_unlisted_epochs();
  reply = answer_sync_request(now_us, peer, request, store_, peers_);
  unreadable_epochs = unite_ranges(unreadable_epochs, list_unlisted_epochs());
  handle_losses();  // A reply that omits a lost object must come from a new incarnation.
  reply.set_requester_incarnation(header.incarnation());
  reply.set_known_requester_incarnation(peers_.get_incarnations()[peer]);
  const Epoch first = request.older_ranges().empty()
                          ? request.first_epoch()
                          : request.older_ranges().rbegin()->first_epoch();
  unreadable_epochs =
      subtract_ranges(intersect_ranges(unreadable_epochs, {{first, request.last_epoch() + 1}}),
                      {{kFirstTimedEpoch, reply.first_retained_epoch()}});
  *reply.mutable_unreadable_epochs() = encode_epoch_intervals(unreadable_epochs);
  reply.set_is_caught_up(unreadable_epochs.empty() && is_caught_up(first, request.last_epoch()));
  if (auto proof = witness_.find_proof(peer, header.incarnation())) {
    *reply.mutable_handover() = std::move(*proof);
  }
  peers_.send_message(peer, std::move(response));
}

void Replica::handle_sync_reply(int64_t now_us, ReplicaIndex peer, const pb::Replication& header) {
  const pb::SyncReply& reply = header.sync_reply();
  if (reply.requester_incarnation() != peers_.get_own_incarnation()) return;
  if (supersede_incarnation(reply.known_requester_incarnation())) {
    return catch_up_.restart_sessions();
  }
  has_peer_confirmation_ = true;
  if (reply.has_handover() && !handover_) {
    catch_up_.accept_handover(peer, header.incarnation(),
                              decode_epoch_intervals(reply.handover().unproven_epochs()));
  }
  catch_up_.handle_reply(now_us, header.incarnation(), reply);
  read_error_repair_.handle_reply(now_us, header.incarnation(), reply);
  witness_.handle_reply(now_us, header.incarnation(), reply);
  for (SyncSession& session : anti_entropy_sessions_) {
    session.handle_reply(now_us, header.incarnation(), reply);
  }
  for (QuorumRead& read : reads_) {
    for (SyncSession& session : read.sessions) {
      session.handle_reply(now_us, header.incarnation(), reply);
    }
  }
  peers_.send_fetch_requests(now_us);
  finish_reads(now_us);
}

}  // namespace flowstitch::collector

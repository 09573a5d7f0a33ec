// Catch-up, anti-entropy and quorum reads. replica_uploads.cc has the writers' side.
#include "collector/replication/replica.h"

#include <algorithm>
#include <ranges>

#include "common/base/elapsed.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kLastEpoch = UINT64_MAX - 1;
// A quorum read fails after this many retry intervals without progress.
constexpr int kReadRetryCount = 8;

}  // namespace

std::vector<EpochSnapshotPointer> make_snapshots(LocalStore& store, const QuorumResult& result) {
  if (!result.error.empty()) throw UnavailableError("{}", result.error);
  std::vector<EpochSnapshotPointer> snapshots;
  for (const EpochSelection& selection : result.selections) {
    if (is_expired(selection.epoch, store.get_first_served_epoch() - 1)) continue;
    EpochSnapshotPointer snapshot = store.make_snapshot(selection);
    if (!snapshot->objects.empty()) snapshots.push_back(std::move(snapshot));
  }
  if (store.get_loss_count() != result.loss_count) {
    throw UnavailableError("this replica is restoring a corrupt object");
  }
  return snapshots;
}

Replica::Replica(const ReplicaOptions& options, const ReplicaEnvironment& environment,
                 int64_t now_us)
    : timing_(options.timing),
      transport_(environment.transport),
      store_(environment.store),
      writer_(store_, environment.write_executor, get_retry_interval_us(timing_),
              [this](int64_t end_us) { advance_all(end_us); }),
      peers_(options.collector_index, timing_, transport_, store_, writer_),
      maintenance_(options.maintenance, timing_, store_, environment.write_executor,
                   environment.scrub_executor) {
  peers_.set_own_incarnation(now_us);
  // No earlier process has acknowledged an object of a later epoch, apart from fences.
  const Epoch last_epoch = timing_.get_epoch(now_us + 2 * timing_.get_guard_us());
  add_sessions(catch_up_sessions_, SyncMode::kCatchUp, kFirstTimedEpoch, last_epoch);
  add_sessions(catch_up_sessions_, SyncMode::kCatchUp, 0, kFirstTimedEpoch - 1);
  add_sessions(anti_entropy_sessions_, SyncMode::kAntiEntropy, 0, kLastEpoch);
}

void Replica::read_quorum(int64_t now_us, Epoch first, Epoch last, QuorumHandler handle_result) {
  reads_.push_back({first, std::min(last, kLastEpoch), std::move(handle_result), now_us});
  advance_read(now_us, reads_.back());
}

void Replica::write_quorum(int64_t now_us, const StoredObject& object,
                           QuorumHandler handle_result) {
  writer_.add_object(now_us, object.id, object.content, compute_checksum(object.content.view()));
  reads_.push_back({object.id.epoch, object.id.epoch, std::move(handle_result), now_us, object.id});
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
  for (SyncSession& session : anti_entropy_sessions_) {
    const int64_t idle_us = std::abs(now_us - session.get_progress_us());
    if (session.is_finished() && idle_us >= timing_.epoch_us / 4) session.restart();
  }
  advance_all(now_us);
  maintenance_.handle_tick(now_us);
  const std::scoped_lock lock(health_mutex_);
  health_ = {catch_up_sessions_.empty(), writer_.get_error(), store_.get_used_bytes(),
             last_contact_us_};
}

void Replica::collect_metrics(Metrics& metrics) const {
  const auto add_metric = [&](const char* name, const char* help, auto value) {
    metrics.push_back({name, help, static_cast<double>(value)});
  };
  add_metric("replica_caught_up", "1 if this replica serves every epoch",
             catch_up_sessions_.empty());
  add_metric("replica_write_failed", "1 if the last write failed", !writer_.get_error().empty());
  add_metric("replica_used_bytes", "Size of the stored epochs", store_.get_used_bytes());
  add_metric("replica_limit_bytes", "Size above which the oldest epochs are deleted",
             maintenance_.get_retention_bytes());
  add_metric("replica_early_deletions_total", "Epochs deleted before their retention age",
             store_.get_early_deletion_count());
  add_metric("replica_written_bytes_total", "Bytes made durable", writer_.get_written_bytes());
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
  return store_.get_loss_count() == handled_loss_count_ &&
         std::ranges::none_of(catch_up_sessions_, [&](const SyncSession& session) {
           return session.has_pending_epoch(first, last);
         });
}

// Losing an object is a partial wipe: earlier acknowledgements no longer count, and the epoch needs
// another catch-up.
void Replica::handle_losses() {
  const uint64_t loss_count = store_.get_loss_count();
  if (std::exchange(handled_loss_count_, loss_count) == loss_count) return;
  peers_.set_own_incarnation(peers_.get_own_incarnation() + 1);
  for (const Epoch epoch : store_.take_epochs_with_loss()) {
    add_sessions(catch_up_sessions_, SyncMode::kCatchUp, epoch, epoch);
  }
  for (QuorumRead& read : reads_) read.sessions.clear();
}

void Replica::advance_all(int64_t now_us) {
  handle_losses();
  for (SyncSession& session : catch_up_sessions_) session.advance_sync(now_us);
  if (catch_up_sessions_.remove_if(std::mem_fn(&SyncSession::is_finished)) > 0 &&
      catch_up_sessions_.empty()) {
    log_info("caught up with both replicas");
  }
  for (SyncSession& session : anti_entropy_sessions_) session.advance_sync(now_us);
  for (QuorumRead& read : reads_) advance_read(now_us, read);
  peers_.send_fetch_requests(now_us);
  send_acknowledgements();
  finish_reads(now_us);
}

void Replica::handle_replication(int64_t now_us, NodeId source, const Message& message) {
  const ReplicaIndex peer = peers_.get_peer(source);
  const auto header = parse_proto<pb::Replication>(message.header.view());
  peers_.register_incarnation(peer, header.incarnation());
  last_contact_us_[peer] = now_us;
  if (header.has_sync_request()) {
    const pb::SyncRequest& request = header.sync_request();
    record_peer_retention(peer, header.incarnation(), request.first_retained_epoch());
    pb::Replication response;
    pb::SyncReply& reply = *response.mutable_sync_reply();
    reply = answer_sync_request(now_us, peer, request, store_, peers_);
    reply.set_requester_incarnation(header.incarnation());
    reply.set_known_requester_incarnation(peers_.get_incarnations()[peer]);
    reply.set_is_caught_up(is_caught_up(request.first_epoch(), request.last_epoch()));
    peers_.send_message(peer, std::move(response));
  } else if (header.has_sync_reply()) {
    record_peer_retention(peer, header.incarnation(), header.sync_reply().first_retained_epoch());
    handle_sync_reply(now_us, header.incarnation(), header.sync_reply());
  } else if (header.has_copy()) {
    peers_.handle_copy(now_us, peer, header.copy(), message.payload);
  } else {
    peers_.handle_fetch_request(peer, header.requested_ids());
  }
}

// Otherwise the epochs in an answer would depend on which peer replies first, and a query could
// state the coverage of an epoch whose rows it omits.
void Replica::record_peer_retention(ReplicaIndex peer, uint64_t incarnation,
                                    Epoch first_retained_epoch) {
  peer_retentions_[peer] = std::max(peer_retentions_[peer], {incarnation, first_retained_epoch});
  store_.set_peer_first_retained_epoch(std::ranges::max(peer_retentions_ | std::views::values));
}

void Replica::handle_sync_reply(int64_t now_us, uint64_t peer_incarnation,
                                const pb::SyncReply& reply) {
  if (reply.requester_incarnation() != peers_.get_own_incarnation()) return;
  if (reply.known_requester_incarnation() > reply.requester_incarnation()) {
    // The clock was set back across a restart, so this incarnation has superseded nothing.
    peers_.set_own_incarnation(reply.known_requester_incarnation() + 1);
    add_sessions(catch_up_sessions_, SyncMode::kCatchUp, 0, kLastEpoch);
    return;
  }
  const auto deliver_reply = [&](std::list<SyncSession>& sessions) {
    for (SyncSession& session : sessions) session.handle_reply(now_us, peer_incarnation, reply);
  };
  deliver_reply(catch_up_sessions_);
  deliver_reply(anti_entropy_sessions_);
  for (QuorumRead& read : reads_) deliver_reply(read.sessions);
  peers_.send_fetch_requests(now_us);
  finish_reads(now_us);
}

void Replica::advance_read(int64_t now_us, QuorumRead& read) {
  if (read.sessions.empty() && is_caught_up(read.first, read.last) &&
      (!read.written_id || store_.contains_object(*read.written_id))) {
    add_sessions(read.sessions, SyncMode::kQuorumRead, read.first, read.last);
  }
  for (SyncSession& session : read.sessions) session.advance_sync(now_us);
}

std::optional<QuorumResult> Replica::get_read_result(int64_t now_us, const QuorumRead& read) const {
  int64_t progress_us = read.start_us;
  for (const SyncSession& session : read.sessions) {
    if (session.is_finished())
      return QuorumResult{"", session.get_selections(), handled_loss_count_};
    progress_us = std::max(progress_us, session.get_progress_us());
  }
  if (!has_elapsed(now_us, progress_us, kReadRetryCount * get_retry_interval_us(timing_))) {
    return std::nullopt;
  }
  if (!writer_.get_error().empty()) return QuorumResult{writer_.get_error()};
  return QuorumResult{is_caught_up(read.first, read.last)
                          ? "no quorum: no other replica that has caught up answers"
                          : "this replica has not yet caught up with both other replicas"};
}

void Replica::finish_reads(int64_t now_us) {
  for (auto read = reads_.begin(); read != reads_.end();) {
    std::optional<QuorumResult> result = get_read_result(now_us, *read);
    if (!result) {
      ++read;
      continue;
    }
    const QuorumHandler handle_result = std::move(read->handle_result);
    read = reads_.erase(read);
    handle_result(now_us, std::move(*result));
  }
}

}  // namespace flowstitch::collector

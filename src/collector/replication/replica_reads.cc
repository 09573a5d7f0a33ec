// The part of Replica that serves quorum reads and writes.
#include <fmt/format.h>

#include <algorithm>

#include "collector/replication/replica.h"
#include "common/base/elapsed.h"
#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// A quorum read fails after this long without progress.
int64_t get_read_timeout_us(const Timing& timing) { return 8 * get_retry_interval_us(timing); }

// The timeouts while a replica that answers is still saving an object. The latency of a disk does
// not depend on the epoch's length. A write waits longer, because its failure has no known outcome.
constexpr int64_t kReadDiskTimeoutUs = 4 * kSecondUs;
constexpr int64_t kWriteDiskTimeoutUs = 10 * kSecondUs;

}  // namespace

void Replica::read_quorum(int64_t now_us, Epoch first, Epoch last, QuorumHandler handle_result) {
  reads_.push_back({first, std::min(last, kLastEpoch), std::move(handle_result), now_us});
  advance_read(now_us, reads_.back());
}

void Replica::write_quorum(int64_t now_us, const StoredObject& object,
                           QuorumHandler handle_result) {
  reads_.push_back({object.id.epoch, object.id.epoch, std::move(handle_result), now_us, object.id});
  reads_.back().is_premature = is_premature(object.id);
  if (reads_.back().is_premature) return;
  writer_.add_object(now_us, object.id, object.content, compute_checksum(object.content.view()));
}

// A clock that is ahead would state today's versions and fences for an epoch in which others apply.
bool Replica::is_premature(const ObjectId& id) const {
  return (id.kind == ObjectKind::kVersion || id.kind == ObjectKind::kFence) &&
         !peer_states_.has_state_since(timing_.get_start_us(id.epoch));
}

void Replica::advance_read(int64_t now_us, QuorumRead& read) {
  if (!is_caught_up(read.first, read.last)) return read.sessions.clear();
  if (read.sessions.empty() && (!read.written_id || store_.contains_object(*read.written_id))) {
    add_sessions(read.sessions, SyncMode::kQuorumRead, read.first, read.last);
    if (read.written_id && !read.local_write_end_us) read.local_write_end_us = now_us;
  }
  for (SyncSession& session : read.sessions) session.advance_sync(now_us);
}

// A peer cannot confirm the epochs that it has deleted. It may know of an expiry first, or be of
// release 0.6.0, which deletes by its own limit. A read omits the expired epochs, but a write needs
// both copies even in one of those.
bool Replica::is_conclusive(const QuorumRead& read, const SyncSession& session) const {
  if (read.written_id && (is_expired(read.written_id->epoch, session.get_first_shared_epoch()) ||
                          !store_.contains_object(*read.written_id))) {
    return false;
  }
  return session.is_finished() &&
         !has_served_epoch_before(store_, read.first, read.last, session.get_first_shared_epoch());
}

void Replica::update_refill_start(int64_t now_us) {
  if (has_elapsed(now_us, peers_.get_last_copy_us(), get_read_timeout_us(timing_)) ||
      is_caught_up(0, kLastEpoch)) {
    refill_start_us_.reset();
  } else if (!refill_start_us_) {
    refill_start_us_ = now_us;
  }
}

bool Replica::is_waiting_for_disk(const QuorumRead& read) const {
  if (!writer_.get_error().empty()) return false;
  if (read.written_id && writer_.is_pending(*read.written_id)) return true;
  return std::ranges::any_of(read.sessions, [&](const SyncSession& session) {
    return session.is_copying() &&
           peer_states_.has_contact_within(session.get_scope().peer, get_read_timeout_us(timing_));
  });
}

std::optional<QuorumResult> Replica::get_read_result(int64_t now_us, const QuorumRead& read) const {
  // A repeated `publish` must be able to save its announcement, which is in the permanent
  // partition.
  if (lacks_added_shard() && read.last != kPermanentEpoch) {
    return QuorumResult{
        "a shard has been added, which this collector's deployment.toml still lacks; see "
        "`flowstitch status`, or publish again"};
  }
  if (read.is_premature) {
    return QuorumResult{fmt::format(
        "no other replica is known to have reached epoch {}; check this collector's clock",
        read.first)};
  }
  // A refill that has outlasted one read will outlast this one, whose client has other replicas.
  if (refill_start_us_ && has_elapsed(now_us, *refill_start_us_, get_read_timeout_us(timing_)) &&
      !read.written_id && !is_caught_up(read.first, read.last)) {
    return QuorumResult{describe_read_failure(read)};
  }
  int64_t progress_us = read.local_write_end_us.value_or(read.start_us);
  for (const SyncSession& session : read.sessions) {
    if (is_conclusive(read, session)) {
      CHECK_INVARIANT(!handover_ && !catch_up_.has_pending_epoch(read.first, read.last),
                      "epochs {} to {} are served before their catch-up", read.first, read.last);
      return QuorumResult{
          "",        session.get_selections(),        handled_loss_count_, read.first,
          read.last, session.get_first_shared_epoch()};
    }
    progress_us = std::max(progress_us, session.get_progress_us());
  }
  const bool has_all_replies =
      !read.sessions.empty() && std::ranges::all_of(read.sessions, &SyncSession::is_finished);
  if (!has_all_replies && !has_elapsed(now_us, progress_us, get_read_timeout_us(timing_))) {
    return std::nullopt;
  }
  if (!is_waiting_for_disk(read)) return QuorumResult{describe_read_failure(read)};
  const int64_t timeout_us = read.written_id ? kWriteDiskTimeoutUs : kReadDiskTimeoutUs;
  if (!has_elapsed(now_us, progress_us, timeout_us)) return std::nullopt;
  return QuorumResult{fmt::format(
      "no quorum: two replicas did not save an object within {} s; check the disks of this shard",
      timeout_us / kSecondUs)};
}

std::string Replica::describe_read_failure(const QuorumRead& read) const {
  if (handover_) return "the collector is stopping";
  if (const std::string error = store_.find_read_error(read.first, read.last); !error.empty()) {
    return fmt::format("{}; make the file readable, or remove it if it is lost", error);
  }
  if (!writer_.get_error().empty()) return writer_.get_error();
  const bool is_catching_up = !is_caught_up(read.first, read.last);
  std::vector<uint16_t> silent_collectors;
  for (const ReplicaIndex peer : peers_.get_peers()) {
    if (catch_up_.is_awaiting_readable_epoch(read.first, read.last, peer)) {
      return fmt::format(
          "collector {} cannot read records that this replica may lack; `flowstitch status` names "
          "the file",
          peers_.get_collector_index(peer));
    }
    const bool is_needed =
        !is_catching_up || catch_up_.has_pending_epoch(read.first, read.last, peer);
    if (is_needed && !peer_states_.has_contact_within(peer, get_read_timeout_us(timing_) / 2)) {
      silent_collectors.push_back(peers_.get_collector_index(peer));
    }
  }
  const char* cause =
      is_catching_up
          ? "this replica has not yet caught up on these epochs, and cannot tell whether its disk "
            "holds all of their records"
          : "no quorum: no other replica that holds these epochs and has caught up on them answers";
  if (silent_collectors.empty()) return fmt::format("{}; retry after the catch-up", cause);
  return fmt::format(
      "{}; start or reconnect collector {}, with an empty data directory if its disk is lost",
      cause, fmt::join(silent_collectors, is_catching_up ? " and collector " : " or collector "));
}

void Replica::finish_reads(int64_t now_us) {
  for (auto read = reads_.begin(); read != reads_.end();) {
    // A peer's clock may have revealed that these epochs began before this process.
    if (!is_caught_up(read->first, read->last)) read->sessions.clear();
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

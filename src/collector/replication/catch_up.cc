#include "collector/replication/catch_up.h"

#include <algorithm>

#include "common/base/log.h"

namespace flowstitch::collector {

CatchUp::CatchUp(const Timing& timing, LocalStore& store, PeerGroup& peers)
    : timing_(timing), store_(store), peers_(peers), start_us_(store.get_elapsed_us()) {
  for (const EpochSelection& selection : store_.select_epochs(0, kLastEpoch)) {
    initial_epochs_.push_back({selection.epoch, selection.epoch + 1});
  }
  initial_epochs_ = normalize_ranges(std::move(initial_epochs_));
  restart_sessions();
}

void CatchUp::restart_sessions() {
  witness_.reset();
  startup_sessions_.clear();
  add_sessions(startup_sessions_, kFirstTimedEpoch, kLastEpoch);
  // Gigabytes of long-term totals must not delay the bills.
  add_sessions(startup_sessions_, 0, kFirstTotalsPartition - 1);
  add_sessions(startup_sessions_, kFirstTotalsPartition, kFirstTimedEpoch - 1);
}

void CatchUp::repeat_start() {
  start_us_ = store_.get_elapsed_us();
  first_own_epoch_ = kLastEpoch + 1;
  restart_sessions();
}

void CatchUp::add_lost_epochs(const EpochIntervals& epochs) {
  for (const auto& [begin, end] : epochs) add_sessions(loss_sessions_, begin, end - 1);
}

void CatchUp::add_sessions(std::list<SyncSession>& sessions, Epoch first, Epoch last) {
  for (const ReplicaIndex peer : peers_.get_peers()) {
    sessions.emplace_back(SyncScope{SyncMode::kCatchUp, peer, first, last}, timing_, store_,
                          peers_);
  }
}

void CatchUp::accept_handover(ReplicaIndex witness, uint64_t witness_incarnation,
                              EpochIntervals unproven_epochs) {
  if (witness_ || startup_sessions_.empty() ||
      witness_incarnation != peers_.get_incarnations()[witness]) {
    return;
  }
  log_info("collector {} holds what this replica acknowledged before it stopped",
           peers_.get_collector_index(witness));
  witness_ = witness;
  witness_incarnation_ = witness_incarnation;
  unproven_epochs_ = std::move(unproven_epochs);
}

// A witness that restarts before its objects are copied may have lost them.
void CatchUp::check_witness() {
  const auto is_copying = [&](const SyncSession& session) {
    return session.get_scope().peer == witness_ && !session.is_finished();
  };
  if (witness_ && witness_incarnation_ != peers_.get_incarnations()[*witness_] &&
      std::ranges::any_of(startup_sessions_, is_copying)) {
    witness_.reset();
  }
}

// No replica acknowledges an object before its epoch begins. The start time is derived from the
// present one, so that a peer whose clock is ahead, or a forward step, moves it too.
void CatchUp::set_time(int64_t now_us) {
  const int64_t uptime_us = store_.get_elapsed_us() - start_us_;
  const bool is_held = !witness_ && uptime_us < get_startup_hold_us(timing_);
  const int64_t latest_start_us = now_us - uptime_us + 2 * timing_.get_guard_us();
  first_own_epoch_ = is_held ? kLastEpoch + 1 : timing_.get_epoch(latest_start_us) + 1;
}

void CatchUp::advance_sessions(int64_t now_us) {
  check_witness();
  size_t finished_count = 0;
  for (std::list<SyncSession>* sessions : {&startup_sessions_, &loss_sessions_}) {
    finished_count += sessions->remove_if(std::mem_fn(&SyncSession::is_finished));
    for (SyncSession& session : *sessions) session.advance_sync(now_us);
  }
  if (finished_count > 0 && startup_sessions_.empty() && loss_sessions_.empty()) {
    log_info("caught up with both replicas");
  }
}

void CatchUp::handle_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply) {
  check_witness();
  for (std::list<SyncSession>* sessions : {&startup_sessions_, &loss_sessions_}) {
    for (SyncSession& session : *sessions) {
      if (!session.handle_reply(now_us, peer_incarnation, reply)) continue;
      EpochIntervals epochs = decode_epoch_intervals(reply.unreadable_epochs());
      // The peer's disk counts as the shard's one failed disk, so this replica trusts the epochs
      // that it held at its start. Otherwise that disk and a power loss would stop the shard.
      if (sessions == &startup_sessions_) epochs = subtract_ranges(epochs, initial_epochs_);
      await_readable_epochs(*sessions, session.get_scope().peer, std::move(epochs));
      break;
    }
  }
  for (const SyncSession& session : startup_sessions_) {
    if (session.get_scope().peer != witness_) continue;
    first_witness_epoch_ = std::max(first_witness_epoch_, session.get_first_shared_epoch());
  }
}

bool CatchUp::is_starting() const {
  return !startup_sessions_.empty() &&
         store_.get_elapsed_us() - start_us_ < get_startup_hold_us(timing_) + timing_.epoch_us;
}

// Gives `epochs` sessions of their own, so that they do not delay the older epochs.
void CatchUp::await_readable_epochs(std::list<SyncSession>& sessions, ReplicaIndex peer,
                                    EpochIntervals epochs) {
  for (const SyncSession& session : sessions) {
    const SyncScope& scope = session.get_scope();
    if (scope.mode == SyncMode::kAwaitReadable && scope.peer == peer && !session.is_finished()) {
      epochs = subtract_ranges(epochs, {{scope.first, session.get_pending_end()}});
    }
  }
  for (const auto& [begin, end] : epochs) {
    sessions.emplace_back(SyncScope{SyncMode::kAwaitReadable, peer, begin, end - 1}, timing_,
                          store_, peers_);
  }
}

EpochIntervals CatchUp::list_pending_epochs(std::optional<ReplicaIndex> peer) const {
  const auto list_epochs = [&](const SyncSession& session, Epoch end) {
    if (peer && session.get_scope().peer != peer) return EpochIntervals();
    return normalize_ranges(
        {{session.get_scope().first, std::min(session.get_pending_end(), end)}});
  };
  EpochIntervals pending_epochs = store_.list_unreadable_epochs();
  for (const SyncSession& session : startup_sessions_) {
    EpochIntervals epochs = list_epochs(session, first_own_epoch_);
    if (witness_ && session.get_scope().peer != witness_) {
      const Epoch first_needed = store_.get_first_shard_epoch();
      epochs = intersect_ranges(
          epochs, unite_ranges(unproven_epochs_, {{first_needed, first_witness_epoch_}}));
      epochs = subtract_ranges(epochs, {{kFirstTimedEpoch, first_needed}});
    }
    pending_epochs = unite_ranges(pending_epochs, epochs);
  }
  for (const SyncSession& session : loss_sessions_) {
    pending_epochs = unite_ranges(pending_epochs, list_epochs(session, kLastEpoch + 1));
  }
  return pending_epochs;
}

bool CatchUp::is_awaiting_readable_epoch(Epoch first, Epoch last, ReplicaIndex peer) const {
  const auto is_waiting = [&](const SyncSession& session) {
    const SyncScope& scope = session.get_scope();
    return scope.mode == SyncMode::kAwaitReadable && scope.peer == peer && scope.first <= last &&
           first < session.get_pending_end();
  };
  return std::ranges::any_of(startup_sessions_, is_waiting) ||
         std::ranges::any_of(loss_sessions_, is_waiting);
}

bool CatchUp::has_pending_epoch(Epoch first, Epoch last, std::optional<ReplicaIndex> peer) const {
  return std::ranges::any_of(list_pending_epochs(peer), [&](const auto& interval) {
    return first < interval.end && interval.begin <= last;
  });
}

}  // namespace flowstitch::collector

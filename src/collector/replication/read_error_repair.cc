#include "collector/replication/read_error_repair.h"

#include <algorithm>

#include "collector/replication/quorum_result.h"

namespace flowstitch::collector {

void ReadErrorRepair::advance_sessions(int64_t now_us) {
  const uint64_t loss_count = store_.get_loss_count();
  EpochIntervals epochs = store_.list_unreadable_epochs();
  repairs_.remove_if([&](const Repair& repair) {
    return repair.loss_count != loss_count ||
           intersect_ranges(epochs, {{repair.first, repair.end}}).empty();
  });
  for (const Repair& repair : repairs_) {
    epochs = subtract_ranges(epochs, {{repair.first, repair.end}});
  }
  for (const auto& interval : epochs) {
    const auto make_session = [&](ReplicaIndex peer) {
      return SyncSession({SyncMode::kQuorumRead, peer, interval.begin, interval.end - 1}, timing_,
                         store_, peers_);
    };
    const auto peers = peers_.get_peers();
    repairs_.push_back({interval.begin,
                        interval.end,
                        loss_count,
                        {make_session(peers[0]), make_session(peers[1])}});
  }
  for (Repair& repair : repairs_) advance_repair(now_us, repair);
}

void ReadErrorRepair::advance_repair(int64_t now_us, Repair& repair) {
  Epoch first = repair.first;
  for (SyncSession& session : repair.sessions) {
    session.advance_sync(now_us);
    // A peer proves nothing about the epochs that it has deleted.
    if (has_served_epoch_before(store_, first, repair.end - 1, session.get_first_shared_epoch())) {
      first = session.get_first_shared_epoch();
    }
  }
  if (std::ranges::all_of(repair.sessions, &SyncSession::is_finished)) {
    store_.forget_unreadable_data(first, repair.end, repair.loss_count);
  }
}

void ReadErrorRepair::handle_reply(int64_t now_us, uint64_t peer_incarnation,
                                   const pb::SyncReply& reply) {
  for (Repair& repair : repairs_) {
    for (SyncSession& session : repair.sessions) {
      session.handle_reply(now_us, peer_incarnation, reply);
    }
  }
}

}  // namespace flowstitch::collector

#pragma once

#include <array>
#include <list>

#include "collector/replication/sync_session.h"

namespace flowstitch::collector {

// Lets the store forget an epoch's unreadable data once the epoch has been copied from both peers
// while they were caught up on it. Each saved object is then readable here, whatever the ids of the
// unreadable ones are.
class ReadErrorRepair {
 public:
  ReadErrorRepair(const Timing& timing, LocalStore& store, PeerGroup& peers)
      : timing_(timing), store_(store), peers_(peers) {}

  void advance_sessions(int64_t now_us);
  void handle_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply);

 private:
  struct Repair {
    Epoch first = 0;
    Epoch end = 0;
    uint64_t loss_count = 0;  // Of the store, before the sessions began.
    std::array<SyncSession, 2> sessions;
  };

  void advance_repair(int64_t now_us, Repair& repair);

  const Timing timing_;
  LocalStore& store_;
  PeerGroup& peers_;
  std::list<Repair> repairs_;
};

}  // namespace flowstitch::collector

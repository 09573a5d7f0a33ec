// The peer's side of a SyncSession.
#pragma once

#include "collector/replication/peer_group.h"

namespace flowstitch::collector {

// Fills in everything except for the incarnations, is_caught_up and the handover.
pb::SyncReply answer_sync_request(int64_t now_us, ReplicaIndex peer, const pb::SyncRequest& request,
                                  LocalStore& store, PeerGroup& peers);

}  // namespace flowstitch::collector

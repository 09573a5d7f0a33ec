// Single-decree Paxos for each entry of a log, in its shared-memory form (Disk Paxos).
// It needs only that a quorum read returns every object whose write ended before the read began.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The objects of one log.
struct LogKinds {
  ObjectKind entry = ObjectKind::kCustomer;
  ObjectKind ballot = ObjectKind::kBillingBallot;
};

// Returns the entry with sequence number `index` once it is saved. Its content is
// `proposal` or that of another call. `proposer_id` must differ between all calls for one `index`.
// Throws UnavailableError; a later call may then still choose `proposal`, but only for `index`.
StoredObject decide_log_entry(ObjectStore& store, uint32_t index, uint64_t proposer_id,
                              std::string_view proposal, LogKinds kinds = {});

// If true, decide_log_entry for `index` chooses the proposal of an earlier call.
bool has_accepted_proposal(ObjectStore& store, uint32_t index);

}  // namespace flowstitch::collector

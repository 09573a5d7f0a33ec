#include "collector/billing/log_consensus.h"

#include <algorithm>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include "collector/billing/billing_object.h"
#include "collector/billing/blob_store.h"

namespace flowstitch::collector {
namespace {

constexpr int kMaxBallotCount = 12;

using BallotNumber = std::pair<uint64_t, uint64_t>;  // The round and the proposer's id.

// What one quorum read shows of one log entry.
struct EntryState {
  std::optional<StoredObject> decided_entry;
  BallotNumber highest_ballot;
  std::optional<pb::Blob> accepted_entry;  // Of the highest ballot that has one.
};

EntryState read_entry_state(ObjectStore& store, LogKinds kinds, uint32_t index) {
  EntryState state;
  BallotNumber accepted_ballot;
  for (const StoredObject& object :
       store.read_quorum_objects(kPermanentEpoch, {kinds.entry, kinds.ballot})) {
    if (object.id.sequence != index) continue;
    if (object.id.kind == kinds.entry) return {.decided_entry = object};
    const auto ballot = parse_object<pb::Ballot>(object);
    const BallotNumber number{ballot.round(), ballot.proposer_id()};
    state.highest_ballot = std::max(state.highest_ballot, number);
    if (ballot.has_accepted_entry() && number > accepted_ballot) {
      accepted_ballot = number;
      state.accepted_entry = ballot.accepted_entry();
    }
  }
  return state;
}

// Saves `ballot` and then reads `state`. Returns whether the entry is undecided and has no higher
// ballot.
bool run_ballot_phase(ObjectStore& store, LogKinds kinds, uint32_t index, const pb::Ballot& ballot,
                      EntryState& state) {
  store.write_quorum(
      make_billing_object(kPermanentEpoch, kinds.ballot, index, ballot.SerializeAsString()));
  state = read_entry_state(store, kinds, index);
  return !state.decided_entry &&
         state.highest_ballot == BallotNumber{ballot.round(), ballot.proposer_id()};
}

}  // namespace

StoredObject decide_log_entry(ObjectStore& store, uint32_t index, uint64_t proposer_id,
                              std::string_view proposal, LogKinds kinds) {
  std::mt19937_64 random(proposer_id);
  EntryState state = read_entry_state(store, kinds, index);
  for (int ballot_count = 0; ballot_count < kMaxBallotCount; ++ballot_count) {
    // Randomized exponential backoff. Its unit is a quorum read, so it scales with the network.
    uint64_t poll_count = state.highest_ballot.first == 0 ? 0 : random() % (8U << ballot_count);
    for (; poll_count > 0 && !state.decided_entry; --poll_count) {
      state = read_entry_state(store, kinds, index);
    }
    if (state.decided_entry) return *state.decided_entry;

    pb::Ballot ballot;
    ballot.set_format_version(kBillingFormatVersion);
    ballot.set_round(state.highest_ballot.first + 1);
    ballot.set_proposer_id(proposer_id);
    if (!run_ballot_phase(store, kinds, index, ballot, state)) continue;
    const std::optional<pb::Blob> adopted_entry = state.accepted_entry;
    *ballot.mutable_accepted_entry() = adopted_entry ? *adopted_entry : write_blob(store, proposal);
    if (!run_ballot_phase(store, kinds, index, ballot, state)) continue;
    StoredObject entry = make_billing_object(
        kPermanentEpoch, kinds.entry, index,
        adopted_entry ? read_blob(store, *adopted_entry) : std::string(proposal));
    store.write_quorum(entry);
    return entry;
  }
  throw UnavailableError("concurrent changes preempted {} attempts; retry", kMaxBallotCount);
}

bool has_accepted_proposal(ObjectStore& store, uint32_t index) {
  return read_entry_state(store, {}, index).accepted_entry.has_value();
}

}  // namespace flowstitch::collector

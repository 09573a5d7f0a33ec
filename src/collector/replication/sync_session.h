#pragma once

#include <deque>

#include "collector/replication/peer_group.h"

namespace flowstitch::collector {

enum class SyncMode {
  kCatchUp,        // Fetches the peer's objects at once.
  kAwaitReadable,  // The same, and also awaits those that the peer cannot read.
  kAntiEntropy,    // Fetches those that their writers do not deliver meanwhile.
  kQuorumRead,     // Also copies to the peer, which must have caught up.
};

struct SyncScope {
  SyncMode mode = SyncMode::kCatchUp;
  ReplicaIndex peer = 0;
  Epoch first = 0;
  Epoch last = 0;  // Below UINT64_MAX.
};

// Reconciles a range of epochs with one peer, newest first. It compares digests until an epoch
// differs, copies that epoch's objects as of that comparison, and goes on below it. The first
// request also has one digest for each range of older epochs, and equal ranges are skipped, so an
// equal period of any length takes one round trip. Objects that arrive later do not prolong it.
class SyncSession {
 public:
  SyncSession(const SyncScope& scope, const Timing& timing, LocalStore& store, PeerGroup& peers);

  // Sends or repeats a request if one is due.
  void advance_sync(int64_t now_us);
  // Returns false if it ignores the reply, such as one to another session's request.
  bool handle_reply(int64_t now_us, uint64_t peer_incarnation, const pb::SyncReply& reply);
  void restart();

  bool is_finished() const { return end_ <= scope_.first; }
  bool is_copying() const { return transfer_.has_value(); }
  const SyncScope& get_scope() const { return scope_; }
  // The epochs of the scope from this one on are reconciled.
  Epoch get_pending_end() const { return end_; }
  // One of the two replicas has deleted the earlier timed epochs, so they are not reconciled.
  Epoch get_first_shared_epoch() const { return first_shared_epoch_; }
  // The time at which a comparison or a copy last completed, or 0.
  int64_t get_progress_us() const { return progress_us_; }
  // For a finished quorum read: the objects that both replicas hold, ascending. For finished
  // anti-entropy: the epochs that were equal without a copy.
  std::vector<EpochSelection> get_selections() const {
    return {selections_.rbegin(), selections_.rend()};
  }

 private:
  struct Transfer {
    EpochSelection selection;  // Its later_ids are the objects to fetch.
    std::vector<ObjectId> offered_ids;
    size_t peer_missing_count = 0;
    size_t missing_count = SIZE_MAX;  // On either replica.
  };

  struct ComparedRange {
    Epoch first = 0;
    Epoch end = 0;
    std::vector<EpochSelection> selections;  // As the request stated them.
  };

  ComparedRange select_range(Epoch first, Epoch end) const;
  void accept_epochs(const ComparedRange& range, Epoch first);
  void skip_equal_ranges();
  void advance_transfer(int64_t now_us);
  void send_request(int64_t now_us, pb::SyncRequest request);
  void send_offer(int64_t now_us);
  void send_comparison(int64_t now_us);
  void handle_comparison(int64_t now_us, const pb::SyncReply& reply);

  SyncScope scope_;
  int64_t retry_interval_us_;
  LocalStore& store_;
  PeerGroup& peers_;

  Epoch end_ = 0;
  Epoch first_shared_epoch_ = 0;
  uint64_t peer_incarnation_ = 0;
  std::vector<EpochSelection> selections_;  // Newest first.
  std::optional<Transfer> transfer_;
  int64_t progress_us_ = 0;

  // A repeated request is identical, so that a late reply to it is still usable.
  std::optional<pb::SyncRequest> request_;
  ComparedRange listed_range_;  // request_ states the digest of each of its epochs.
  // Newest first. Once the first reply has arrived, only the equal ones remain.
  std::deque<ComparedRange> older_ranges_;
  int64_t request_us_ = 0;
};

}  // namespace flowstitch::collector

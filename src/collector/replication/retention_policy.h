// Decides which epochs one replica deletes. docs/retention.md describes the rules.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "collector/replication/local_store.h"

namespace flowstitch::collector {

// The wall clock, as the replicas of a shard see it together.
struct ShardClock {
  Epoch open_epoch = 0;
  bool is_confirmed = false;  // No clock of a majority is in a later epoch.
  Epoch majority_epoch = 0;   // Two clocks have reached it. 0 without a reachable peer.
};

// True if retention from `first_retained_epoch` on does not serve the last ended epoch. It never
// advances that far, so a clock has been set back since.
inline bool hides_present(Epoch first_retained_epoch, Epoch open_epoch) {
  return first_retained_epoch > kFirstTimedEpoch && first_retained_epoch + 1 >= open_epoch;
}

// The size limit for a store of `used_bytes` on a file system of `capacity_bytes`, which is 0 if
// unknown. It ignores free space, so that another program's files never cause a deletion.
uint64_t compute_default_retention_bytes(uint64_t capacity_bytes, uint64_t used_bytes);

class RetentionPolicy {
 public:
  RetentionPolicy(const Timing& timing, int64_t retention_us, uint64_t max_bytes,
                  uint64_t min_limit_bytes, LocalStore& store)
      : timing_(timing),
        retention_us_(retention_us),
        max_bytes_(max_bytes),
        min_limit_bytes_(std::min(min_limit_bytes, max_bytes)),
        store_(store),
        first_unexpired_epoch_(store.get_first_retained_epoch()),
        expiry_boundary_(store.get_expiry_boundary()) {}

  // Changes the store's files, and throws Error.
  void apply_limits(const ShardClock& clock, bool has_write_error = false);

  // The remaining methods are thread-safe.

  // Takes note that the epochs before `boundary` have expired on the shard. This replica then votes
  // for it, so that the boundary outlasts the replicas whose limits have set it. One vote alone
  // expires nothing, which makes a boundary from wrong clocks harmless on a returning replica.
  void adopt_expiry_boundary(Epoch boundary, const ShardClock& clock);
  // Lowers the adopted boundary so that it expires no stored epoch. Two replicas whose own limits
  // exclude such an epoch raise it again.
  void withdraw_expiry_boundary();
  Epoch get_expiry_boundary() const { return expiry_boundary_; }
  // This replica's vote: the shard omits the epochs that two replicas regard as expired.
  Epoch get_first_unexpired_epoch() const {
    return std::max<Epoch>(first_unexpired_epoch_, expiry_boundary_);
  }
  // `epochs` are ascending, and replace those that replica `peer_index` was known to hold. The size
  // limit waits for each peer that a call has named.
  void set_peer_epochs(uint16_t peer_index, std::vector<EpochSelection> epochs);
  // True if the size limit has kept an epoch for its peers' copies or votes, and may now delete it.
  bool can_resume_deletion() const { return kept_epoch_ != 0 && is_redundant(kept_epoch_); }
  // The number of epochs that the size limit has deleted before their retention age.
  uint64_t get_early_deletion_count() const { return early_deletion_count_; }
  uint64_t get_max_bytes() const {
    return max_bytes_ - std::min(store_.get_overhead_bytes(), max_bytes_ - min_limit_bytes_);
  }

 private:
  Epoch get_first_recent_epoch(const ShardClock& clock) const;
  void recall_last_open_epoch(const ShardClock& clock, std::span<const EpochUsage> epochs);
  Epoch find_first_protected_epoch(const ShardClock& clock, std::span<const EpochUsage> epochs);
  void reopen_present_epochs(const ShardClock& clock);
  void apply_age_limit(const ShardClock& clock, std::span<const EpochUsage> epochs);
  void apply_size_limit(const ShardClock& clock, std::span<const EpochUsage> epochs,
                        bool has_write_error);
  bool is_redundant(Epoch epoch) const;
  bool is_held_by_peers(Epoch epoch) const;
  bool is_awaiting_votes(Epoch epoch) const;
  void update_settled_vote();
  void keep_epoch(Epoch epoch);
  void expire_epochs_before(Epoch end);

  const Timing timing_;
  const int64_t retention_us_;
  const uint64_t max_bytes_;
  const uint64_t min_limit_bytes_;  // See MaintenanceOptions::min_retention_bytes.
  LocalStore& store_;
  std::atomic<Epoch> first_unexpired_epoch_;  // By this replica's limits.
  std::atomic<Epoch> expiry_boundary_;
  std::atomic<uint64_t> early_deletion_count_ = 0;
  std::map<int64_t, Epoch> recent_open_epochs_;  // By the store's clock.
  std::atomic<Epoch> kept_epoch_ =
      0;                    // The first one that the last run kept above the limit, or 0.
  Epoch logged_epoch_ = 0;  // By keep_epoch.
  std::map<Epoch, int64_t> recent_votes_;  // When each was first cast, by the store's clock.
  std::atomic<Epoch> settled_vote_ = 0;    // The peers have had time to agree with this one.
  mutable std::mutex peer_epochs_mutex_;
  std::map<uint16_t, std::vector<EpochSelection>> peer_epochs_;
};

}  // namespace flowstitch::collector

// One replica's vote on which epochs expire. docs/retention.md describes the rules.
#pragma once

#include <algorithm>
#include <atomic>

#include "collector/replication/expiry_hold.h"
#include "collector/replication/local_store.h"

namespace flowstitch::collector {

// True if retention from `first_retained_epoch` on does not serve the last ended epoch. No vote
// goes that far unless its clock is ahead.
inline bool hides_present(Epoch first_retained_epoch, Epoch open_epoch) {
  return first_retained_epoch > kFirstTimedEpoch && first_retained_epoch + 1 >= open_epoch;
}

// The size limit for a store of `used_bytes` on a file system of `capacity_bytes`, which is 0 if
// unknown. It ignores free space, so that another program's files never cause a deletion.
uint64_t compute_default_retention_bytes(uint64_t capacity_bytes, uint64_t used_bytes);

struct TotalsRetention {
  ByResolution<Epoch> day_counts = {400, 800};
  ExpiryHold* hold = nullptr;  // Null if the replica saves no totals. It must outlive the replica.
};

class RetentionPolicy {
 public:
  RetentionPolicy(const Timing& timing, int64_t retention_us, uint64_t max_bytes,
                  uint64_t min_limit_bytes, LocalStore& store, const TotalsRetention& totals = {})
      : timing_(timing),
        retention_us_(retention_us),
        max_bytes_(max_bytes),
        min_limit_bytes_(std::min(min_limit_bytes, max_bytes)),
        store_(store),
        totals_(totals) {}

  // Both change the store's files, and throw Error.
  void remove_expired_epochs(Epoch open_epoch);
  void update_vote(Epoch open_epoch);

  // The remaining methods are thread-safe.

  // The earlier epochs are beyond this replica's limits, or have expired.
  Epoch get_vote() const { return std::max<Epoch>(vote_, store_.get_first_retained_epoch()); }
  Epoch get_vote(Resolution resolution) const {
    return std::max<Epoch>(totals_votes_[resolution],
                           store_.get_first_retained_partition(resolution));
  }
  // The number of epochs that were deleted before this replica's retention age.
  uint64_t get_early_deletion_count() const { return early_deletion_count_; }
  uint64_t get_max_bytes() const {
    return max_bytes_ -
           std::min(store_.get_overhead_bytes() + reserve_bytes_, max_bytes_ - min_limit_bytes_);
  }

 private:
  Epoch get_first_recent_epoch(Epoch open_epoch) const;
  Epoch apply_age_limit(Epoch open_epoch, std::span<const EpochUsage> epochs) const;
  Epoch apply_size_limit(Epoch open_epoch, std::span<const EpochUsage> epochs) const;
  Epoch apply_hold(Epoch requested_vote, std::span<const EpochUsage> epochs);
  Epoch apply_hold_timeout(Epoch requested_vote, Epoch held_vote);
  void update_totals_vote(Epoch open_epoch, Resolution resolution, uint64_t max_bytes);
  uint64_t get_expiry_bytes() const;
  // Without what failed deletions have left behind, which would otherwise cost further epochs.
  uint64_t count_retained_bytes() const {
    return store_.get_used_bytes() - store_.count_unremoved_bytes();
  }

  const Timing timing_;
  const int64_t retention_us_;
  const uint64_t max_bytes_;
  const uint64_t min_limit_bytes_;  // See MaintenanceOptions::min_retention_bytes.
  LocalStore& store_;
  const TotalsRetention totals_;
  ByResolution<std::atomic<Epoch>> totals_votes_{};
  std::optional<Epoch> blocking_epoch_;  // It is held while the store exceeds its size limit.
  int64_t blocking_start_us_ = 0;
  Epoch timed_vote_ = kFirstTimedEpoch;  // The vote that was requested at `timed_vote_start_us_`.
  int64_t timed_vote_start_us_ = 0;
  std::atomic<Epoch> vote_ = kFirstTimedEpoch;  // Only rises, because peers count it for a while.
  std::atomic<uint64_t> early_deletion_count_ = 0;
  std::atomic<uint64_t> reserve_bytes_ = 0;  // Beyond what the default limit leaves free.
  bool is_outvoted_ = false;
};

}  // namespace flowstitch::collector

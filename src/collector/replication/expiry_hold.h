// Keeps a replica from voting for the expiry of epochs whose long-term totals are not saved.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "collector/merge/epoch_identity.h"

namespace flowstitch::collector {

// Thread-safe.
class ExpiryHold {
 public:
  // States that two replicas hold totals which are final for these inputs.
  void release_epochs(std::span<const EpochIdentity> epochs) {
    const std::scoped_lock lock(mutex_);
    for (const EpochIdentity& identity : epochs) released_[identity.epoch] = identity;
  }

  // The first of `epochs` that has not been released with its present objects. They are the served
  // epochs from `first_served_epoch` to the first that `requested_vote` does not hide.
  std::optional<Epoch> find_held_epoch(Epoch first_served_epoch, Epoch requested_vote,
                                       std::span<const EpochDigest> epochs) {
    requested_vote_ = requested_vote;
    const std::scoped_lock lock(mutex_);
    released_.erase(released_.begin(), released_.lower_bound(first_served_epoch));
    for (const auto& [epoch, digest, previous_digest] : list_epoch_identities(epochs, 0)) {
      const auto entry = released_.find(epoch);
      if (entry == released_.end() || entry->second.digest != digest ||
          (previous_digest != 0 && entry->second.previous_digest != previous_digest)) {
        return epoch;
      }
    }
    return std::nullopt;
  }

  // The vote that the replica would cast without the hold.
  Epoch get_requested_vote() const { return requested_vote_; }

 private:
  std::mutex mutex_;
  std::map<Epoch, EpochIdentity> released_;
  std::atomic<Epoch> requested_vote_ = kFirstTimedEpoch;
};

}  // namespace flowstitch::collector

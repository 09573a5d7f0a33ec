#include "collector/replication/retention_policy.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/base/log.h"
#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kDefaultCapacityPercent = 90;
// Epochs expire this far below the size limit. Replicas with equal limits have then agreed to
// expire an epoch before the first of them must delete it.
constexpr uint64_t kExpiryMarginPercent = 1;

// Only a wrong clock, now or earlier, explains a stored epoch from this one on.
Epoch get_first_future_epoch(const ShardClock& clock) {
  return clock.open_epoch + kMaxFenceLeadEpochCount + 2;
}

}  // namespace

uint64_t compute_default_retention_bytes(uint64_t capacity_bytes, uint64_t used_bytes) {
  if (capacity_bytes == 0) return UINT64_MAX;
  return std::max(capacity_bytes / 100 * kDefaultCapacityPercent, used_bytes);
}

void RetentionPolicy::apply_limits(const ShardClock& clock, bool has_write_error) {
  kept_epoch_ = 0;
  update_settled_vote();
  store_.admit_epochs_before(get_first_future_epoch(clock));
  reopen_present_epochs(clock);
  if (!hides_present(store_.get_first_retained_epoch(), clock.open_epoch)) {
    store_.remove_unretained_epochs();
  }
  const std::vector<EpochUsage> epochs = store_.measure_epochs();
  apply_age_limit(clock, epochs);
  const auto first_retained =
      std::ranges::lower_bound(epochs, store_.get_first_retained_epoch(), {}, &EpochUsage::epoch);
  apply_size_limit(clock, {first_retained, epochs.end()}, has_write_error);
  // Running peers with an equal limit have voted on whatever exceeds it when this process starts.
  if (settled_vote_ == 0) {
    settled_vote_ = first_unexpired_epoch_.load();
    recent_votes_.clear();
  }
}

void RetentionPolicy::adopt_expiry_boundary(Epoch boundary, const ShardClock& clock) {
  if (boundary > expiry_boundary_ && !hides_present(boundary, clock.open_epoch)) {
    expiry_boundary_ = boundary;
  }
}

void RetentionPolicy::withdraw_expiry_boundary() {
  const Epoch first_stored_epoch = store_.find_first_timed_epoch();
  if (first_stored_epoch >= expiry_boundary_) return;
  const Epoch boundary = std::max(first_stored_epoch - 1, store_.get_first_retained_epoch());
  expiry_boundary_ = std::min<Epoch>(expiry_boundary_, boundary);
}

// The first epoch that the wall clock keeps. It is the predecessor of the oldest served one.
Epoch RetentionPolicy::get_first_recent_epoch(const ShardClock& clock) const {
  const Epoch retained_count =
      std::max(static_cast<Epoch>(retention_us_ / timing_.epoch_us) + 2, kProtectedEpochCount);
  return std::max(clock.open_epoch, kFirstTimedEpoch + retained_count) - retained_count;
}

// The store's clock stands still between processes. A start with fast clocks, like one after a long
// outage, thus looks like a forward step from the last epoch that a router has uploaded.
void RetentionPolicy::recall_last_open_epoch(const ShardClock& clock,
                                             std::span<const EpochUsage> epochs) {
  // Controllers and the feed write further epochs, but each costs an index file here.
  constexpr size_t kMaxSkippedEpochCount = 32;
  const auto end = std::ranges::upper_bound(epochs, clock.open_epoch, {}, &EpochUsage::epoch);
  const std::span<const EpochUsage> begun_epochs(epochs.begin(), end);
  for (const EpochUsage& usage :
       begun_epochs.last(std::min(begun_epochs.size(), kMaxSkippedEpochCount)) |
           std::views::reverse) {
    if (store_.list_ids(usage.epoch, ObjectKind::kManifest).empty()) continue;
    recent_open_epochs_[store_.get_elapsed_us() - std::max<int64_t>(usage.min_age_us, 1)] =
        usage.epoch + 1;  // A manifest follows its epoch.
    return;
  }
}

// After a forward step, the last epochs before the step stay protected for their usual time.
Epoch RetentionPolicy::find_first_protected_epoch(const ShardClock& clock,
                                                  std::span<const EpochUsage> epochs) {
  const int64_t elapsed_us = store_.get_elapsed_us();
  const auto count_epochs_since = [&](int64_t time_us) {
    return timing_.get_epoch(elapsed_us - time_us);
  };
  if (recent_open_epochs_.empty()) recall_last_open_epoch(clock, epochs);
  std::erase_if(recent_open_epochs_, [&](const auto& entry) {
    return count_epochs_since(entry.first) > kProtectedEpochCount;
  });
  recent_open_epochs_[elapsed_us] = clock.open_epoch;
  Epoch open_epoch = clock.open_epoch;
  for (const auto& [time_us, epoch] : recent_open_epochs_) {
    const Epoch expected_epoch = epoch + count_epochs_since(time_us);
    if (expected_epoch + 1 < clock.open_epoch) open_epoch = std::min(open_epoch, expected_epoch);
  }
  // A clock that was fast at the start shows no step, so a peer or a stored epoch must support it.
  Epoch supported_epoch = clock.majority_epoch;
  const auto end = std::ranges::upper_bound(epochs, clock.open_epoch, {}, &EpochUsage::epoch);
  if (end != epochs.begin()) supported_epoch = std::max(supported_epoch, std::prev(end)->epoch);
  if (supported_epoch + 1 < clock.open_epoch) open_epoch = std::min(open_epoch, supported_epoch);
  return std::max(open_epoch, kFirstTimedEpoch) - kProtectedEpochCount;
}

void RetentionPolicy::reopen_present_epochs(const ShardClock& clock) {
  if (!clock.is_confirmed || !hides_present(get_first_unexpired_epoch(), clock.open_epoch)) return;
  log_warning(
      "retention has reached epoch {}, but the open epoch is {}, so a clock is or was wrong; "
      "accepting every epoch again",
      get_first_unexpired_epoch(), clock.open_epoch);
  expiry_boundary_ = kFirstTimedEpoch;
  first_unexpired_epoch_ = settled_vote_ = kFirstTimedEpoch;
  recent_votes_.clear();
  store_.set_first_retained_epoch(kFirstTimedEpoch);
}

void RetentionPolicy::apply_age_limit(const ShardClock& clock, std::span<const EpochUsage> epochs) {
  Epoch end = kFirstTimedEpoch;
  for (size_t index = 0; index < epochs.size(); ++index) {
    const EpochUsage& usage = epochs[index];
    // Deleting an epoch also hides the next one.
    const bool has_young_successor = index + 1 < epochs.size() &&
                                     epochs[index + 1].epoch == usage.epoch + 1 &&
                                     epochs[index + 1].min_age_us < retention_us_;
    if (usage.epoch >= get_first_recent_epoch(clock) ||
        usage.min_age_us < retention_us_ + timing_.epoch_us || has_young_successor) {
      break;
    }
    end = usage.epoch + 1;
  }
  expire_epochs_before(end);
  end = std::min(end, store_.get_first_shard_epoch());
  if (end <= store_.get_first_retained_epoch()) return;
  log_info("deleting the epochs before {}, which have reached the retention age", end);
  store_.set_first_retained_epoch(end);
}

// The data that arrived first goes first, even if a wrong clock has dated it in the future.
void RetentionPolicy::apply_size_limit(const ShardClock& clock, std::span<const EpochUsage> epochs,
                                       bool has_write_error) {
  const auto find_epoch = [&](Epoch epoch) {
    return std::ranges::lower_bound(epochs, epoch, {}, &EpochUsage::epoch);
  };
  auto past = epochs.begin();
  const auto past_end = find_epoch(find_first_protected_epoch(clock, epochs));
  auto future = clock.is_confirmed ? find_epoch(get_first_future_epoch(clock)) : epochs.end();
  const uint64_t max_bytes = get_max_bytes();
  const uint64_t expiry_bytes = max_bytes - max_bytes / 100 * kExpiryMarginPercent;
  // A store on a full disk cannot grow beyond a limit that equals its size.
  const uint64_t deletion_bytes = has_write_error ? expiry_bytes : max_bytes;
  const int64_t protected_us = static_cast<int64_t>(kProtectedEpochCount) * timing_.epoch_us;
  // Each run would otherwise delete further epochs for the bytes of the same failed deletion.
  uint64_t used_bytes = store_.get_used_bytes() - store_.count_unremoved_bytes();
  while (used_bytes > expiry_bytes) {
    const bool is_future =
        future != epochs.end() &&
        future->min_age_us >= (past == past_end ? protected_us : past->min_age_us);
    if (!is_future && past == past_end) return;
    const EpochUsage& usage = is_future ? *future++ : *past++;
    if (!is_future) expire_epochs_before(usage.epoch + 1);
    // A disk that cannot write would stop the shard while a peer is down, so it deletes regardless.
    if (used_bytes > deletion_bytes && !is_future && !has_write_error &&
        (kept_epoch_ != 0 || !is_redundant(usage.epoch))) {
      keep_epoch(usage.epoch);
    } else if (used_bytes > deletion_bytes) {
      early_deletion_count_ += usage.epoch >= get_first_recent_epoch(clock) ? 1 : 0;
      log_warning("deleting epoch {} before its retention age: {} bytes exceed the limit of {}",
                  usage.epoch, used_bytes, deletion_bytes);
      if (is_future) {
        store_.evict_future_epoch(usage.epoch);
      } else {
        store_.set_first_retained_epoch(usage.epoch + 1);
      }
    }
    used_bytes -= usage.bytes;
  }
}

void RetentionPolicy::set_peer_epochs(uint16_t peer_index, std::vector<EpochSelection> epochs) {
  const std::scoped_lock lock(peer_epochs_mutex_);
  peer_epochs_[peer_index].swap(epochs);
}

// True if no saved object of `epoch` needs this replica's copy.
bool RetentionPolicy::is_redundant(Epoch epoch) const {
  return epoch < store_.get_first_shard_epoch() ||
         (!is_awaiting_votes(epoch) && is_held_by_peers(epoch));
}

bool RetentionPolicy::is_held_by_peers(Epoch epoch) const {
  const uint64_t digest = store_.sum_digests(epoch, epoch);
  const std::scoped_lock lock(peer_epochs_mutex_);
  return std::ranges::all_of(peer_epochs_ | std::views::values, [&](const auto& epochs) {
    const auto held = std::ranges::lower_bound(epochs, epoch, {}, &EpochSelection::epoch);
    return held != epochs.end() && held->epoch == epoch && held->digest == digest;
  });
}

// One epoch can exceed kExpiryMarginPercent of the limit. Its deletion then waits for the votes of
// peers with an equal limit, because this replica refuses reads of it until it has expired.
bool RetentionPolicy::is_awaiting_votes(Epoch epoch) const {
  const std::scoped_lock lock(peer_epochs_mutex_);
  return !peer_epochs_.empty() && epoch >= settled_vote_;
}

// Runs and comparisons both repeat after a quarter of an epoch, so a vote settles in the second run
// after its own.
void RetentionPolicy::update_settled_vote() {
  const int64_t settled_us = store_.get_elapsed_us() - timing_.epoch_us * 3 / 8;
  while (!recent_votes_.empty() && recent_votes_.begin()->second <= settled_us) {
    settled_vote_ = recent_votes_.extract(recent_votes_.begin()).key();
  }
}

void RetentionPolicy::keep_epoch(Epoch epoch) {
  if (kept_epoch_ != 0) return;
  if (!is_held_by_peers(epoch)) {
    // The marker deletes nothing, but ends a catch-up that would fill the disk with earlier epochs.
    if (epoch - 1 > store_.get_first_retained_epoch()) store_.set_first_retained_epoch(epoch - 1);
    if (!is_awaiting_votes(epoch) && std::exchange(logged_epoch_, epoch) != epoch) {
      log_warning(
          "keeping epoch {} above the size limit of {} bytes until both other replicas are known "
          "to hold it; start any that is down",
          epoch, get_max_bytes());
    }
  }
  kept_epoch_ = epoch;
}

void RetentionPolicy::expire_epochs_before(Epoch end) {
  if (end <= first_unexpired_epoch_) return;
  first_unexpired_epoch_ = end;
  recent_votes_.emplace(end, store_.get_elapsed_us());
}

}  // namespace flowstitch::collector

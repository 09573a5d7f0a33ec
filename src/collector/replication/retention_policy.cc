#include "collector/replication/retention_policy.h"

#include <algorithm>
#include <utility>

#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kDefaultCapacityPercent = 90;
// A replica votes this far below its size limit, which leaves room for the uploads meanwhile.
constexpr uint64_t kExpiryMarginPercent = 1;
// A full disk can save no totals, so the size limit waits for them only this long.
constexpr int64_t kMaxHeldEpochCount = 2;
// Totals may never be saved, as with damaged data or a replica that is not upgraded. A day is
// several times what the totals of 15 days take after an upgrade.
constexpr int64_t kMaxHoldUs = 86'400 * kSecondUs;
// In a full store, each resolution keeps at most this share of the size limit. Otherwise totals
// would displace all flows on a small disk, and then fill it.
constexpr ByResolution<uint64_t> kMaxTotalsPercents = {40, 10};
constexpr size_t kRecentEpochCount = 10;
// Beyond this, an epoch's cache holds the files of its whole hour.
constexpr uint64_t kMaxEpochBytesPerObjectByte = 4;

// The default limit leaves room for two epochs, which can exceed its share of a small disk.
uint64_t compute_reserve_bytes(uint64_t max_bytes, std::span<const EpochUsage> epochs) {
  uint64_t epoch_bytes = 0;
  for (const EpochUsage& usage : epochs.last(std::min<size_t>(epochs.size(), kRecentEpochCount))) {
    epoch_bytes = std::max(epoch_bytes,
                           std::min(usage.bytes, kMaxEpochBytesPerObjectByte * usage.object_bytes));
  }
  const uint64_t free_bytes = max_bytes / kDefaultCapacityPercent * (100 - kDefaultCapacityPercent);
  return std::max(2 * epoch_bytes, free_bytes) - free_bytes;
}

}  // namespace

uint64_t compute_default_retention_bytes(uint64_t capacity_bytes, uint64_t used_bytes) {
  if (capacity_bytes == 0) return UINT64_MAX;
  return std::max(capacity_bytes / 100 * kDefaultCapacityPercent, used_bytes);
}

void RetentionPolicy::remove_expired_epochs(Epoch open_epoch) {
  for (const Epoch epoch : store_.remove_expired_epochs(open_epoch)) {
    if (epoch < get_first_recent_epoch(open_epoch)) continue;
    ++early_deletion_count_;
    log_warning(
        "deleted epoch {} before its retention age, because two replicas' limits exclude it",
        epoch);
  }
  store_.remove_expired_partitions();
}

void RetentionPolicy::update_vote(Epoch open_epoch) {
  const std::vector<EpochUsage> epochs = store_.measure_epochs();
  reserve_bytes_ = compute_reserve_bytes(max_bytes_, epochs);
  // Peers with an equal limit have agreed with the previous vote by now.
  const bool is_outvoted =
      count_retained_bytes() > get_max_bytes() && vote_ > store_.get_first_retained_epoch();
  if (!std::exchange(is_outvoted_, is_outvoted) && is_outvoted) {
    log_warning(
        "keeping {} bytes above the size limit of {} bytes until a second replica's limit is "
        "reached; give all replicas the same limit, and start any that is down",
        count_retained_bytes() - get_max_bytes(), get_max_bytes());
  }
  const bool is_full = count_retained_bytes() > get_expiry_bytes();
  const Epoch size_vote = apply_size_limit(open_epoch, epochs);
  const Epoch requested_vote = std::max(apply_age_limit(open_epoch, epochs), size_vote);
  Epoch vote = apply_hold_timeout(requested_vote, apply_hold(requested_vote, epochs));
  if (blocking_epoch_ && size_vote > std::max(vote, vote_.load()) &&
      store_.get_elapsed_us() - blocking_start_us_ >= kMaxHeldEpochCount * timing_.epoch_us) {
    log_warning(
        "voting to delete epochs {} to {} without their long-term totals, because the store "
        "exceeds its size limit of {} bytes",
        *blocking_epoch_, size_vote, get_max_bytes());
    vote = size_vote;
  }
  vote_ = std::max(vote_.load(), vote);
  for (const Resolution resolution : kResolutions) {
    const uint64_t share_bytes = get_max_bytes() / 100 * kMaxTotalsPercents[resolution];
    update_totals_vote(open_epoch, resolution, is_full ? share_bytes : UINT64_MAX);
  }
}

Epoch RetentionPolicy::apply_hold(Epoch requested_vote, std::span<const EpochUsage> epochs) {
  if (totals_.hold == nullptr) return requested_vote;
  const std::optional<Epoch> held_epoch = totals_.hold->find_held_epoch(
      store_.get_first_served_epoch(), requested_vote,
      store_.list_served_epochs(kFirstTimedEpoch, requested_vote + 1));
  const auto blocking_epoch = count_retained_bytes() > get_max_bytes() ? held_epoch : std::nullopt;
  if (std::exchange(blocking_epoch_, blocking_epoch) != blocking_epoch) {
    blocking_start_us_ = store_.get_elapsed_us();
  }
  if (!held_epoch) return requested_vote;
  // A vote also hides the epoch that it names. The predecessor of the held epoch stays served too,
  // because only then does a change of it show.
  const auto end = std::ranges::lower_bound(epochs, *held_epoch - 2, {}, &EpochUsage::epoch);
  return end == epochs.begin() ? kFirstTimedEpoch : std::prev(end)->epoch + 1;
}

Epoch RetentionPolicy::apply_hold_timeout(Epoch requested_vote, Epoch held_vote) {
  const int64_t now_us = store_.get_elapsed_us();
  Epoch vote = held_vote;
  if (timed_vote_ > std::max(held_vote, get_vote())) {
    if (now_us - timed_vote_start_us_ < kMaxHoldUs) return held_vote;
    vote = std::min(timed_vote_, requested_vote);
    log_warning("voting to delete the epochs up to {} after waiting a day for long-term totals",
                vote);
  }
  timed_vote_ = requested_vote;
  timed_vote_start_us_ = now_us;
  return vote;
}

// A day's five-minute totals stay until its hourly ones exist, and those stay at least as long.
void RetentionPolicy::update_totals_vote(Epoch open_epoch, Resolution resolution,
                                         uint64_t max_bytes) {
  constexpr int64_t kDayLengthUs = 86'400 * kSecondUs;
  const Epoch day_count = totals_.day_counts[resolution];
  const Epoch today =
      get_totals_partition(resolution, timing_.get_start_us(open_epoch) / kDayLengthUs);
  const Epoch first = std::max(get_vote(resolution), get_totals_partition(resolution, 0));
  for (const EpochSelection& selection : store_.select_epochs(first, today - 1)) {
    const Epoch partition = selection.epoch;
    const bool is_old =
        partition + day_count < today &&
        store_.get_min_age_us(partition) >= static_cast<int64_t>(day_count) * kDayLengthUs;
    if (!is_old && store_.count_partition_bytes(partition, today) <= max_bytes) return;
    const Epoch other =
        get_totals_partition(resolution == kHourly ? kFiveMinutes : kHourly, partition);
    const bool has_other = !store_.select_epochs(other, other).empty();
    if (has_other == (resolution == kHourly)) return;
    if (!is_old) {
      log_warning(
          "voting to delete the oldest day of {} totals before its retention age, because the "
          "store is full and they exceed {} bytes",
          resolution == kHourly ? "hourly" : "five-minute", max_bytes);
    }
    totals_votes_[resolution] = partition + 1;
  }
}

// The first epoch that is young enough by its number. It is the predecessor of the oldest served
// one.
Epoch RetentionPolicy::get_first_recent_epoch(Epoch open_epoch) const {
  const Epoch retained_count =
      std::max(static_cast<Epoch>(retention_us_ / timing_.epoch_us) + 2, kProtectedEpochCount);
  return std::max(open_epoch, kFirstTimedEpoch + retained_count) - retained_count;
}

// The store's clock must agree, so that a wrong admitted time deletes no history.
Epoch RetentionPolicy::apply_age_limit(Epoch open_epoch, std::span<const EpochUsage> epochs) const {
  Epoch end = kFirstTimedEpoch;
  for (size_t index = 0; index < epochs.size(); ++index) {
    const EpochUsage& usage = epochs[index];
    // Deleting an epoch also hides the next one.
    const bool has_young_successor = index + 1 < epochs.size() &&
                                     epochs[index + 1].epoch == usage.epoch + 1 &&
                                     epochs[index + 1].min_age_us < retention_us_;
    if (usage.epoch >= get_first_recent_epoch(open_epoch) ||
        usage.min_age_us < retention_us_ + timing_.epoch_us || has_young_successor) {
      break;
    }
    end = usage.epoch + 1;
  }
  return end;
}

uint64_t RetentionPolicy::get_expiry_bytes() const {
  const uint64_t max_bytes = get_max_bytes();
  return max_bytes - max_bytes / 100 * kExpiryMarginPercent;
}

Epoch RetentionPolicy::apply_size_limit(Epoch open_epoch,
                                        std::span<const EpochUsage> epochs) const {
  const uint64_t expiry_bytes = get_expiry_bytes();
  uint64_t used_bytes = count_retained_bytes();
  Epoch end = kFirstTimedEpoch;
  for (const EpochUsage& usage : epochs) {
    if (used_bytes <= expiry_bytes || usage.epoch + kProtectedEpochCount >= open_epoch) break;
    used_bytes -= usage.bytes + usage.run_bytes;
    end = usage.epoch + 1;
  }
  return end;
}

}  // namespace flowstitch::collector

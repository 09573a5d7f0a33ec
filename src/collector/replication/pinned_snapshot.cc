#include "collector/replication/pinned_snapshot.h"

#include <algorithm>

namespace flowstitch {

std::optional<collector::QuorumResult> PinnedSnapshot::select_epochs(
    const collector::LocalStore& store, Epoch first, Epoch last) const {
  if (&store != &store_ || first > last || first < result_.first || last > result_.last) {
    return std::nullopt;
  }
  {
    const std::scoped_lock lock(mutex_);
    if (excluded_epochs_.lower_bound(first) != excluded_epochs_.upper_bound(last)) {
      return std::nullopt;
    }
  }
  constexpr auto kEpoch = &collector::EpochSelection::epoch;
  return collector::QuorumResult{
      .selections = {std::ranges::lower_bound(result_.selections, first, {}, kEpoch),
                     std::ranges::upper_bound(result_.selections, last, {}, kEpoch)},
      .loss_count = result_.loss_count,
      .first = first,
      .last = last,
      .first_shared_epoch = result_.first_shared_epoch};
}

void PinnedSnapshot::exclude_epoch(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  excluded_epochs_.insert(epoch);
}

}  // namespace flowstitch

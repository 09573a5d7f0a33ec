#include "collector/merge/merge_schedule.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

// After a restart, older epochs almost always have their overlays. A request merges any other.
constexpr size_t kStartupEpochCount = 60;

}  // namespace

void MergeSchedule::update_digests(int64_t now_us, std::vector<EpochDigest> digests) {
  const auto get_sort_key = [](const EpochDigest& entry) {
    return std::pair(entry.epoch, entry.digest);
  };
  std::vector<EpochDigest> changed;
  std::ranges::set_difference(digests, digests_, std::back_inserter(changed), {}, get_sort_key,
                              get_sort_key);
  if (std::exchange(is_first_update_, false) && changed.size() > kStartupEpochCount) {
    changed.erase(changed.begin(), changed.end() - kStartupEpochCount);
  }
  digests_ = std::move(digests);
  for (const EpochDigest& entry : changed) {
    change_times_us_[entry.epoch] = now_us;
    if (std::ranges::binary_search(digests_, entry.epoch + 1, {}, &EpochDigest::epoch)) {
      change_times_us_[entry.epoch + 1] = now_us;
    }
  }
}

std::optional<Epoch> MergeSchedule::pop_due_epoch(int64_t now_us) {
  const auto position = std::ranges::find_if(change_times_us_, [&](const auto& entry) {
    const int64_t unchanged_us = now_us - entry.second;
    return unchanged_us >= max_debounce_us_ ||
           (unchanged_us >= min_debounce_us_ && has_all_manifests_(entry.first));
  });
  if (position == change_times_us_.end()) return std::nullopt;
  return change_times_us_.extract(position).key();
}

}  // namespace flowstitch::collector

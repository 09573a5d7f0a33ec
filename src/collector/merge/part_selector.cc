#include "collector/merge/part_selector.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace flowstitch::collector {

PartSelector::PartSelector(const Timing& timing, Epoch epoch, PathPredicate may_share_path)
    : timing_(timing), epoch_(epoch), may_share_path_(std::move(may_share_path)) {}

bool PartSelector::is_clock_unusable(int64_t clock_error_us) const {
  return clock_error_us > timing_.clock_error_us &&
         clock_error_us > (timing_.epoch_us - timing_.path_delay_us) / 2;
}

int64_t PartSelector::get_guard_us(int64_t first_clock_error_us,
                                   int64_t second_clock_error_us) const {
  return std::max(first_clock_error_us, timing_.clock_error_us) +
         std::max(second_clock_error_us, timing_.clock_error_us) + timing_.path_delay_us;
}

// The history spans the epoch and one configured guard interval on each side. Only a clock beyond
// its bound can put a packet from outside that span into the epoch.
bool PartSelector::is_overlap_within_history(const RecordPart& first,
                                             const RecordPart& second) const {
  const int64_t first_excess_us = first.clock_error_us - timing_.clock_error_us;
  const int64_t second_excess_us = second.clock_error_us - timing_.clock_error_us;
  if (first_excess_us <= 0 && second_excess_us <= 0) return true;
  const auto is_within_epoch = [&](const Counters& counters, int64_t excess_us) {
    excess_us = std::max<int64_t>(excess_us, 0);
    return counters.first_us >= timing_.get_start_us(epoch_) + excess_us &&
           counters.last_us < timing_.get_end_us(epoch_) - excess_us;
  };
  return is_within_epoch(first.counters, first_excess_us) ||
         is_within_epoch(second.counters, second_excess_us);
}

bool PartSelector::are_disjoint(const RecordPart& first, const RecordPart& second) const {
  const int64_t gap_us = std::max(first.counters.first_us, second.counters.first_us) -
                         std::min(first.counters.last_us, second.counters.last_us);
  // Two processes of one router share a clock, but see the same packets if they run at once.
  if (first.context == second.context) return first.incarnation == second.incarnation || gap_us > 0;
  if (gap_us > get_guard_us(first.clock_error_us, second.clock_error_us)) return true;
  return is_overlap_within_history(first, second) &&
         !may_share_path_(first.context, second.context);
}

uint64_t PartSelector::sum_bytes(PartSet parts) const {
  uint64_t bytes = 0;
  for (; parts != 0; parts &= parts - 1) {
    bytes += candidates_[std::countr_zero(parts)]->counters.bytes;
  }
  return bytes;
}

// Branch and bound for a maximum-weight independent set.
void PartSelector::search_sets(PartSet chosen, PartSet available) {
  if (best_set_ != 0 && sum_bytes(chosen | available) <= sum_bytes(best_set_)) return;
  if (available == 0) {
    best_set_ = chosen;
    return;
  }
  const int index = std::countr_zero(available);
  available &= available - 1;
  search_sets(chosen | PartSet{1} << index, available & ~conflicts_[index]);
  if ((available & conflicts_[index]) != 0) search_sets(chosen, available);
}

void PartSelector::select_parts(std::span<RecordPart> parts,
                                std::span<const RecordPart> previous_parts) {
  candidates_.clear();
  for (RecordPart& part : parts) {
    part.is_counted = false;
    const auto is_disjoint = [&](const RecordPart& other) { return are_disjoint(part, other); };
    if (!is_clock_unusable(part.clock_error_us) &&
        std::ranges::all_of(previous_parts, is_disjoint)) {
      candidates_.push_back(&part);
    }
  }
  std::ranges::sort(candidates_, std::greater<>(), [](const RecordPart* part) {
    return std::tuple(part->counters.bytes, part->counters.packets, part);
  });

  const size_t searched_count = std::min(candidates_.size(), kMaxSearchedPartCount);
  for (size_t first = 0; first < searched_count; ++first) {
    conflicts_[first] = 0;
    for (size_t second = first + 1; second < searched_count; ++second) {
      conflicts_[first] |= PartSet{!are_disjoint(*candidates_[first], *candidates_[second])}
                           << second;
    }
  }
  best_set_ = 0;
  search_sets(0, static_cast<PartSet>((uint64_t{1} << searched_count) - 1));

  for (size_t index = 0; index < candidates_.size(); ++index) {
    RecordPart& part = *candidates_[index];
    const auto is_compatible = [&](const RecordPart* other) {
      return !other->is_counted || are_disjoint(part, *other);
    };
    part.is_counted = index < searched_count ? (best_set_ >> index & 1) != 0
                                             : std::ranges::all_of(candidates_, is_compatible);
  }
}

}  // namespace flowstitch::collector

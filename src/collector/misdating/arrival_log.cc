#include "collector/misdating/arrival_log.h"

namespace flowstitch::collector {

void ArrivalLog::set_open_epoch(Epoch open_epoch, bool has_stepped) {
  if (has_stepped) segments_.push_back({.first_epoch = open_epoch});
  segments_.back().last_epoch = open_epoch;
}

void ArrivalLog::add_timely_arrival(const RouterProcess& process, Epoch epoch) {
  if (find_segment_index(process, epoch)) return;
  std::vector<TimelyRange>& ranges = timely_ranges_[process];
  const size_t segment_index = segments_.size() - 1;
  if (ranges.empty() || ranges.back().last_epoch + 1 != epoch ||
      ranges.back().segment_index != segment_index) {
    ranges.push_back({.first_epoch = epoch, .segment_index = segment_index});
  }
  ranges.back().last_epoch = epoch;
}

void ArrivalLog::forget_epochs_before(Epoch epoch) {
  for (auto& [process, ranges] : timely_ranges_) {
    std::erase_if(ranges, [&](const TimelyRange& range) { return range.last_epoch < epoch; });
  }
  std::erase_if(timely_ranges_, [](const auto& entry) { return entry.second.empty(); });
}

bool ArrivalLog::shows_wrong_clock(Epoch epoch, const RouterProcess& suspect,
                                   const RouterProcess& reference) const {
  const std::optional<size_t> reference_index = find_segment_index(reference, epoch);
  if (!reference_index) return false;
  const std::optional<size_t> suspect_index = find_segment_index(suspect, epoch);
  if (!suspect_index) return true;
  const ClockSegment& inner = segments_[*suspect_index];
  const ClockSegment& outer = segments_[*reference_index];
  // The first segment begins with the process, not with a step.
  return *suspect_index > 0 && outer.first_epoch < inner.first_epoch &&
         inner.last_epoch < outer.last_epoch;
}

std::optional<size_t> ArrivalLog::find_segment_index(const RouterProcess& process,
                                                     Epoch epoch) const {
  const auto entry = timely_ranges_.find(process);
  if (entry == timely_ranges_.end()) return std::nullopt;
  for (const TimelyRange& range : entry->second) {
    if (range.first_epoch <= epoch && epoch <= range.last_epoch) return range.segment_index;
  }
  return std::nullopt;
}

}  // namespace flowstitch::collector

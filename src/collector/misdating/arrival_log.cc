#include "collector/misdating/arrival_log.h"

#include <algorithm>

#include "common/batch/byte_io.h"
#include "common/batch/section_file.h"

namespace flowstitch::collector {
namespace {

constexpr SectionFormat kArrivalLogFormat{{'F', 'S', 'A', 'L'}, 1};

}  // namespace

ArrivalLog::ArrivalLog(std::string_view encoded) {
  const SectionReader sections(encoded, kArrivalLogFormat);
  for (ByteCursor cursor(sections.read_section(0)); cursor.get_remaining_size() > 0;) {
    segments_.push_back(cursor.read_value<ClockSegment>());
  }
  is_resuming_ = !segments_.empty();
  for (ByteCursor cursor(sections.read_section(1)); cursor.get_remaining_size() > 0;) {
    const auto router = cursor.read_value<uint16_t>();
    const auto incarnation = cursor.read_value<uint64_t>();
    auto range = cursor.read_value<TimelyRange>();
    if (range.segment_index >= segments_.size()) {
      throw CorruptDataError("segment_index is {}, expected one below {}", range.segment_index,
                             segments_.size());
    }
    // In the last epochs, another recording may have arrived on time after the process had ended.
    if (range.segment_index + 1 == segments_.size()) {
      range.last_epoch =
          std::min(range.last_epoch, segments_.back().last_epoch - kUploadEpochCount - 1);
    }
    if (range.first_epoch <= range.last_epoch) {
      timely_ranges_[{router, incarnation}].push_back(range);
    }
  }
}

std::string ArrivalLog::encode_log() const {
  SectionWriter writer(kArrivalLogFormat);
  append_values(segments_, writer.get_output());
  writer.end_section();
  for (const auto& [process, ranges] : timely_ranges_) {
    for (const TimelyRange& range : ranges) {
      append_value(process.first, writer.get_output());
      append_value(process.second, writer.get_output());
      append_value(range, writer.get_output());
    }
  }
  writer.end_section();
  return writer.finish_file();
}

void ArrivalLog::set_open_epoch(Epoch open_epoch, bool has_stepped) {
  // Downtime looks like a step forward, so only a step back is evidence across a restart.
  if (std::exchange(is_resuming_, false)) has_stepped = open_epoch < segments_.back().last_epoch;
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
  // The first segment begins with the log, not with a step.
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

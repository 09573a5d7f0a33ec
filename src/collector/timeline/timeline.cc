#include "collector/timeline/timeline.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

Role get_timing_role(size_t phase) {
  return phase <= pb::PhaseTime::SAVED ? Role::kRouter : Role::kCollector;
}

}  // namespace

bool Timeline::is_retained(int64_t now_us, Epoch epoch) const {
  const Epoch open_epoch = timing_.get_epoch(now_us);
  return epoch <= open_epoch && epoch + kTimelineEpochCount >= open_epoch;
}

void Timeline::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kTimeline) return;
  const auto header = parse_proto<pb::PhaseTimes>(message.header.view());
  const std::lock_guard lock(mutex_);
  for (const pb::PhaseTime& time : header.times()) {
    if (!pb::PhaseTime::Phase_IsValid(time.phase()) || !is_retained(now_us, time.epoch())) continue;
    if (source.role != get_timing_role(time.phase())) {
      throw InputError("its role does not time the phase {}", kPhaseNames[time.phase()]);
    }
    NodeDelays& delays = epochs_[time.epoch()][time.phase()];
    if (delays.size() <= source.index) delays.resize(source.index + 1);
    // Messages may be reordered, and a repeated phase only ends later.
    delays[source.index] = std::max(delays[source.index], std::optional(time.delay_us()));
  }
}

void Timeline::handle_tick(int64_t now_us) {
  const std::lock_guard lock(mutex_);
  std::erase_if(epochs_, [&](const auto& entry) { return !is_retained(now_us, entry.first); });
}

EpochTimeline Timeline::summarize_epoch(Epoch epoch, const PhaseDelays& delays) {
  EpochTimeline timeline{epoch};
  for (size_t phase = 0; phase < delays.size(); ++phase) {
    std::vector<std::pair<int64_t, uint16_t>> sorted;
    for (size_t index = 0; index < delays[phase].size(); ++index) {
      if (const auto delay_us = delays[phase][index]) sorted.emplace_back(*delay_us, index);
    }
    if (sorted.empty()) continue;
    std::ranges::sort(sorted);
    const auto get_percentile_us = [&](size_t percent) {
      return sorted[(sorted.size() * percent + 99) / 100 - 1].first;
    };
    timeline.phases[phase] = {get_percentile_us(50), get_percentile_us(90), sorted.back().first,
                              NodeId{get_timing_role(phase), sorted.back().second}, sorted.size()};
  }
  return timeline;
}

std::vector<EpochTimeline> Timeline::list_epochs(Epoch first, Epoch last) const {
  const std::lock_guard lock(mutex_);
  std::vector<EpochTimeline> timelines;
  for (const auto& [epoch, delays] : epochs_) {
    if (epoch >= first && epoch <= last) timelines.push_back(summarize_epoch(epoch, delays));
  }
  return timelines;
}

std::optional<EpochTimeline> Timeline::find_latest_epoch() const {
  const std::lock_guard lock(mutex_);
  const auto latest = std::find_if(epochs_.rbegin(), epochs_.rend(), [](const auto& entry) {
    return !entry.second[pb::PhaseTime::REPORTED].empty();
  });
  if (latest == epochs_.rend()) return std::nullopt;
  return summarize_epoch(latest->first, latest->second);
}

}  // namespace flowstitch::collector

#include "common/timeline/phase_timer.h"

#include <algorithm>

namespace flowstitch {
namespace {

constexpr Epoch kRepeatedEpochCount = 16;

}  // namespace

PhaseTimer::PhaseTimer(const Timing& timing, int64_t start_us, Sender send_to_collectors)
    : timing_(timing),
      send_to_collectors_(std::move(send_to_collectors)),
      first_epoch_(timing.get_epoch(start_us)) {}

void PhaseTimer::record_phase(int64_t now_us, Epoch epoch, Phase phase, bool is_complete) {
  if (epoch < first_epoch_) return;
  const int64_t delay_us = now_us - timing_.get_end_us(epoch);
  const auto [entry, is_new] = entries_.try_emplace({epoch, phase});
  if (!is_new && (entry->second.is_complete || delay_us > timing_.epoch_us)) return;
  entry->second = {delay_us, is_complete};
  if (epoch >= first_epoch_ + kRepeatedEpochCount) first_epoch_ = epoch + 1 - kRepeatedEpochCount;
  std::erase_if(entries_, [&](const auto& other) { return other.first.first < first_epoch_; });

  pb::PhaseTimes message;
  for (const auto& [key, value] : entries_) {
    pb::PhaseTime& time = *message.add_times();
    time.set_epoch(key.first);
    time.set_phase(key.second);
    time.set_delay_us(value.delay_us);
  }
  send_to_collectors_(make_message(Channel::kTimeline, message));
}

}  // namespace flowstitch

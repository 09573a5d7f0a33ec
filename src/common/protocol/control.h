// Rules of control.proto that several roles apply.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "common/protocol/control.pb.h"

namespace flowstitch {

// The period of a router's load reports.
inline int64_t get_report_interval_us(const Timing& timing) {
  constexpr int64_t kReportsPerEpoch = 60;
  return std::clamp(timing.epoch_us / kReportsPerEpoch, 100 * kMillisecondUs, kSecondUs);
}

inline uint32_t get_hash_key_id(const pb::HashKeySchedule& schedule, Epoch epoch) {
  const bool is_rotated = schedule.next_key_id() != 0 && epoch >= schedule.next_key_epoch();
  return is_rotated ? schedule.next_key_id() : schedule.key_id();
}

// The same keys for `epoch` and later ones, without a rotation that has passed.
inline pb::HashKeySchedule omit_former_key(const pb::HashKeySchedule& schedule, Epoch epoch) {
  if (schedule.next_key_id() == 0 || epoch < schedule.next_key_epoch()) return schedule;
  pb::HashKeySchedule result;
  result.set_key_id(schedule.next_key_id());
  result.set_key_check(schedule.next_key_check());
  return result;
}

}  // namespace flowstitch

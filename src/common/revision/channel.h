// Internal to revision/.
#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "common/protocol/message.h"

namespace flowstitch {

// The period of a node's reports, and of its attempts to obtain or apply a revision.
inline int64_t get_node_report_interval_us(const Timing& timing) {
  constexpr int64_t kReportsPerEpoch = 12;
  return std::clamp(timing.epoch_us / kReportsPerEpoch, kSecondUs, 5 * kSecondUs);
}

}  // namespace flowstitch

// The partitions of the long-term totals: one per resolution and UTC day.
#pragma once

#include <array>

#include "common/protocol/object.h"

namespace flowstitch {

enum Resolution : uint8_t { kFiveMinutes, kHourly };
inline constexpr std::array kResolutions = {kFiveMinutes, kHourly};

template <typename Value>
using ByResolution = std::array<Value, kResolutions.size()>;

// Days are counted from 1970 modulo this number, so partitions ascend with time until 2079.
inline constexpr Epoch kTotalsDayCount = 20'000;
static_assert(kFirstTotalsPartition + kResolutions.size() * kTotalsDayCount == kFirstTimedEpoch);

constexpr Epoch get_totals_partition(Resolution resolution, Epoch day) {
  return kFirstTotalsPartition + resolution * kTotalsDayCount + day % kTotalsDayCount;
}

constexpr Epoch get_last_totals_partition(Resolution resolution) {
  return get_totals_partition(resolution, kTotalsDayCount - 1);
}

constexpr bool is_totals_partition(Epoch epoch) {
  return epoch >= kFirstTotalsPartition && epoch < kFirstTimedEpoch;
}

constexpr Resolution get_resolution(Epoch partition) {
  return static_cast<Resolution>((partition - kFirstTotalsPartition) / kTotalsDayCount);
}

}  // namespace flowstitch

// The constants of top.proto. journal/live-view.md gives the reasons for their values.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/base/time.h"

namespace flowstitch {

using TopWindow = int64_t;

inline constexpr int64_t kTopWindowUs = 250 * kMillisecondUs;
inline constexpr TopWindow kMaxTopWindowCount = 20;  // In one answer.
// Routers and collectors keep this many reports.
inline constexpr size_t kRetainedTopReportCount = kMaxTopWindowCount + 4;
inline constexpr int64_t kTopLeaseUs = 5 * kSecondUs;
inline constexpr size_t kMaxPinnedAddressCount = 128;          // Per collector and direction.
inline constexpr size_t kMaxTopReportBytes = size_t{1} << 20;  // Far above that of full sketches.

// The order of TopAddresses::majorities.
enum TopField : uint8_t { kTopProtocol, kTopSourcePort, kTopDestinationPort, kTopFieldCount };

enum TopDirection : uint8_t { kTopDestinations, kTopSources, kTopDirectionCount };

}  // namespace flowstitch

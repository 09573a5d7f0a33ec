#pragma once

#include <cstdint>

namespace flowstitch {

// A pb::RoutingHistory of this version makes the history of its epoch incomplete, whatever other
// objects span it. See docs/formats/routing-history.md.
inline constexpr uint32_t kHistoryRetractionFormatVersion = 2;

}  // namespace flowstitch

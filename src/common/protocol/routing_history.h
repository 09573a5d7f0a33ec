// The format versions of pb::RoutingHistory. See docs/formats/routing-history.md.
#pragma once

#include <cstdint>

namespace flowstitch {

inline constexpr uint32_t kFlatHistoryFormatVersion = 1;
// Makes the history of its epoch incomplete, whatever other objects span it.
inline constexpr uint32_t kHistoryRetractionFormatVersion = 2;
inline constexpr uint32_t kAreaHistoryFormatVersion = 3;  // The one that feeds write.

}  // namespace flowstitch

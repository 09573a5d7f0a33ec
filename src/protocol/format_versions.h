// The format_version fields of stored messages that one module writes and another reads.
#pragma once

#include <cstdint>

namespace flowstitch {

inline constexpr uint32_t kManifestFormatVersion = 1;
inline constexpr uint32_t kRoutingHistoryFormatVersion = 1;

}  // namespace flowstitch

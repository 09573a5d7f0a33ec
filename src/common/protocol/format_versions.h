// The format_version fields of stored messages that one module writes and another reads.
#pragma once

#include <cstdint>

namespace flowstitch {

inline constexpr uint32_t kManifestFormatVersion = 2;

// Rises whenever the same objects can merge to other flows. That changes every revision, and so
// outdates overlays and billing totals. Release 0.1.0 has version 0.
inline constexpr uint32_t kMergeRulesVersion = 3;

}  // namespace flowstitch

// The format_version fields of stored messages that one module writes and another reads.
#pragma once

#include <cstdint>

namespace flowstitch {

inline constexpr uint32_t kManifestFormatVersion = 1;
// A reader of format 1 would ignore the class table, and overstate the coverage of the worst class.
inline constexpr uint32_t kClassManifestFormatVersion = 2;
inline constexpr uint32_t kRoutingHistoryFormatVersion = 1;

// Rises whenever the same objects can merge to other flows. That changes every revision, and so
// outdates overlays and billing totals. Release 0.1.0 has version 0.
inline constexpr uint32_t kMergeRulesVersion = 1;

inline uint32_t get_manifest_format_version(uint64_t class_table_id) {
  return class_table_id == 0 ? kManifestFormatVersion : kClassManifestFormatVersion;
}

}  // namespace flowstitch

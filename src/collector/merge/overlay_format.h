// The layout of the file that merge writes for an epoch. See docs/formats/overlay.md.
#pragma once

#include <cstdint>

#include "common/batch/section_file.h"

namespace flowstitch::collector {

inline constexpr SectionFormat kOverlayFormat{{'F', 'S', 'O', 'V'}, 3};

// The sum of the flows' bytes follows in the same section, except in releases up to 0.6.0.
struct OverlayHeader {
  uint64_t revision = 0;
  uint64_t record_count = 0;
  uint64_t flow_count = 0;
};

inline constexpr size_t kOverlayHeaderSection = 0;
// One section per batch. Releases up to 0.4.0 wrote further sections, which readers ignore.
inline constexpr size_t kFirstBatchOverlaySection = 1;

}  // namespace flowstitch::collector

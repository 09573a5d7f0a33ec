// The layout that the batch encoder and reader share. See docs/formats/batch.md.
#pragma once

#include <cstdint>

#include "common/batch/batch_encoder.h"
#include "common/batch/section_file.h"

namespace flowstitch {

inline constexpr SectionFormat kBatchFormat{{'F', 'S', 'B', 'T'}, 1};

// The columns with one value per record, in stored order. Counters are totals over all parts.
enum class BatchColumn {
  kDestinationIndex,
  kSourcePort,
  kDestinationPort,
  kProtocol,
  kTcpFlags,
  kVersion,
  kHops,
  kPackets,
  kBytes,
  kFirstUs,
  kDurationUs,
};
inline constexpr size_t kBatchColumnCount = static_cast<size_t>(BatchColumn::kDurationUs) + 1;

inline constexpr size_t kBatchHeaderSection = 0;
inline constexpr size_t kSourceDictionarySection = 1;
inline constexpr size_t kSourceRunSection = 2;
inline constexpr size_t kDestinationDictionarySection = 3;
inline constexpr size_t kFirstColumnSection = 4;
// One section follows for each part index from 1 that some record has.
inline constexpr size_t kFirstSplitSection = kFirstColumnSection + kBatchColumnCount;

}  // namespace flowstitch

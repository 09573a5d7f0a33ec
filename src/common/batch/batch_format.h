// The layout that the batch encoder and reader share. See docs/formats/batch.md.
#pragma once

#include <cstdint>

#include "common/batch/batch_encoder.h"
#include "common/batch/section_file.h"

namespace flowstitch {

inline constexpr SectionFormat kBatchFormat{{'F', 'S', 'B', 'T'}, 2};
// Releases 0.1.0 to 0.3.0 wrote this version, which has no TTLs.
inline constexpr uint32_t kLegacyBatchVersion = 1;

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
inline constexpr size_t kTtlSection = kFirstColumnSection + kBatchColumnCount;
// One section follows for each part index of the records that have several parts.
inline constexpr size_t kFirstPartSection = kTtlSection + 1;
inline constexpr size_t kFirstLegacyPartSection = kTtlSection;

}  // namespace flowstitch

// The sections of a batch that divide records into parts. See docs/formats/batch.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "common/batch/column.h"
#include "common/flow/record.h"

namespace flowstitch {

// The value of a TTL column.
inline uint32_t pack_ttl(const RecordPart& part) {
  return part.lookback_level << 24 | part.ttl.label << 16 | part.ttl.max << 8 | part.ttl.min;
}
inline uint8_t unpack_lookback_level(uint64_t bits) {
  return std::min<uint64_t>(bits >> 24, kMaxLookbackLevel);
}
inline TtlRange unpack_ttl(uint64_t bits) {
  return {static_cast<uint8_t>(bits), static_cast<uint8_t>(bits >> 8),
          static_cast<uint8_t>(bits >> 16)};
}

// A section holds the parts that have one index in their records. Its candidates are the records
// of the preceding section, or all rows for the first section.
class PartColumnsBuilder {
 public:
  PartColumnsBuilder(size_t candidate_count, size_t part_count);

  // `candidate` must ascend. `record_first_us` is the least time of the part's record. Returns
  // the record's number as a candidate of the next section.
  size_t add_part(size_t candidate, const RecordPart& part, int64_t record_first_us);
  // Consumes the parts.
  void append_to(std::string& output);

 private:
  RankBitmapBuilder has_part_;
  std::vector<uint64_t> packets_;
  std::vector<uint64_t> bytes_;
  std::vector<uint64_t> offsets_us_;
  std::vector<uint64_t> durations_us_;
  std::vector<uint32_t> ttls_;
};

// A view of the output of PartColumnsBuilder.
class PartColumns {
 public:
  // Throws CorruptDataError.
  PartColumns(ByteCursor& cursor, uint32_t candidate_count);

  uint32_t get_part_count() const { return part_count_; }
  bool has_part(uint32_t candidate) const { return has_part_.get_bit(candidate); }
  // The index of the part of `candidate`, which is also its number in the next section.
  uint32_t get_index(uint32_t candidate) const { return has_part_.get_rank(candidate); }
  RecordPart read_part(uint32_t index, int64_t record_first_us) const;

 private:
  RankBitmap has_part_;
  uint32_t part_count_;
  Column packets_;
  Column bytes_;
  Column offsets_us_;
  Column durations_us_;
  Column ttls_;
};

// The same for format version 1, which has no TTLs and no section for part 0.
class LegacyPartColumns {
 public:
  // Throws CorruptDataError.
  LegacyPartColumns(ByteCursor& cursor, uint32_t record_count);

  // If `row` has a part in this section, subtracts it from parts[0] and appends it to `parts`.
  bool extract_part(uint32_t row, std::vector<RecordPart>& parts) const;

 private:
  RankBitmap has_part_;
  Column packets_;
  Column bytes_;
  Column first_us_;
  Column previous_last_us_;
};

}  // namespace flowstitch

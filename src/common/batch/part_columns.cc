#include "common/batch/part_columns.h"

#include <utility>

namespace flowstitch {

PartColumnsBuilder::PartColumnsBuilder(size_t candidate_count, size_t part_count)
    : has_part_(candidate_count) {
  for (auto* values : {&packets_, &bytes_, &offsets_us_, &durations_us_})
    values->reserve(part_count);
  ttls_.reserve(part_count);
}

size_t PartColumnsBuilder::add_part(size_t candidate, const RecordPart& part,
                                    int64_t record_first_us) {
  has_part_.set_bit(candidate, true);
  packets_.push_back(part.packets);
  bytes_.push_back(part.bytes);
  offsets_us_.push_back(part.first_us - record_first_us);
  durations_us_.push_back(part.last_us - part.first_us);
  ttls_.push_back(pack_ttl(part));
  return ttls_.size() - 1;
}

void PartColumnsBuilder::append_to(std::string& output) {
  has_part_.append_to(output);
  for (auto* values : {&packets_, &bytes_, &offsets_us_, &durations_us_}) {
    append_column(std::move(*values), ColumnEncoding::kSparse, output);
  }
  append_column({ttls_.begin(), ttls_.end()}, ColumnEncoding::kDictionary, output);
}

PartColumns::PartColumns(ByteCursor& cursor, uint32_t candidate_count)
    : has_part_(cursor, candidate_count), part_count_(has_part_.get_rank(candidate_count)) {
  for (Column* column : {&packets_, &bytes_, &offsets_us_, &durations_us_, &ttls_}) {
    *column = Column(cursor, part_count_);
  }
}

RecordPart PartColumns::read_part(uint32_t index, int64_t record_first_us) const {
  const uint64_t first_us = record_first_us + offsets_us_.get_value(index);
  const uint64_t last_us = first_us + durations_us_.get_value(index);
  const uint64_t ttl_bits = ttls_.get_value(index);
  return {{packets_.get_value(index), bytes_.get_value(index), static_cast<int64_t>(first_us),
           static_cast<int64_t>(last_us)},
          unpack_ttl(ttl_bits),
          unpack_lookback_level(ttl_bits)};
}

LegacyPartColumns::LegacyPartColumns(ByteCursor& cursor, uint32_t record_count)
    : has_part_(cursor, record_count) {
  for (Column* column : {&packets_, &bytes_, &first_us_, &previous_last_us_}) {
    *column = Column(cursor, has_part_.get_rank(record_count));
  }
}

bool LegacyPartColumns::extract_part(uint32_t row, std::vector<RecordPart>& parts) const {
  if (!has_part_.get_bit(row)) return false;
  const uint32_t index = has_part_.get_rank(row);
  const Counters part{packets_.get_value(index), bytes_.get_value(index),
                      static_cast<int64_t>(first_us_.get_value(index)), parts.back().last_us};
  parts.back().last_us = static_cast<int64_t>(previous_last_us_.get_value(index));
  parts.front().packets -= part.packets;
  parts.front().bytes -= part.bytes;
  parts.push_back({part});
  return true;
}

}  // namespace flowstitch

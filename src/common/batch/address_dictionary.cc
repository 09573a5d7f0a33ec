#include "common/batch/address_dictionary.h"

#include <algorithm>

#include "common/batch/binary_search.h"

namespace flowstitch {

void AddressDictionaryBuilder::append_to(std::string& output) {
  append_value(static_cast<uint32_t>(ipv4_.size()), output);
  append_value(static_cast<uint32_t>(get_size()), output);
  append_column(std::move(ipv4_), ColumnEncoding::kRunLength, output);
  append_column(std::move(ipv6_high_), ColumnEncoding::kRunLength, output);
  append_column(std::move(ipv6_low_), ColumnEncoding::kSparse, output);
}

AddressDictionary::AddressDictionary(ByteCursor& cursor, uint32_t record_count)
    : ipv4_count_(cursor.read_value<uint32_t>()), size_(cursor.read_value<uint32_t>()) {
  if (ipv4_count_ > size_ || size_ > record_count || (size_ == 0 && record_count > 0)) {
    throw CorruptDataError("invalid dictionary size {} for {} records", size_, record_count);
  }
  ipv4_ = Column(cursor, ipv4_count_);
  ipv6_high_ = Column(cursor, size_ - ipv4_count_);
  ipv6_low_ = Column(cursor, size_ - ipv4_count_);
}

NumericAddress AddressDictionary::get_address(uint64_t index) const {
  index = std::min<uint64_t>(index, size_ - 1);
  if (index < ipv4_count_) return {4, ipv4_.get_value(index) << 32, 0};
  return {6, ipv6_high_.get_value(index - ipv4_count_), ipv6_low_.get_value(index - ipv4_count_)};
}

void AddressDictionary::gather_addresses(std::span<const uint64_t> indexes,
                                         NumericAddress* output) const {
  std::array<uint32_t, kBlockSize> ipv4_indexes;
  std::array<uint32_t, kBlockSize> ipv6_indexes;
  size_t ipv4_count = 0;
  size_t ipv6_count = 0;
  for (const uint64_t unchecked_index : indexes) {
    const uint32_t index = std::min<uint64_t>(unchecked_index, size_ - 1);
    ipv4_indexes[ipv4_count] = index;
    ipv6_indexes[ipv6_count] = index - ipv4_count_;
    ipv4_count += index < ipv4_count_;
    ipv6_count += index >= ipv4_count_;
  }
  ValueBlock ipv4;
  ValueBlock high;
  ValueBlock low;
  ipv4_.gather_values({ipv4_indexes.data(), ipv4_count}, ipv4.data());
  ipv6_high_.gather_values({ipv6_indexes.data(), ipv6_count}, high.data());
  ipv6_low_.gather_values({ipv6_indexes.data(), ipv6_count}, low.data());
  ipv4_count = ipv6_count = 0;
  for (const uint64_t index : indexes) {
    if (std::min<uint64_t>(index, size_ - 1) < ipv4_count_) {
      *output++ = {4, ipv4[ipv4_count++] << 32, 0};
    } else {
      *output++ = {6, high[ipv6_count], low[ipv6_count]};
      ++ipv6_count;
    }
  }
}

void AddressDictionary::read_range(uint32_t begin, uint32_t count, NumericAddress* output) const {
  const uint32_t end = begin + count;
  const uint32_t ipv6_begin = std::clamp(ipv4_count_, begin, end);
  ValueBlock high;
  if (begin < ipv6_begin) {
    ipv4_.read_range(begin, ipv6_begin - begin, high.data());
    for (uint32_t index = 0; index < ipv6_begin - begin; ++index) {
      *output++ = {4, high[index] << 32, 0};
    }
  }
  if (ipv6_begin < end) {
    ValueBlock low;
    ipv6_high_.read_range(ipv6_begin - ipv4_count_, end - ipv6_begin, high.data());
    ipv6_low_.read_range(ipv6_begin - ipv4_count_, end - ipv6_begin, low.data());
    for (uint32_t index = 0; index < end - ipv6_begin; ++index) {
      *output++ = {6, high[index], low[index]};
    }
  }
}

void AddressDictionary::read_all(NumericAddress* output) const {
  for (uint32_t begin = 0; begin < size_; begin += kBlockSize) {
    read_range(begin, std::min(kBlockSize, size_ - begin), output + begin);
  }
}

uint32_t AddressDictionary::find_lower_bound(const NumericAddress& address) const {
  return find_partition_point(0, size_,
                              [&](uint32_t index) { return get_address(index) < address; });
}

}  // namespace flowstitch

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/batch/column.h"
#include "common/batch/numeric_key.h"

namespace flowstitch {

class AddressDictionaryBuilder {
 public:
  // Addresses must arrive in ascending order. Both functions ignore a repetition of the last one.
  void add_ipv4_address(uint64_t address) {
    if (ipv4_.empty() || ipv4_.back() != address) ipv4_.push_back(address);
  }

  void add_ipv6_address(uint64_t high, uint64_t low) {
    if (!ipv6_low_.empty() && ipv6_low_.back() == low && ipv6_high_.back() == high) return;
    ipv6_high_.push_back(high);
    ipv6_low_.push_back(low);
  }
  size_t get_size() const { return ipv4_.size() + ipv6_high_.size(); }
  // Leaves the builder empty.
  void append_to(std::string& output);

 private:
  std::vector<uint64_t> ipv4_;
  std::vector<uint64_t> ipv6_high_;
  std::vector<uint64_t> ipv6_low_;
};

// A view of the distinct source or destination addresses of a batch, ascending.
class AddressDictionary {
 public:
  // Throws CorruptDataError unless the dictionary suits a batch of `record_count` records.
  AddressDictionary(ByteCursor& cursor, uint32_t record_count);

  uint32_t get_size() const { return size_; }
  // An index beyond the end, which only a malformed batch has, gives the last address.
  NumericAddress get_address(uint64_t index) const;
  // Like get_address, for up to kBlockSize indexes.
  void gather_addresses(std::span<const uint64_t> indexes, NumericAddress* output) const;

  // Decodes [begin, begin + count), with count <= kBlockSize.
  void read_range(uint32_t begin, uint32_t count, NumericAddress* output) const;
  // `output` must have room for get_size() addresses.
  void read_all(NumericAddress* output) const;

  // Calls `visit` with each address, ascending.
  template <typename Visitor>
  void visit_addresses(Visitor visit) const {
    std::array<NumericAddress, kBlockSize> addresses;
    for (uint32_t begin = 0; begin < size_; begin += kBlockSize) {
      const uint32_t count = std::min(kBlockSize, size_ - begin);
      read_range(begin, count, addresses.data());
      for (uint32_t index = 0; index < count; ++index) visit(addresses[index]);
    }
  }

  // The index of the first address that is not less than `address`, or the size.
  uint32_t find_lower_bound(const NumericAddress& address) const;

 private:
  uint32_t ipv4_count_ = 0;
  uint32_t size_ = 0;
  Column ipv4_;
  Column ipv6_high_;
  Column ipv6_low_;
};

}  // namespace flowstitch

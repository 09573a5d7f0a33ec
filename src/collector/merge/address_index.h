// Finds the batches of an epoch that may hold an address, with one contiguous read.
//
// Each batch has a Bloom filter of its addresses. The filters are cut into the same number of
// slices by address hash, and one section holds the same slice of every filter.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/merge/batch_keys.h"

namespace flowstitch::collector {

class AddressIndexBuilder {
 public:
  // Each batch must then be added.
  explicit AddressIndexBuilder(std::span<const BatchReader> batches);

  // Threads may add different batches at once.
  void add_batch(size_t batch_index, const BatchKeys& keys);

  // No section may follow the index.
  void write_sections(SectionWriter& writer) const;

 private:
  size_t slice_count_ = 0;
  std::vector<std::vector<uint64_t>> filters_;
};

// Returns the ascending indexes of the batches that may have any of `addresses` as a source or a
// destination. The index starts at `first_section`. Throws CorruptDataError.
std::vector<size_t> search_address_index(const SectionReader& sections, size_t first_section,
                                         size_t batch_count,
                                         std::span<const NumericAddress> addresses);

}  // namespace flowstitch::collector

// Finds the batches of an epoch that may hold an address, with one contiguous read.
//
// Each batch has a Bloom filter of its addresses. The filters are cut into the same number of
// slices by address hash, and one section holds the same slice of every filter.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "batch/batch_reader.h"

namespace flowstitch {

// Appends the index. No section may follow it.
void write_address_index(std::span<const BatchReader> batches, const ThreadOptions& threads,
                         SectionWriter& writer);

// Returns the ascending indexes of the batches that may have any of `addresses` as a source or a
// destination. The index starts at `first_section`. Throws CorruptDataError.
std::vector<size_t> search_address_index(const SectionReader& sections, size_t first_section,
                                         size_t batch_count,
                                         std::span<const NumericAddress> addresses);

}  // namespace flowstitch

// The entries of the address index: where each address occurs. An address with few records in an
// epoch has copies of its flows, so a search for it opens no batch. See
// docs/formats/index-files.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "collector/index/index_file.h"
#include "common/batch/address_range.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

// The values are stored.
enum class PostingType : uint8_t {
  kBatch = 0,            // Any number of the batch's records have the address.
  kSecondaryRecord = 1,  // One record, which represents no flow.
  kSourceCopy = 2,       // One record, whose flow follows. The address is its source.
  kDestinationCopy = 3,
};
inline constexpr unsigned kPostingTypeWidth = 2;
// About 10 MB for each thread of a search. So many flows lie in most batches of an hour.
inline constexpr size_t kMaxCollectedCopyCount = 100'000;

inline SortKey make_posting_key(const NumericAddress& address) {
  return {address.ip_version, address.high, address.low};
}

// Appends `flow` without the address that the entry's key gives.
void append_flow_copy(const FlowRow& flow, PostingType type, int64_t epoch_us, std::string& output);

// The rows of one epoch that have an address in some ranges.
struct AddressRows {
  std::vector<uint32_t> batch_indexes;  // Ascending. These batches must be read.
  std::vector<FlowRow> flows;           // Those of the other batches, by router and key.
  std::optional<uint64_t> revision;     // Of the indexed merge. Read only if a batch must be.
};

// Returns one element for each of `epochs`, or nothing if the ranges have so many copies that a
// scan is cheaper. Without `uses_copies`, the batches have all matching records. `ranges` is
// ascending and disjoint. Throws CorruptDataError.
std::optional<std::vector<AddressRows>> find_address_rows(const IndexFile& file,
                                                          std::span<const EpochIdentity> epochs,
                                                          std::span<const SortKeyRange> ranges,
                                                          bool uses_copies);

}  // namespace flowstitch::collector

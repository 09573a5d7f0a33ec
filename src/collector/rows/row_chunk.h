#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "collector/rows/sorted_segment.h"
#include "common/batch/address_dictionary.h"
#include "common/rows/field.h"

namespace flowstitch::collector {

enum class Endpoint { kSource, kDestination };
inline constexpr std::array kEndpoints = {Endpoint::kSource, Endpoint::kDestination};

// By Endpoint and dictionary index. An endpoint's vector is empty if none of its addresses match.
using EndpointMatches = std::array<std::vector<uint8_t>, kEndpoints.size()>;
// By position in a RowSelection.
using RowMatches = std::array<bool, kBlockSize>;

// Stored flows or records, read in blocks of columns. Its readers do not know the stored layout,
// and its rows may differ in epoch and router. Not thread-safe. Every function may throw
// CorruptDataError.
class RowChunk {
 public:
  virtual ~RowChunk() = default;

  // Rows are numbered below this. Some numbers may not be selected.
  virtual uint32_t get_row_count() const = 0;
  // The value of `field` if the layout makes it equal in all rows.
  virtual std::optional<uint64_t> find_constant(Field field) const = 0;
  // Null if the layout has no sorted dictionaries.
  virtual const AddressDictionary* find_dictionary(Endpoint endpoint) const = 0;
  // Null if the chunk belongs to none.
  virtual const SortedSegment* find_segment() const { return nullptr; }

  // Both replace `rows` with the chunk's rows in [begin, end), which spans at most kBlockSize.
  virtual void select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) = 0;
  // Only those with a matching address. Requires dictionaries, as match_addresses does.
  virtual void select_rows_by_address(const EndpointMatches& matches, uint32_t begin, uint32_t end,
                                      std::vector<uint32_t>& rows);

  // Each writes one element per selected row. `field` is at most Field::kLastUs, and an address
  // gives indexes into its dictionary. Without one, it gives numbers that differ if the addresses
  // do.
  virtual void read_values(Field field, RowSelection rows, ValueBlock& values) = 0;
  virtual void read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) = 0;
  // The result is valid until the next call. The times and hops among `unused_fields` may be 0.
  virtual std::span<const FlowRow> read_rows(RowSelection rows,
                                             std::span<const Field> unused_fields) = 0;

  // Passes all rows, in non-empty selections.
  void visit_blocks(const std::function<void(RowSelection rows)>& visit);
  RowMatches match_addresses(const EndpointMatches& matches, RowSelection rows);
};

constexpr Field get_address_field(Endpoint endpoint) {
  return endpoint == Endpoint::kSource ? Field::kSrcAddr : Field::kDstAddr;
}

constexpr Endpoint get_endpoint(Field field) {
  return field == Field::kSrcAddr || std::ranges::count(kSourceRouteFields, field) > 0
             ? Endpoint::kSource
             : Endpoint::kDestination;
}

}  // namespace flowstitch::collector

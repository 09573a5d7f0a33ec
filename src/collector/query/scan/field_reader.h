#pragma once

#include <array>
#include <map>
#include <vector>

#include "collector/bgp/route_lookup.h"
#include "collector/rows/row_chunk.h"
#include "common/protocol/object_store.h"
#include "common/rows/field.h"
#include "common/rows/prefix_lengths.h"

namespace flowstitch::collector {

// A field that identifies groups, possibly at a lower resolution than it is stored.
struct KeyField {
  Field field = Field::kEpoch;
  PrefixLengths prefix_lengths;  // For an address.
  uint64_t epoch_step = 1;       // An epoch is rounded down to a multiple of this.

  bool operator==(const KeyField&) const = default;
};

// The value of a KeyField. Only the member that suits the field has a meaning.
struct KeyValue {
  uint64_t number = 0;
  NumericAddress address;
};

using AddressBlock = std::array<NumericAddress, kBlockSize>;

void clear_host_bits(const PrefixLengths& lengths, std::span<NumericAddress> addresses);

// Decodes the stored and the derived fields of one chunk. Not thread-safe. Each function writes one
// element per selected row, and may throw CorruptDataError.
class FieldReader {
 public:
  // `snapshot` may be null unless get_snapshot is called, and `routes` unless a route field is
  // read.
  FieldReader(RowChunk& chunk, const EpochSnapshot* snapshot, const RouteLookup* routes)
      : chunk_(chunk), snapshot_(snapshot), routes_(routes) {}

  RowChunk& get_chunk() const { return chunk_; }
  // All objects of the chunk's epoch, which is then only one.
  const EpochSnapshot& get_snapshot() const { return *snapshot_; }

  // For an address, the values are indexes into its dictionary.
  void read_values(Field field, RowSelection rows, ValueBlock& values);
  void read_key_values(const KeyField& key, RowSelection rows, ValueBlock& values);
  void read_key_addresses(const KeyField& key, RowSelection rows, AddressBlock& addresses);
  // hash_address of each result of read_key_addresses, with seed 0. All calls for one field must
  // have the same prefix lengths.
  void read_address_hashes(const KeyField& key, RowSelection rows, ValueBlock& hashes);

 private:
  struct RouteCache {
    std::vector<uint64_t> dictionary_values;
    // Those of the last lookup.
    std::vector<uint32_t> rows;
    std::vector<uint64_t> values;
  };

  // Calls `convert(addresses, output)` once per dictionary entry, unless few rows are selected.
  template <typename Converter>
  void convert_addresses(Endpoint endpoint, RowSelection rows, Converter convert,
                         std::vector<uint64_t>& cache, ValueBlock& values);
  void read_route_values(Field field, RowSelection rows, ValueBlock& values);
  void look_up_routes(Field field, RowSelection rows, RouteCache& cache, ValueBlock& values);
  void read_duration_ms(RowSelection rows, ValueBlock& values);
  // dividend * factor / divisor, or 0 if the divisor is 0.
  void read_ratio(Field dividend, uint64_t factor, Field divisor, RowSelection rows,
                  ValueBlock& values);

  RowChunk& chunk_;
  const EpochSnapshot* snapshot_;
  const RouteLookup* routes_;
  // By Endpoint and dictionary index.
  std::array<std::vector<uint64_t>, 2> address_hashes_;
  std::map<Field, RouteCache> route_caches_;
};

}  // namespace flowstitch::collector

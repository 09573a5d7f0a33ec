// The autonomous system of each address. See docs/address-lists.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/address_list/address_map.h"

namespace flowstitch {

inline constexpr size_t kMaxAsEntryCount = 4'000'000;

struct AsEntry {
  AddressRange range;
  uint32_t as_number = 0;
};

// Immutable. The functions that read input throw InputError.
class AsTable {
 public:
  // Where entries overlap, the smaller one takes precedence.
  explicit AsTable(std::vector<AsEntry> entries);

  // Reads an address list with a column of AS numbers, or a result of encode_table.
  static AsTable parse_table(std::string_view bytes, std::string_view source_name);
  // Also reads a MaxMind DB.
  static AsTable read_table(const std::string& path);

  // Returns 0 for an address that no entry covers.
  uint32_t find_as_number(const NumericAddress& address) const { return map_.find_value(address); }
  // The same for several addresses, whose cache misses overlap.
  void find_as_numbers(std::span<const NumericAddress> addresses, uint64_t* as_numbers) const {
    map_.find_values(addresses, as_numbers);
  }

  // A compact form for requests.
  std::string encode_table() const;

 private:
  AsTable() = default;
  static AsTable decode_table(std::string_view bytes);

  AddressMap map_;
};

// Accepts 64500 and AS64500. Of several origins, as in 64500_64501 or {64500,64501}, it returns the
// first.
std::optional<uint32_t> try_parse_as_number(std::string_view text);

}  // namespace flowstitch

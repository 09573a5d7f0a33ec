#pragma once

#include <string_view>

#include "common/batch/numeric_key.h"

namespace flowstitch {

// The addresses in [first, last], which have one IP version.
struct AddressRange {
  NumericAddress first;
  NumericAddress last;

  bool operator==(const AddressRange&) const = default;
};

// Parses ADDRESS or ADDRESS/LENGTH, ignoring host bits. Throws InputError.
AddressRange parse_address_range(std::string_view text);

// Consecutive addresses of one IP version are consecutive integers.
__uint128_t convert_to_integer(const NumericAddress& address);
NumericAddress convert_to_address(uint64_t ip_version, __uint128_t value);

}  // namespace flowstitch

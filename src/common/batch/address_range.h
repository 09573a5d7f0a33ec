#pragma once

#include <string>
#include <string_view>

#include "common/batch/numeric_key.h"

namespace flowstitch {

inline constexpr uint32_t kIpv4BitCount = 32;
inline constexpr uint32_t kIpv6BitCount = 128;

constexpr uint32_t get_address_bit_count(uint64_t ip_version) {
  return ip_version == 4 ? kIpv4BitCount : kIpv6BitCount;
}

// The addresses in [first, last], which have one IP version.
struct AddressRange {
  NumericAddress first;
  NumericAddress last;

  bool operator==(const AddressRange&) const = default;
};

// `length` must not exceed the bit count of `address`.
AddressRange make_prefix_range(const NumericAddress& address, uint32_t length);

// Parses ADDRESS or ADDRESS/LENGTH, ignoring host bits. An IPv4-mapped address such as
// ::ffff:192.0.2.1 stands for its IPv4 address. Throws InputError.
AddressRange parse_address_range(std::string_view text);

// ADDRESS, ADDRESS/LENGTH or, if `range` is not a prefix, FIRST-LAST.
std::string format_address_range(const AddressRange& range);

// Consecutive addresses of one IP version are consecutive integers.
__uint128_t convert_to_integer(const NumericAddress& address);
NumericAddress convert_to_address(uint64_t ip_version, __uint128_t value);

}  // namespace flowstitch

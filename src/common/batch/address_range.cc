#include "common/batch/address_range.h"

#include <absl/strings/numbers.h>

#include "common/base/error.h"
#include "common/flow/address.h"

namespace flowstitch {
namespace {

constexpr uint32_t kIpv4BitCount = 32;
constexpr uint32_t kIpv6BitCount = 128;

uint32_t get_bit_count(uint64_t ip_version) {
  return ip_version == 4 ? kIpv4BitCount : kIpv6BitCount;
}

}  // namespace

__uint128_t convert_to_integer(const NumericAddress& address) {
  return (__uint128_t{address.high} << 64 | address.low) >>
         (kIpv6BitCount - get_bit_count(address.ip_version));
}

NumericAddress convert_to_address(uint64_t ip_version, __uint128_t value) {
  value <<= kIpv6BitCount - get_bit_count(ip_version);
  return {ip_version, static_cast<uint64_t>(value >> 64), static_cast<uint64_t>(value)};
}

AddressRange parse_address_range(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<ParsedIpAddress> parsed = parse_ip_address(text.substr(0, slash));
  if (!parsed) throw InputError("'{:.60}' is not an IP address or prefix", text);
  const uint32_t bit_count = get_bit_count(parsed->ip_version);
  uint32_t length = bit_count;
  if (slash != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(text.substr(slash + 1)), &length) || length > bit_count)) {
    throw InputError("the length of prefix '{:.60}' is not from 0 to {}", text, bit_count);
  }
  const __uint128_t host_mask =
      length == bit_count ? 0 : ~__uint128_t{0} >> (kIpv6BitCount - bit_count + length);
  const __uint128_t value =
      convert_to_integer(make_numeric_address(parsed->address, parsed->ip_version));
  return {convert_to_address(parsed->ip_version, value & ~host_mask),
          convert_to_address(parsed->ip_version, value | host_mask)};
}

}  // namespace flowstitch

#include "common/batch/address_range.h"

#include <absl/strings/numbers.h>

#include "common/base/error.h"
#include "common/flow/address.h"

namespace flowstitch {
namespace {

constexpr uint32_t kMappedPrefixLength = kIpv6BitCount - kIpv4BitCount;

// Whether `address` lies in ::ffff:0:0/96.
bool is_ipv4_mapped(const NumericAddress& address) {
  return address.ip_version == 6 && address.high == 0 && address.low >> kIpv4BitCount == 0xFFFF;
}

}  // namespace

__uint128_t convert_to_integer(const NumericAddress& address) {
  return (__uint128_t{address.high} << 64 | address.low) >>
         (kIpv6BitCount - get_address_bit_count(address.ip_version));
}

NumericAddress convert_to_address(uint64_t ip_version, __uint128_t value) {
  value <<= kIpv6BitCount - get_address_bit_count(ip_version);
  return {ip_version, static_cast<uint64_t>(value >> 64), static_cast<uint64_t>(value)};
}

AddressRange make_prefix_range(const NumericAddress& address, uint32_t length) {
  const uint32_t host_bit_count = get_address_bit_count(address.ip_version) - length;
  const __uint128_t host_mask =
      host_bit_count == 0 ? 0 : ~__uint128_t{0} >> (kIpv6BitCount - host_bit_count);
  const __uint128_t value = convert_to_integer(address);
  return {convert_to_address(address.ip_version, value & ~host_mask),
          convert_to_address(address.ip_version, value | host_mask)};
}

AddressRange parse_address_range(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<ParsedIpAddress> parsed = parse_ip_address(text.substr(0, slash));
  if (!parsed) throw InputError("'{:.60}' is not an IP address or prefix", text);
  const uint32_t bit_count = get_address_bit_count(parsed->ip_version);
  uint32_t length = bit_count;
  if (slash != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(text.substr(slash + 1)), &length) || length > bit_count)) {
    throw InputError("the length of prefix '{:.60}' is not from 0 to {}", text, bit_count);
  }
  const NumericAddress address = make_numeric_address(parsed->address, parsed->ip_version);
  if (is_ipv4_mapped(address) && length >= kMappedPrefixLength) {
    return make_prefix_range({4, address.low << kIpv4BitCount, 0}, length - kMappedPrefixLength);
  }
  return make_prefix_range(address, length);
}

std::string format_address_range(const AddressRange& range) {
  const auto format_bound = [](const NumericAddress& address) {
    return format_ip_address(address.get_bytes(), address.ip_version);
  };
  const auto& [first, last] = range;
  if (first == last) return format_bound(first);
  const uint32_t length = first.high == last.high ? 64 + std::countl_zero(first.low ^ last.low)
                                                  : std::countl_zero(first.high ^ last.high);
  return range == make_prefix_range(first, length)
             ? fmt::format("{}/{}", format_bound(first), length)
             : fmt::format("{}-{}", format_bound(first), format_bound(last));
}

}  // namespace flowstitch

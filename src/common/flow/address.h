// Conversion between IP addresses and their text form.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/flow/record.h"

namespace flowstitch {

// The buffer size that write_ip_address needs.
inline constexpr size_t kIpAddressTextCapacity = 48;

// Writes a dotted quad, or the RFC 5952 form in hexadecimal groups only, and returns the end of the
// text. Writes no terminator, and may overwrite all kIpAddressTextCapacity bytes at `output`.
char* write_ip_address(char* output, const IpAddress& address, uint8_t ip_version);

std::string format_ip_address(const IpAddress& address, uint8_t ip_version);

struct ParsedIpAddress {
  IpAddress address{};
  uint8_t ip_version = 4;

  bool operator==(const ParsedIpAddress&) const = default;
};

// Returns nullopt unless all of `text` is an IPv4 or IPv6 address.
std::optional<ParsedIpAddress> parse_ip_address(std::string_view text);

}  // namespace flowstitch

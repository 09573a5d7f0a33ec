// The ways in which block lists and analysts write addresses.
#pragma once

#include <optional>
#include <string_view>

#include "common/batch/address_range.h"

namespace flowstitch {

// Accepts ADDRESS, ADDRESS/LENGTH, ADDRESS/MASK, FIRST-LAST and 192.0.2.10-20. An address may have
// octets with leading zeros, which are decimal, and dots written as [.].
std::optional<AddressRange> try_parse_range_notation(std::string_view text);
// Throws InputError instead of returning nothing.
AddressRange parse_range_notation(std::string_view text);

// Removes the port from 192.0.2.1:443 or [2001:db8::1]:443. Returns other text unchanged.
std::string_view remove_port_suffix(std::string_view text);

// Accepts 24, /24, 255.255.255.0 and the wildcard mask 0.0.0.255.
std::optional<uint32_t> try_parse_prefix_length(std::string_view text, uint64_t ip_version);

// Accepts only decimal digits.
std::optional<uint32_t> try_parse_decimal(std::string_view text);

}  // namespace flowstitch

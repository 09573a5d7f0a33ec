// The ways in which block lists and analysts write addresses.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch {

// Accepts ADDRESS, ADDRESS/LENGTH, ADDRESS/MASK, FIRST-LAST and 192.0.2.10-20. An address may have
// octets with leading zeros, which are decimal, and dots written as [.].
std::optional<AddressRange> try_parse_range_notation(std::string_view text);
// Throws InputError instead of returning nothing.
AddressRange parse_range_notation(std::string_view text);

// The IPv4 hosts that a dual-stack server logs as `range`, if that is a proper part of
// ::ffff:0:0/96. The whole prefix is the usual entry of bogon lists, and names no host.
std::optional<AddressRange> find_mapped_ipv4_range(const AddressRange& range);

// Appends `range`, which was parsed from an option's `text`. A result row shows ::ffff:c000:207,
// whereas a server's log shows ::ffff:192.0.2.7, so only the dotted form adds the IPv4 hosts.
void add_searched_range(const AddressRange& range, std::string_view text,
                        std::vector<AddressRange>& ranges);

// Removes the port from 192.0.2.1:443 or [2001:db8::1]:443. Returns other text unchanged.
std::string_view remove_port_suffix(std::string_view text);

// The first address among the words and punctuation of `text`, as in `deny 192.0.2.1;`.
std::optional<std::string> find_mentioned_address(std::string_view text);

// Accepts 24, /24, 255.255.255.0 and the wildcard mask 0.0.0.255.
std::optional<uint32_t> try_parse_prefix_length(std::string_view text, uint64_t ip_version);

// Accepts only decimal digits.
std::optional<uint32_t> try_parse_decimal(std::string_view text);

}  // namespace flowstitch

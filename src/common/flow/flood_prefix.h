// The addresses that describe a flood. See docs/floods.md.
#pragma once

#include <endian.h>

#include <bit>
#include <string>

#include "common/flow/record.h"

namespace flowstitch {

// An address as a number. An IPv4 address has the 32 most significant bits.
using AddressBits = __uint128_t;

inline AddressBits get_address_bits(const IpAddress& address) {
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(address);
  return AddressBits{be64toh(words[0])} << 64 | be64toh(words[1]);
}

inline IpAddress make_ip_address(AddressBits bits) {
  return std::bit_cast<IpAddress>(std::array<uint64_t, 2>{
      htobe64(static_cast<uint64_t>(bits >> 64)), htobe64(static_cast<uint64_t>(bits))});
}

inline AddressBits get_prefix_mask(int length) {
  return length == 0 ? 0 : ~AddressBits{0} << (128 - length);
}

// The flows whose source address, or whose destination address, lies in a prefix.
struct FloodPrefix {
  IpAddress address{};  // The bits after the prefix are 0.
  uint8_t length = 0;
  uint8_t ip_version = 4;
  bool is_source = false;

  auto operator<=>(const FloodPrefix&) const = default;

  bool matches_address(const IpAddress& other, uint8_t other_ip_version) const {
    return other_ip_version == ip_version &&
           (get_address_bits(other) & get_prefix_mask(length)) == get_address_bits(address);
  }
  bool matches_flow(const FlowKey& key) const {
    return matches_address(is_source ? key.src_addr : key.dst_addr, key.ip_version);
  }
  // True if both are on the same side of a flow, and one contains the other.
  bool overlaps(const FloodPrefix& other) const {
    return is_source == other.is_source && (matches_address(other.address, other.ip_version) ||
                                            other.matches_address(address, ip_version));
  }
};

// The prefix of `length` bits of one address of `key`.
inline FloodPrefix make_flood_prefix(const FlowKey& key, bool is_source, int length) {
  const AddressBits bits = get_address_bits(is_source ? key.src_addr : key.dst_addr);
  return {make_ip_address(bits & get_prefix_mask(length)), static_cast<uint8_t>(length),
          key.ip_version, is_source};
}

// Such as "192.0.2.0/24".
std::string format_prefix_address(const FloodPrefix& prefix);
// The term of a filter that selects its flows, such as "dst net 192.0.2.0/24".
std::string format_prefix_filter(const FloodPrefix& prefix);

}  // namespace flowstitch

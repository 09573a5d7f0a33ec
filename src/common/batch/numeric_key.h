// Addresses and flow keys as integers, in the order in which a batch stores them.
#pragma once

#include <endian.h>

#include <bit>
#include <compare>
#include <cstdint>

#include "common/flow/record.h"

namespace flowstitch {

struct NumericAddress {
  uint64_t ip_version = 4;
  uint64_t high = 0;  // An IPv4 address occupies the upper 32 bits.
  uint64_t low = 0;

  auto operator<=>(const NumericAddress&) const = default;

  IpAddress get_bytes() const {
    return std::bit_cast<IpAddress>(std::array<uint64_t, 2>{htobe64(high), htobe64(low)});
  }
};

inline NumericAddress make_numeric_address(const IpAddress& address, uint8_t ip_version) {
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(address);
  return {ip_version, be64toh(words[0]), be64toh(words[1])};
}

struct NumericKey {
  NumericAddress source;
  NumericAddress destination;
  uint16_t src_port = 0;
  uint16_t dst_port = 0;
  uint8_t protocol = 0;

  auto operator<=>(const NumericKey&) const = default;

  FlowKey get_flow_key() const {
    return {source.get_bytes(), destination.get_bytes(),
            src_port,           dst_port,
            protocol,           static_cast<uint8_t>(source.ip_version)};
  }
};

inline NumericKey make_numeric_key(const FlowKey& key) {
  return {make_numeric_address(key.src_addr, key.ip_version),
          make_numeric_address(key.dst_addr, key.ip_version), key.src_port, key.dst_port,
          key.protocol};
}

// A random seed for a hash table whose keys come from packets.
uint64_t generate_hash_seed();

// Adds `value` to `hash`. Stored address indexes depend on this function.
inline uint64_t mix_hash(uint64_t hash, uint64_t value) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const __uint128_t product = static_cast<__uint128_t>(hash ^ value) * kGoldenRatio;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

inline uint64_t hash_address(uint64_t seed, const NumericAddress& address) {
  return mix_hash(mix_hash(seed + address.ip_version, address.high), address.low);
}

}  // namespace flowstitch

#pragma once

#include "common/batch/address_range.h"

namespace flowstitch {

// How many bits of an address of each IP version identify its group.
struct PrefixLengths {
  uint32_t ipv4 = kIpv4BitCount;
  uint32_t ipv6 = kIpv6BitCount;

  bool operator==(const PrefixLengths&) const = default;
  uint32_t get_length(uint64_t ip_version) const { return ip_version == 4 ? ipv4 : ipv6; }
};

}  // namespace flowstitch

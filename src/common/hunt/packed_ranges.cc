#include "common/hunt/packed_ranges.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch {

pb::PackedRanges pack_ranges(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::first);
  pb::PackedRanges packed;
  std::array<__uint128_t, 2> previous_firsts{};
  for (const AddressRange& range : ranges) {
    const bool is_ipv6 = range.first.ip_version == 6;
    const __uint128_t first = convert_to_integer(range.first);
    for (const __uint128_t number :
         {first - previous_firsts[is_ipv6], convert_to_integer(range.last) - first}) {
      if (is_ipv6) {
        packed.add_ipv6(static_cast<uint64_t>(number >> 64));
        packed.add_ipv6(static_cast<uint64_t>(number));
      } else {
        packed.add_ipv4(static_cast<uint32_t>(number));
      }
    }
    previous_firsts[is_ipv6] = first;
  }
  return packed;
}

size_t count_ranges(const pb::PackedRanges& packed) {
  return packed.ipv4_size() / 2 + packed.ipv6_size() / 4;
}

std::vector<AddressRange> unpack_ranges(const pb::PackedRanges& packed) {
  if (packed.ipv4_size() % 2 != 0 || packed.ipv6_size() % 4 != 0) {
    throw InputError("the list ends within a range");
  }
  std::vector<AddressRange> ranges;
  ranges.reserve(count_ranges(packed));
  __uint128_t first = 0;
  const auto add_range = [&](uint64_t ip_version, __uint128_t distance, __uint128_t extent) {
    const __uint128_t max_address = ip_version == 4 ? UINT32_MAX : ~__uint128_t{0};
    if (distance > max_address - first || extent > max_address - first - distance) {
      throw InputError("range {} of the list exceeds the address space", ranges.size() + 1);
    }
    first += distance;
    ranges.push_back(
        {convert_to_address(ip_version, first), convert_to_address(ip_version, first + extent)});
  };
  for (int index = 0; index < packed.ipv4_size(); index += 2) {
    add_range(4, packed.ipv4(index), packed.ipv4(index + 1));
  }
  first = 0;
  const auto get_number = [&](int index) {
    return __uint128_t{packed.ipv6(index)} << 64 | packed.ipv6(index + 1);
  };
  for (int index = 0; index < packed.ipv6_size(); index += 4) {
    add_range(6, get_number(index), get_number(index + 2));
  }
  return ranges;
}

}  // namespace flowstitch

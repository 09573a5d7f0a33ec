#pragma once

#include <cstdint>

namespace flowstitch {

// std::partition_point over the integers in [begin, end). Debian 12's Clang cannot compile
// std::views::iota.
template <typename Predicate>
uint32_t find_partition_point(uint32_t begin, uint32_t end, Predicate is_before) {
  while (begin < end) {
    const uint32_t middle = begin + (end - begin) / 2;
    if (is_before(middle)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace flowstitch

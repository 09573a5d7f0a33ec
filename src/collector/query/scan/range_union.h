#pragma once

#include <algorithm>
#include <vector>

namespace flowstitch::collector {

// Returns the union as ascending, disjoint ranges. A Range has the members `first` and `last`.
template <typename Range>
std::vector<Range> unite_inclusive_ranges(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::first);
  std::vector<Range> united;
  for (const Range& range : ranges) {
    if (united.empty() || united.back().last < range.first) {
      united.push_back(range);
    } else {
      united.back().last = std::max(united.back().last, range.last);
    }
  }
  return united;
}

}  // namespace flowstitch::collector

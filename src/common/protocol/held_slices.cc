#include "common/protocol/held_slices.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace flowstitch {

static_assert(std::endian::native == std::endian::little);

void append_held_slices(const HashRanges& ranges, pb::RouterLoad& load) {
  constexpr uint64_t kWidth = kHashSpaceSize / kHeldSliceCount;
  const auto count_middles_before = [](uint64_t hash) { return (hash + kWidth / 2 - 1) / kWidth; };
  HeldSlices slices{};
  for (const HashRange& range : ranges) {
    const uint64_t end = count_middles_before(range.end);
    for (uint64_t slice = count_middles_before(range.begin); slice < end;) {
      const uint64_t bit_count = std::min(end - slice, 64 - slice % 64);
      slices[slice / 64] |= UINT64_MAX >> (64 - bit_count) << slice % 64;
      slice += bit_count;
    }
  }
  load.mutable_held_slices()->append(reinterpret_cast<const char*>(slices.data()), sizeof(slices));
}

bool has_held_slices(const pb::RouterLoad& load) {
  return load.open_flow_counts_size() == load.hops_size() &&
         load.unheld_time_shares_size() == load.hops_size() &&
         load.held_slices().size() == load.hops_size() * sizeof(HeldSlices);
}

HeldSlices read_held_slices(const pb::RouterLoad& load, int context_index) {
  HeldSlices slices;
  memcpy(slices.data(), load.held_slices().data() + context_index * sizeof(slices), sizeof(slices));
  return slices;
}

}  // namespace flowstitch

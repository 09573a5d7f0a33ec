#include "collector/query/scan/prefix_set.h"

#include <algorithm>
#include <bit>

#include "collector/query/scan/range_union.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kBlocksPerRange = 64;

}  // namespace

PrefixSet::PrefixSet(std::vector<AddressRange> ranges)
    : ranges_(unite_inclusive_ranges(std::move(ranges))) {
  occupied_blocks_.resize(std::bit_ceil(ranges_.size()) * kBlocksPerRange);
  block_shift_ = 64 - std::countr_zero(occupied_blocks_.size());
  for (const AddressRange& range : ranges_) {
    for (size_t index = get_block_index(range.first); index <= get_block_index(range.last);
         ++index) {
      occupied_blocks_[index] = true;
    }
  }
}

}  // namespace flowstitch::collector

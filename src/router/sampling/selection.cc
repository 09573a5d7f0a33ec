#include "router/sampling/selection.h"

namespace flowstitch::router {
namespace {

// Sets the bits in [begin, end).
void set_bit_range(size_t begin, size_t end, std::span<uint64_t> words) {
  while (begin < end) {
    const size_t bit_count = std::min(end - begin, 64 - begin % 64);
    words[begin / 64] |= UINT64_MAX >> (64 - bit_count) << begin % 64;
    begin += bit_count;
  }
}

}  // namespace

Selection::Selection(std::span<const RangesByHops* const> sets, ContextTable& contexts) {
  for (uint32_t set_index = 0; set_index < sets.size(); ++set_index) {
    for (const auto& [hops, ranges] : *sets[set_index]) {
      const ContextIndex context = ranges.empty() ? kNoContext : contexts.find_or_add_context(hops);
      if (context == kNoContext) continue;
      if (set_index > 0) sole_set_ = kNoSet;
      grants_.resize(contexts.get_context_count());
      for (const HashRange& range : ranges) {
        grants_[context].push_back(
            {static_cast<uint32_t>(range.begin), static_cast<uint32_t>(range.end - 1), set_index});
      }
    }
  }
  for (std::vector<Grant>& grants : grants_) std::ranges::sort(grants, {}, &Grant::first);
  build_bitmaps();
}

void Selection::build_bitmaps() {
  constexpr int kMinSliceShift = 20;
  constexpr size_t kMaxSliceCount = size_t{1} << 20;
  row_count_ = grants_.size();
  slice_shift_ = kMinSliceShift;
  while (get_slice(row_count_, UINT32_MAX) >= kMaxSliceCount) ++slice_shift_;
  partly_owned_ = wholly_owned_ = Bitmap(get_slice(row_count_, UINT32_MAX) / 64 + 1);
  slice_sets_.assign(partly_owned_.size(), kMixedSlice);

  const uint64_t width = uint64_t{1} << slice_shift_;
  for (size_t context = 0; context < row_count_; ++context) {
    for (const Grant& grant : grants_[context]) {
      const size_t row_start = get_slice(context, 0);
      set_bit_range(row_start + grant.first / width, row_start + grant.last / width + 1,
                    partly_owned_);
      const size_t begin = row_start + (grant.first + width - 1) / width;
      const size_t end = row_start + (uint64_t{grant.last} + 1) / width;
      set_bit_range(begin, end, wholly_owned_);
      for (size_t slice = (begin + 63) >> kCoarseShift; slice < end >> kCoarseShift; ++slice)
        slice_sets_[slice] = static_cast<uint8_t>(std::min<uint32_t>(grant.set_index, kMixedSlice));
    }
  }
}

uint32_t Selection::find_set(ContextIndex context, uint32_t position) const {
  if (context >= grants_.size() || grants_[context].empty()) return kNoSet;
  // std::upper_bound branches on each comparison, which is unpredictable for a hash.
  const Grant* grant = grants_[context].data();
  for (size_t count = grants_[context].size(); count > 1; count -= count / 2) {
    grant += grant[count / 2].first <= position ? count / 2 : 0;
  }
  return grant->first <= position && position <= grant->last ? grant->set_index : kNoSet;
}

}  // namespace flowstitch::router

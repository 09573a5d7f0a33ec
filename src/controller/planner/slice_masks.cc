#include "controller/planner/slice_masks.h"

#include <algorithm>

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr uint64_t kBucketCount = 4096;
constexpr uint64_t kHashesPerBucket = kHashSpaceSize / kBucketCount;

}  // namespace

constinit const std::array<SliceMask, kSliceCount + 1> SliceMask::kPrefixes = [] {
  std::array<SliceMask, kSliceCount + 1> prefixes;
  for (int slice = 0; slice < kSliceCount; ++slice) {
    prefixes[slice + 1] = prefixes[slice];
    prefixes[slice + 1].words_[slice / 64] |= uint64_t{1} << slice % 64;
  }
  return prefixes;
}();

std::vector<uint64_t> list_slice_bounds(std::span<const HashRanges> ranges,
                                        const ThreadOptions& threads) {
  // Millions of ranges share a few hundred bounds. A cache of recent ones spares sorting them all.
  std::vector<std::vector<uint64_t>> parts(threads.thread_count);
  run_pooled_tasks(parts.size(), threads, [&](size_t part, size_t) {
    std::vector<uint64_t> recent_bounds(kBucketCount + 1);
    std::vector<uint64_t> found_bounds;
    const size_t end = ranges.size() * (part + 1) / parts.size();
    for (size_t index = ranges.size() * part / parts.size(); index < end; ++index) {
      for (const HashRange& range : ranges[index]) {
        for (const uint64_t bound : {range.begin, range.end}) {
          uint64_t& recent = recent_bounds[bound / kHashesPerBucket];
          if (recent != bound) found_bounds.push_back(recent = bound);
        }
      }
    }
    parts[part] = std::move(found_bounds);
  });
  std::vector<uint64_t> bounds = {0, kHashSpaceSize};
  for (const auto& part : parts) bounds.insert(bounds.end(), part.begin(), part.end());
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  return bounds;
}

SliceGroup::SliceGroup(std::span<const uint64_t> bounds)
    : bounds_(bounds.begin(), bounds.end()), bucket_starts_(kBucketCount + 1) {
  uint16_t count = 0;
  for (uint64_t bucket = 0; bucket <= kBucketCount; ++bucket) {
    while (count + 1U < bounds_.size() && bounds_[count] < bucket * kHashesPerBucket) ++count;
    bucket_starts_[bucket] = count;
  }
}

std::vector<SliceGroup> SliceGroup::list_groups(std::span<const HashRanges> ranges,
                                                const ThreadOptions& threads) {
  const std::vector<uint64_t> bounds = list_slice_bounds(ranges, threads);
  std::vector<SliceGroup> groups;
  for (size_t first = 0; first + 1 < bounds.size(); first += kSliceCount) {
    const size_t bound_count = std::min<size_t>(kSliceCount + 1, bounds.size() - first);
    groups.emplace_back(std::span(bounds).subspan(first, bound_count));
  }
  return groups;
}

SliceGroup SliceGroup::make_equal_slices() {
  std::vector<uint64_t> bounds;
  for (int slice = 0; slice <= kSliceCount; ++slice) {
    bounds.push_back(slice * kHashesPerSlice);
  }
  return SliceGroup(bounds);
}

int SliceGroup::count_slices_before(uint64_t hash) const {
  size_t count = bucket_starts_[hash / kHashesPerBucket];
  while (count + 1 < bounds_.size() && bounds_[count] < hash) ++count;
  return static_cast<int>(count);
}

SliceMasks SliceGroup::compute_masks(std::span<const HashRanges> ranges,
                                     const ThreadOptions& threads) const {
  SliceMasks masks(ranges.size());
  visit_indexes(threads, ranges.size(), [&](size_t index) {
    for (const auto& [begin, end] : ranges[index]) {
      masks[index] |=
          SliceMask::make_interval(count_slices_before(begin), count_slices_before(end));
    }
  });
  return masks;
}

template <typename Visitor>
void SliceGroup::visit_ranges(const SliceMask& mask, const Visitor& visit) const {
  const SliceMask members =
      mask & SliceMask::make_interval(0, static_cast<int>(bounds_.size()) - 1);
  const SliceMask others = ~members;
  for (int begin = members.find_slice(0); begin < kSliceCount;) {
    const int end = others.find_slice(begin);
    visit(HashRange{bounds_[begin], bounds_[end]});
    begin = members.find_slice(end);
  }
}

void SliceGroup::append_ranges(const SliceMask& mask, HashRanges& ranges) const {
  if (ranges.empty()) ranges.reserve((mask & ~mask.shift_up()).count_slices());
  visit_ranges(mask, [&](const HashRange& range) { append_range(range, ranges); });
}

double SliceGroup::compute_share(const SliceMask& mask) const {
  uint64_t hash_count = 0;
  visit_ranges(mask, [&](const HashRange& range) { hash_count += range.end - range.begin; });
  return static_cast<double>(hash_count) / kHashSpaceSize;
}

SliceMask round_to_slices(const HashRanges& ranges) {
  const auto count_middles_before = [](uint64_t hash) {
    return static_cast<int>((hash + kHashesPerSlice / 2 - 1) / kHashesPerSlice);
  };
  SliceMask mask;
  for (const auto& [begin, end] : ranges)
    mask |= SliceMask::make_interval(count_middles_before(begin), count_middles_before(end));
  return mask;
}

SliceMasks round_to_slices(std::span<const HashRanges> ranges, const ThreadOptions& threads) {
  SliceMasks masks(ranges.size());
  visit_indexes(threads, ranges.size(),
                [&](size_t index) { masks[index] = round_to_slices(ranges[index]); });
  return masks;
}

}  // namespace flowstitch::controller

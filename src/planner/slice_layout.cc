#include "planner/slice_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/hash_ranges.h"
#include "planner/overlap.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxBlockCount = 128;
// A smaller remainder of a block is the LP's rounding error, and goes to the preceding slice.
constexpr uint64_t kRoundingHashCount = 1024;

// Starts with the first slice and always continues with the most similar pattern, so that
// contexts own few, long ranges.
void order_by_similarity(std::vector<Slice>& slices, size_t context_count) {
  constexpr size_t kWordBitCount = 64;
  std::vector<std::vector<uint64_t>> member_sets;
  for (const Slice& slice : slices) {
    std::vector<uint64_t>& words = member_sets.emplace_back(context_count / kWordBitCount + 1);
    for (const ContextId id : *slice.pattern)
      words[id / kWordBitCount] |= uint64_t{1} << id % kWordBitCount;
  }
  for (size_t next = 1; next < slices.size(); ++next) {
    std::pair<size_t, size_t> nearest(SIZE_MAX, next);
    for (size_t other = next; other < slices.size(); ++other) {
      size_t distance = 0;
      for (size_t word = 0; word < member_sets[other].size(); ++word) {
        distance += std::popcount(member_sets[next - 1][word] ^ member_sets[other][word]);
      }
      nearest = std::min(nearest, {distance, other});
    }
    std::swap(slices[next], slices[nearest.second]);
    std::swap(member_sets[next], member_sets[nearest.second]);
  }
}

// A spare context gets the hashes that no path covers before its tail or after its head.
void assign_spare_ranges(const ContextGraph& graph, RangesByContext& ranges) {
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges)) {
    const std::vector<uint64_t> masks = group.compute_masks(routed_ranges);
    const std::vector<uint64_t> upstream = unite_path_masks(graph, masks, Direction::kUpstream);
    const std::vector<uint64_t> downstream = unite_path_masks(graph, masks, Direction::kDownstream);
    std::vector<uint64_t> masks_before(graph.get_vertex_count());
    std::vector<uint64_t> masks_after(graph.get_vertex_count());
    for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
      masks_before[graph.get_arc(id).tail] |= upstream[id];
      masks_after[graph.get_arc(id).head] |= downstream[id];
    }
    for (ContextId id = graph.get_routed_count(); id < ranges.size(); ++id) {
      const ContextArc arc = graph.get_arc(id);
      group.append_ranges(~(masks_before[arc.tail] | masks_after[arc.head]), ranges[id]);
    }
  }
}

}  // namespace

std::vector<Block> list_current_blocks(const PlanningProblem& problem) {
  const std::span ranges = std::span(problem.current_ranges).first(problem.flow_counts.size());
  const std::vector<uint64_t> bounds = list_slice_bounds(ranges);
  std::vector<Block> blocks;
  for (size_t index = 1; index < bounds.size(); ++index) {
    blocks.push_back({{bounds[index - 1], bounds[index]}});
  }
  const auto get_begin = [](const Block& block) { return block.range.begin; };
  std::ranges::stable_sort(blocks, std::greater{},
                           [](const Block& block) { return block.range.end - block.range.begin; });
  blocks.resize(std::min(blocks.size(), kMaxBlockCount));
  std::ranges::sort(blocks, {}, get_begin);
  for (ContextId id = 0; id < ranges.size(); ++id) {
    for (const HashRange& range : ranges[id]) {
      for (auto block = std::ranges::lower_bound(blocks, range.begin, {}, get_begin);
           block != blocks.end() && block->range.begin < range.end; ++block) {
        block->current_owners.push_back(id);
      }
    }
  }
  blocks.back().range.end = kHashSpaceSize;
  uint64_t begin = 0;
  for (Block& block : blocks) block.range.begin = std::exchange(begin, block.range.end);
  return blocks;
}

RangesByContext lay_out_slices(const PlanningProblem& problem, const std::vector<Block>& blocks,
                               const std::vector<Slice>& slices) {
  RangesByContext ranges(problem.graph.get_context_count());
  for (size_t block = 0; block < blocks.size(); ++block) {
    HashRange free_range = blocks[block].range;
    std::vector<Slice> block_slices;
    std::ranges::copy_if(slices, std::back_inserter(block_slices),
                         [&](const Slice& slice) { return slice.block == block; });
    order_by_similarity(block_slices, problem.graph.get_routed_count());
    for (const Slice& slice : block_slices) {
      const uint64_t begin = free_range.begin;
      uint64_t end = begin + std::llround(slice.width * static_cast<double>(kHashSpaceSize));
      if (end + kRoundingHashCount > free_range.end) end = free_range.end;
      if (end == begin) continue;
      free_range.begin = end;
      for (const ContextId id : *slice.pattern) append_range({begin, end}, ranges[id]);
    }
  }
  assign_spare_ranges(problem.graph, ranges);
  for (ContextId id = problem.graph.get_routed_count(); id < ranges.size(); ++id) {
    if (problem.get_mode(id) == RouterMode::kExcluded) ranges[id].clear();
  }
  return ranges;
}

}  // namespace flowstitch

#include "controller/planner/slice_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kMaxImportedSliceCount = 256;
constexpr size_t kMaxBlockCount = 64;
// A smaller remainder of a block is the LP's rounding error, and goes to the preceding slice.
constexpr uint64_t kRoundingHashCount = 1024;

uint64_t get_hash_count(const Block& block) { return block.range.end - block.range.begin; }

// Repeatedly gives a block to its wider neighbour, choosing the pair that moves the fewest flows.
void merge_similar_blocks(const PlanningProblem& problem, std::vector<Block>& blocks) {
  const auto compute_cost = [&](size_t index) {
    Pattern difference;
    std::ranges::set_symmetric_difference(blocks[index].current_owners,
                                          blocks[index + 1].current_owners,
                                          std::back_inserter(difference));
    double flow_count = 0;
    for (const ContextId id : difference) flow_count += problem.flow_counts[id];
    return flow_count * static_cast<double>(std::min(get_hash_count(blocks[index]),
                                                     get_hash_count(blocks[index + 1])));
  };
  std::vector<double> costs;
  for (size_t index = 0; index + 1 < blocks.size(); ++index) costs.push_back(compute_cost(index));
  while (blocks.size() > kMaxBlockCount) {
    const ptrdiff_t index = std::ranges::min_element(costs) - costs.begin();
    const auto left = blocks.begin() + index;
    const HashRange range{left[0].range.begin, left[1].range.end};
    blocks.erase(get_hash_count(left[0]) < get_hash_count(left[1]) ? left : left + 1);
    blocks[index].range = range;
    costs.erase(costs.begin() + index);
    if (index > 0) costs[index - 1] = compute_cost(index - 1);
    if (index < std::ssize(costs)) costs[index] = compute_cost(index);
  }
}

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

// For each spare context, the slices that some path through its link in `direction` covers on that
// side. A link without paths is taken to resemble the router's other links: if it counted as
// uncovered, both of its routers would record all of its traffic when it comes up.
std::vector<uint64_t> predict_covered_masks(const ContextGraph& graph,
                                            std::span<const uint64_t> masks, Direction direction) {
  const auto get_vertex = [&](ContextId id) {
    return direction == Direction::kUpstream ? graph.get_arc(id).tail : graph.get_arc(id).head;
  };
  std::vector<uint64_t> covered = unite_path_masks(graph, masks, direction);
  std::vector<std::optional<uint64_t>> vertex_masks(graph.get_vertex_count());
  std::vector<uint64_t> router_masks(graph.get_router_count());
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    vertex_masks[get_vertex(id)] = vertex_masks[get_vertex(id)].value_or(0) | covered[id];
    router_masks[graph.get_router(id)] |= covered[id];
  }
  for (ContextId id = graph.get_routed_count(); id < graph.get_context_count(); ++id) {
    const bool is_link = get_vertex(id) < graph.get_link_count();
    covered.push_back(
        is_link ? vertex_masks[get_vertex(id)].value_or(router_masks[graph.get_router(id)]) : 0);
  }
  return covered;
}

// A spare context gets the hashes that no path covers before its tail or after its head. For a
// discard context, those are the hashes that no earlier hop owns on any planned path.
void assign_spare_ranges(const ContextGraph& graph, RangesByContext& ranges) {
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges)) {
    const std::vector<uint64_t> masks = group.compute_masks(routed_ranges);
    const std::vector<uint64_t> before = predict_covered_masks(graph, masks, Direction::kUpstream);
    const std::vector<uint64_t> after = predict_covered_masks(graph, masks, Direction::kDownstream);
    for (ContextId id = graph.get_routed_count(); id < ranges.size(); ++id) {
      group.append_ranges(~(before[id] | after[id]), ranges[id]);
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
  std::ranges::stable_sort(blocks, std::greater{}, get_hash_count);
  blocks.resize(std::min(blocks.size(), kMaxImportedSliceCount));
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
  merge_similar_blocks(problem, blocks);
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

}  // namespace flowstitch::controller

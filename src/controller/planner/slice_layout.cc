#include "controller/planner/slice_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/cuts.h"
#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

// A smaller remainder is the LP's rounding error, and goes to the preceding slice.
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

}  // namespace

void assign_spare_ranges(const PlanningProblem& problem, RangesByContext& ranges) {
  const ContextGraph& graph = problem.graph;
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges)) {
    const std::vector<uint64_t> masks = group.compute_masks(routed_ranges);
    const std::vector<uint64_t> before = predict_covered_masks(graph, masks, Direction::kUpstream);
    const std::vector<uint64_t> after = predict_covered_masks(graph, masks, Direction::kDownstream);
    const CutSlices cuts = find_cut_slices(graph, masks);
    const uint64_t cut_mask = problem.options.allow_overlap ? cuts.mask : 0;
    for (ContextId id = graph.get_routed_count(); id < ranges.size(); ++id) {
      const ContextArc arc = graph.get_arc(id);
      const uint64_t crossed = cuts.upstream_masks[arc.tail] & ~cuts.upstream_masks[arc.head];
      group.append_ranges((crossed & cut_mask) | ~(before[id] | after[id] | cut_mask), ranges[id]);
    }
  }
  clear_excluded_ranges(problem, ranges);
}

RangesByContext lay_out_slices(const PlanningProblem& problem, std::vector<Slice> slices) {
  RangesByContext ranges(problem.graph.get_context_count());
  order_by_similarity(slices, problem.graph.get_routed_count());
  uint64_t begin = 0;
  for (const Slice& slice : slices) {
    uint64_t end = begin + std::llround(slice.width * static_cast<double>(kHashSpaceSize));
    if (end + kRoundingHashCount > kHashSpaceSize) end = kHashSpaceSize;
    if (end == begin) continue;
    for (const ContextId id : *slice.pattern) append_range({begin, end}, ranges[id]);
    begin = end;
  }
  assign_spare_ranges(problem, ranges);
  return ranges;
}

}  // namespace flowstitch::controller

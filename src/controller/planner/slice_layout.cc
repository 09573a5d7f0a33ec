#include "controller/planner/slice_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "common/base/hash_ranges.h"
#include "controller/planner/cuts.h"
#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

// A smaller remainder is the LP's rounding error, and goes to the preceding slice.
constexpr uint64_t kRoundingHashCount = 1024;

constexpr size_t kMembersPerWord = 64;
using MemberSet = std::vector<uint64_t>;  // One bit per routed context.

void insert_member(ContextId id, MemberSet& members) {
  members[id / kMembersPerWord] |= uint64_t{1} << id % kMembersPerWord;
}

MemberSet find_current_owners(const PlanningProblem& problem, double position) {
  const auto hash = static_cast<uint32_t>(
      std::min(static_cast<uint64_t>(position * kHashSpaceSize), kHashSpaceSize - 1));
  MemberSet owners(problem.graph.get_routed_count() / kMembersPerWord + 1);
  for (ContextId id = 0; id < problem.graph.get_routed_count(); ++id) {
    if (contains_hash(problem.current_ranges[id], hash)) insert_member(id, owners);
  }
  return owners;
}

// Always continues with the pattern that is most similar to the current owners of the next hashes,
// so that few ranges move. Without current ranges it compares with the preceding pattern, so that
// contexts own few, long ranges.
void order_by_similarity(const PlanningProblem& problem, std::vector<Slice>& slices) {
  std::vector<MemberSet> member_sets;
  for (const Slice& slice : slices) {
    member_sets.emplace_back(problem.graph.get_routed_count() / kMembersPerWord + 1);
    for (const ContextId id : *slice.pattern) insert_member(id, member_sets.back());
  }
  double position = 0;
  for (size_t next = 0; next < slices.size(); position += slices[next++].width) {
    const double half_width = (1 - position) / static_cast<double>(slices.size() - next) / 2;
    const MemberSet reference = problem.has_current_ranges
                                    ? find_current_owners(problem, position + half_width)
                                    : member_sets[std::max<size_t>(next, 1) - 1];
    std::pair<size_t, size_t> nearest(SIZE_MAX, next);
    for (size_t other = next; other < slices.size(); ++other) {
      size_t distance = 0;
      for (size_t word = 0; word < reference.size(); ++word) {
        distance += std::popcount(reference[word] ^ member_sets[other][word]);
      }
      nearest = std::min(nearest, {distance, other});
    }
    std::swap(slices[next], slices[nearest.second]);
    std::swap(member_sets[next], member_sets[nearest.second]);
  }
}

// For each vertex, the slices that some path through it covers in `direction`.
// A link without paths is taken to resemble the router's other links: if it counted as
// uncovered, both of its routers would record all of its traffic when it comes up.
SliceMasks predict_covered_masks(const ContextGraph& graph, std::span<const SliceMask> masks,
                                 Direction direction) {
  const auto get_vertex = [&](ContextId id) {
    return direction == Direction::kUpstream ? graph.get_arc(id).tail : graph.get_arc(id).head;
  };
  const SliceMasks covered = unite_path_masks(graph, masks, direction);
  SliceMasks vertex_masks(graph.get_vertex_count());
  std::vector<uint8_t> has_paths(graph.get_vertex_count());
  SliceMasks router_masks(graph.get_router_count());
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    vertex_masks[get_vertex(id)] |= covered[id];
    has_paths[get_vertex(id)] = 1;
    router_masks[graph.get_router(id)] |= covered[id];
  }
  for (VertexId vertex = 0; vertex < graph.get_link_count(); ++vertex) {
    const Link& link = graph.get_links()[vertex];
    if (has_paths[vertex]) continue;
    vertex_masks[vertex] =
        router_masks[direction == Direction::kUpstream ? link.target : link.source];
  }
  return vertex_masks;
}

}  // namespace

void assign_spare_ranges(const PlanningProblem& problem, RangesByContext& ranges) {
  const ContextGraph& graph = problem.graph;
  const std::span routed_ranges = std::span(ranges).first(graph.get_routed_count());
  for (const SliceGroup& group : SliceGroup::list_groups(routed_ranges, graph.get_threads())) {
    const SliceMasks masks = group.compute_masks(routed_ranges, graph.get_threads());
    const SliceMasks before = predict_covered_masks(graph, masks, Direction::kUpstream);
    const SliceMasks after = predict_covered_masks(graph, masks, Direction::kDownstream);
    const CutSlices cuts = problem.options.allow_overlap
                               ? find_cut_slices(graph, masks)
                               : CutSlices{{}, SliceMasks(graph.get_vertex_count())};
    visit_indexes(graph.get_threads(), ranges.size() - masks.size(), [&](size_t index) {
      const ContextId id = masks.size() + index;
      const auto [tail, head] = graph.get_arc(id);
      const SliceMask crossed = cuts.upstream_masks[tail] & ~cuts.upstream_masks[head];
      group.append_ranges((crossed & cuts.mask) | ~(before[tail] | after[head] | cuts.mask),
                          ranges[id]);
    });
  }
  clear_excluded_ranges(problem, ranges);
}

RangesByContext lay_out_slices(const PlanningProblem& problem, std::vector<Slice> slices) {
  RangesByContext ranges(problem.graph.get_context_count());
  order_by_similarity(problem, slices);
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

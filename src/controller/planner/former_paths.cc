#include "controller/planner/former_paths.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {
namespace {

// A superset of some ranges that has a fixed size: the part of `hull` in the slices of `mask`.
struct RangeBound {
  static constexpr uint64_t kSliceWidth = kHashSpaceSize / kSliceCount;

  SliceMask mask;
  HashRange hull{kHashSpaceSize, 0};

  static RangeBound enclose_ranges(const HashRanges& ranges) {
    RangeBound bound;
    for (const HashRange& range : ranges) {
      bound.add_bound(
          {SliceMask::make_interval(static_cast<int>(range.begin / kSliceWidth),
                                    static_cast<int>((range.end - 1) / kSliceWidth) + 1),
           range});
    }
    return bound;
  }

  void add_bound(const RangeBound& other) {
    mask |= other.mask;
    hull = {std::min(hull.begin, other.hull.begin), std::max(hull.end, other.hull.end)};
  }

  bool intersects_bound(const RangeBound& other) const {
    return !(mask & other.mask).is_empty() && hull.begin < other.hull.end &&
           other.hull.begin < hull.end;
  }

  RangeBound intersect_bound(const RangeBound& other) const {
    return {mask & other.mask,
            {std::max(hull.begin, other.hull.begin), std::min(hull.end, other.hull.end)}};
  }

  HashRanges list_hashes() const {
    HashRanges ranges;
    for (int slice = mask.find_slice(0); slice < kSliceCount; slice = mask.find_slice(slice + 1))
      append_range({slice * kSliceWidth, (slice + 1) * kSliceWidth}, ranges);
    return intersect_ranges(ranges, {hull});
  }
};

// The contexts of `ids`, which lead to one target, that share a path with a removed one.
std::vector<ContextId> select_removed_paths(const ContextGraph& graph,
                                            std::span<const ContextId> ids,
                                            const auto& is_removed) {
  if (std::ranges::none_of(ids, is_removed)) return {};
  std::vector<uint8_t> precedes_removal(graph.get_vertex_count());
  std::vector<uint8_t> follows_removal(graph.get_vertex_count());
  for (const ContextId id : ids) {
    const auto [tail, head] = graph.get_arc(id);
    if (is_removed(id) || precedes_removal[head] != 0) precedes_removal[tail] = 1;
  }
  std::vector<ContextId> selected;
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
    const auto [tail, head] = graph.get_arc(*id);
    const bool is_downstream = is_removed(*id) || follows_removal[tail] != 0;
    if (is_downstream) follows_removal[head] = 1;
    if (is_downstream || precedes_removal[head] != 0) selected.push_back(*id);
  }
  return {selected.rbegin(), selected.rend()};
}

}  // namespace

void FormerPaths::add_route_change(const ContextGraph& before, const ContextGraph& after,
                                   int64_t end_us) {
  RouteChange change{end_us, before.get_vertex_count()};
  std::vector<ContextId> later_ids;
  for (ContextId id = 0; id < before.get_routed_count(); ++id) {
    change.contexts.push_back(before.get_context(id));
    change.arcs.push_back(before.get_arc(id));
    later_ids.push_back(
        std::min<ContextId>(after.find_context(before.get_context(id)), after.get_routed_count()));
  }
  const auto select_group = [&](std::span<const RouterId> targets) {
    std::vector<std::vector<ContextId>> lists;
    std::vector<RouterId> latest_targets(after.get_routed_count() + 1, kNoRouter);
    for (const RouterId target : targets) {
      for (const ContextId id : after.get_contexts_toward(target)) latest_targets[id] = target;
      std::vector<ContextId> ids = select_removed_paths(
          before, before.get_contexts_toward(target),
          [&](ContextId id) { return latest_targets[later_ids[id]] != target; });
      if (!ids.empty()) lists.push_back(std::move(ids));
    }
    return lists;
  };
  for (auto& lists : map_target_groups(before, select_group))
    std::ranges::move(lists, std::back_inserter(change.contexts_by_target));
  if (!change.contexts_by_target.empty()) changes_.push_back(std::move(change));
}

void FormerPaths::keep_changes(int64_t begin_us, int64_t end_us) {
  std::erase_if(changes_, [&](const RouteChange& change) {
    return change.end_us < begin_us || change.end_us > end_us;
  });
}

RangeAssignment FormerPaths::find_change_overlaps(const RouteChange& change,
                                                  const RangeAssignment& assignment) {
  struct ContextBounds {
    const HashRanges* ranges = nullptr;
    RangeBound own;
    RangeBound shared;
  };
  std::vector<ContextBounds> bounds(change.contexts.size());
  std::vector<RangeBound> vertex_bounds(change.vertex_count);
  const auto propagate_bound = [&](ContextId id, VertexId from, VertexId to) {
    ContextBounds& context = bounds[id];
    if (context.ranges == nullptr) {
      context.ranges = &find_context_ranges(assignment, change.contexts[id]);
      context.own = RangeBound::enclose_ranges(*context.ranges);
    }
    if (context.own.intersects_bound(vertex_bounds[from]))
      context.shared.add_bound(context.own.intersect_bound(vertex_bounds[from]));
    vertex_bounds[to].add_bound(vertex_bounds[from]);
    vertex_bounds[to].add_bound(context.own);
  };
  for (const std::vector<ContextId>& ids : change.contexts_by_target) {
    for (const ContextId id : ids) propagate_bound(id, change.arcs[id].head, change.arcs[id].tail);
    for (const ContextId id : ids) vertex_bounds[change.arcs[id].tail] = {};
    for (auto id = ids.rbegin(); id != ids.rend(); ++id)
      propagate_bound(*id, change.arcs[*id].tail, change.arcs[*id].head);
    for (const ContextId id : ids) vertex_bounds[change.arcs[id].head] = {};
  }
  RangeAssignment overlaps;
  for (ContextId id = 0; id < bounds.size(); ++id) {
    if (bounds[id].shared.mask.is_empty()) continue;
    HashRanges ranges = intersect_ranges(*bounds[id].ranges, bounds[id].shared.list_hashes());
    if (!ranges.empty()) overlaps.push_back({change.contexts[id], std::move(ranges)});
  }
  return overlaps;
}

RangeAssignment FormerPaths::find_overlaps(const RangeAssignment& assignment,
                                           const ThreadOptions& threads) const {
  std::vector<RangeAssignment> parts(changes_.size());
  run_pooled_tasks(parts.size(), threads, [&](size_t index, size_t /*thread*/) {
    parts[index] = find_change_overlaps(changes_[index], assignment);
  });
  std::map<uint64_t, ContextRanges> united;
  for (const RangeAssignment& part : parts) {
    for (const auto& [context, ranges] : part) {
      ContextRanges& entry = united[context.pack()];
      entry = {context, unite_ranges(entry.ranges, ranges)};
    }
  }
  RangeAssignment overlaps;
  for (auto& [key, entry] : united) overlaps.push_back(std::move(entry));
  return overlaps;
}

}  // namespace flowstitch::controller

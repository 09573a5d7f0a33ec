#include "controller/planner/former_paths.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {
namespace {

// A superset of some ranges that has a fixed size: the part of `hull` in the slices of `mask`.
struct RangeBound {
  SliceMask mask;
  HashRange hull{kHashSpaceSize, 0};

  static RangeBound enclose_ranges(const IndexedRanges& indexed, ContextId id) {
    if (id == kNoContext || indexed.get_ranges()[id].empty()) return {};
    const HashRanges& ranges = indexed.get_ranges()[id];
    if (indexed.has_whole_slices(id))
      return {indexed.get_masks()[id], {ranges.front().begin, ranges.back().end}};
    RangeBound bound;
    for (const HashRange& range : ranges) {
      bound.add_bound(
          {SliceMask::make_interval(static_cast<int>(range.begin / kHashesPerSlice),
                                    static_cast<int>((range.end - 1) / kHashesPerSlice) + 1),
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
      append_range({slice * kHashesPerSlice, (slice + 1) * kHashesPerSlice}, ranges);
    return intersect_ranges(ranges, {hull});
  }
};

// By node, whether some target of `group` used its link in `before`, and does not in `after`.
std::vector<uint8_t> mark_removed_nodes(const ContextGraph& before, const Routing& after,
                                        const PathGroup& group) {
  std::vector<uint8_t> is_removed(group.get_node_count());
  std::vector<RouterId> latest_targets(before.get_router_count(), kNoRouter);
  for (size_t index = 0; index < group.targets.size(); ++index) {
    const RouterId target = group.targets[index];
    const TargetRoutes& routes = after.get_routes(target);
    const std::vector<RouterId> changed_routers =
        routes.find_changed_routers(before.get_routing().get_routes(target));
    if (changed_routers.empty()) continue;
    for (const RouterId router : changed_routers) latest_targets[router] = target;
    for (const PathNode node : group.get_nodes_toward(index)) {
      if (latest_targets[group.node_routers[node]] != target) continue;
      const Context& context = before.get_context(group.get_steps_to(node).front().id);
      if (!std::ranges::binary_search(routes.get_next_hops(context.router), context.next))
        is_removed[node] = 1;
    }
  }
  return is_removed;
}

// Selects the steps that share a path with a removed node. Where targets share that node, they
// include paths that remain, on which no plan has an overlap.
FormerPaths::RemovedPaths select_removed_paths(const ContextGraph& before, const Routing& after,
                                               const PathGroup& group) {
  std::vector<uint8_t> precedes_removal = mark_removed_nodes(before, after, group);
  std::vector<uint8_t> follows_removal = precedes_removal;
  for (auto step = group.steps.rbegin(); step != group.steps.rend(); ++step)
    precedes_removal[step->tail] |= precedes_removal[step->head];
  FormerPaths::RemovedPaths paths;
  std::vector<PathNode> new_nodes(group.get_node_count(), UINT32_MAX);
  const auto renumber_node = [&](PathNode node) {
    if (new_nodes[node] == UINT32_MAX) new_nodes[node] = paths.node_count++;
    return new_nodes[node];
  };
  for (const auto [id, tail, head] : group.steps) {
    follows_removal[head] |= follows_removal[tail];
    if (follows_removal[tail] != 0 || precedes_removal[head] != 0)
      paths.steps.push_back({before.get_context(id), renumber_node(tail), renumber_node(head)});
  }
  paths.steps.shrink_to_fit();
  return paths;
}

RangeAssignment find_path_overlaps(const FormerPaths::RemovedPaths& paths,
                                   const ContextGraph& graph, const IndexedRanges& ranges) {
  std::map<ContextId, RangeBound> shared_bounds;
  std::vector<RangeBound> node_bounds(paths.node_count);
  const auto propagate_bound = [&](const Context& context, PathNode from, PathNode to) {
    const ContextId id = graph.find_context(context);
    const RangeBound own = RangeBound::enclose_ranges(ranges, id);
    if (own.intersects_bound(node_bounds[from]))
      shared_bounds[id].add_bound(own.intersect_bound(node_bounds[from]));
    node_bounds[to].add_bound(node_bounds[from]);
    node_bounds[to].add_bound(own);
  };
  for (const auto& [context, tail, head] : paths.steps) propagate_bound(context, tail, head);
  if (shared_bounds.empty()) return {};
  std::ranges::fill(node_bounds, RangeBound());
  for (auto step = paths.steps.rbegin(); step != paths.steps.rend(); ++step)
    propagate_bound(step->context, step->head, step->tail);
  RangeAssignment overlaps;
  for (const auto& [id, bound] : shared_bounds) {
    HashRanges hashes = intersect_ranges(ranges.get_ranges()[id], bound.list_hashes());
    if (!hashes.empty()) overlaps.push_back({graph.get_context(id), std::move(hashes)});
  }
  return overlaps;
}

}  // namespace

void FormerPaths::add_route_change(const ContextGraph& before, const ContextGraph& after,
                                   int64_t end_us) {
  RouteChange change{end_us, map_path_groups(before, [&](const PathGroup& group) {
                       return select_removed_paths(before, after.get_routing(), group);
                     })};
  std::erase_if(change.groups, [](const RemovedPaths& paths) { return paths.steps.empty(); });
  if (!change.groups.empty()) changes_.push_back(std::move(change));
}

void FormerPaths::keep_changes(int64_t begin_us, int64_t end_us) {
  std::erase_if(changes_, [&](const RouteChange& change) {
    return change.end_us < begin_us || change.end_us > end_us;
  });
}

RangeAssignment FormerPaths::find_overlaps(const ContextGraph& graph,
                                           const IndexedRanges& ranges) const {
  std::vector<const RemovedPaths*> groups;
  for (const RouteChange& change : changes_) {
    for (const RemovedPaths& paths : change.groups) groups.push_back(&paths);
  }
  std::vector<RangeAssignment> parts(groups.size());
  run_pooled_tasks(parts.size(), graph.get_threads(), [&](size_t index, size_t /*thread*/) {
    parts[index] = find_path_overlaps(*groups[index], graph, ranges);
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

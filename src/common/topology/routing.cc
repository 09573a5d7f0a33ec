#include "common/topology/routing.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <optional>
#include <utility>

#include "common/topology/area_graph.h"
#include "common/topology/distance_update.h"
#include "common/topology/link_graph.h"

namespace flowstitch {
namespace {

using RoutesPointer = std::shared_ptr<const TargetRoutes>;

std::vector<Link> select_up_links(const Topology& topology) {
  std::vector<Link> links;
  std::ranges::copy_if(topology.links, std::back_inserter(links), &Link::is_up);
  return links;
}

// The greatest shift, up to 64 routers per block, with which a block's offsets fit 16 bits.
int choose_block_shift(const LinkGraph& graph) {
  size_t max_degree = 0;
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    max_degree = std::max(max_degree, graph.get_outgoing(router).size());
  }
  int shift = 6;
  while (shift > 0 && (max_degree + 1) << shift >= UINT16_MAX) --shift;
  return shift;
}

// `append_next_hops(router, hops)` is called for each router of the block, in ascending order.
// Returns `old_block`, which may be null, if it has the same content.
template <typename AppendNextHops>
TargetRoutes::Block build_block(size_t block_index, int block_shift, size_t router_count,
                                const TargetRoutes::Block& old_block,
                                const AppendNextHops& append_next_hops) {
  thread_local std::vector<uint16_t> buffer;
  std::vector<uint16_t>& content = buffer;
  const size_t first = block_index << block_shift;
  const size_t count = std::min(size_t{1} << block_shift, router_count - first);
  content.resize(count + 1);
  for (size_t index = 0; index < count; ++index) {
    content[index] = static_cast<uint16_t>(content.size());
    append_next_hops(static_cast<RouterId>(first + index), content);
  }
  content[count] = static_cast<uint16_t>(content.size());
  if (old_block &&
      std::ranges::equal(content, std::span(old_block.get(), old_block.get()[count]))) {
    return old_block;
  }
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  auto block = std::make_shared<uint16_t[]>(content.size());
  std::ranges::copy(content, block.get());
  return block;
}

}  // namespace

struct Routing::State {
  struct Slot {
    std::once_flag once;
    RoutesPointer routes;
  };

  explicit State(const Topology& topology)
      : links(select_up_links(topology)),
        graph(topology.get_router_count(), links),
        block_shift(choose_block_shift(graph)),
        slots(topology.get_router_count()),
        ready_routes(slots.size()) {
    if (std::ranges::any_of(links, [](const Link& link) { return !link.areas.empty(); })) {
      area_graph.emplace(slots.size(), links);
    }
  }

  void set_previous(const std::shared_ptr<State>& state);
  RoutesPointer compute_routes(RouterId target) const;
  RoutesPointer update_routes(const LinkGraph& old_graph, const RoutesPointer& old_routes) const;

  // Replaces the next hops of `candidates`, which are ascending, where they differ.
  template <typename AppendNextHops>
  RoutesPointer patch_routes(const RoutesPointer& old_routes, std::vector<RouterId> candidates,
                             const AppendNextHops& append_new_hops) const;

  // Shares blocks with `old_routes`, which may be null, and returns them if all blocks are shared.
  template <typename AppendNextHops>
  RoutesPointer build_routes(RouterId target, const RoutesPointer& old_routes,
                             const AppendNextHops& append_next_hops) const {
    std::vector<TargetRoutes::Block> blocks(((slots.size() - 1) >> block_shift) + 1);
    for (size_t index = 0; index < blocks.size(); ++index) {
      blocks[index] =
          build_block(index, block_shift, slots.size(),
                      old_routes ? old_routes->get_blocks()[index] : nullptr, append_next_hops);
    }
    if (old_routes && blocks == old_routes->get_blocks()) return old_routes;
    return std::make_shared<TargetRoutes>(target, slots.size(), block_shift, std::move(blocks));
  }

  const std::vector<Link> links;
  const LinkGraph graph;
  std::optional<AreaGraph> area_graph;
  const int block_shift;
  std::vector<Slot> slots;
  std::vector<std::atomic<const TargetRoutes*>> ready_routes;
  std::weak_ptr<const State> previous;
  // Against `previous`, if an incremental update applies: without areas, and with them.
  std::optional<LinkChanges> changes;
  std::optional<AreaGraph::Scope> area_scope;
};

void Routing::State::set_previous(const std::shared_ptr<State>& state) {
  if (state->slots.size() != slots.size() || state->block_shift != block_shift) return;
  previous = state;
  if (area_graph && state->area_graph) {
    std::vector<Link> changed_links;
    std::ranges::set_symmetric_difference(state->links, links, std::back_inserter(changed_links));
    area_scope = area_graph->find_scope(changed_links);
  }
  if (area_graph || state->area_graph) return;
  for (RouterId router = 0; router < slots.size(); ++router) {
    if (graph.accepts_traffic(router, kNoRouter) !=
        state->graph.accepts_traffic(router, kNoRouter)) {
      return;
    }
  }
  changes.emplace();
  std::ranges::set_difference(state->links, links, std::back_inserter(changes->removed));
  std::ranges::set_difference(links, state->links, std::back_inserter(changes->added));
}

template <typename AppendNextHops>
RoutesPointer Routing::State::patch_routes(const RoutesPointer& old_routes,
                                           std::vector<RouterId> candidates,
                                           const AppendNextHops& append_new_hops) const {
  std::vector<RouterId> new_hops;
  std::erase_if(candidates, [&](RouterId router) {
    new_hops.clear();
    append_new_hops(router, new_hops);
    return std::ranges::equal(new_hops, old_routes->get_next_hops(router));
  });
  if (candidates.empty()) return old_routes;

  std::vector<TargetRoutes::Block> blocks = old_routes->get_blocks();
  auto next_changed = candidates.begin();
  const auto append_hops = [&](RouterId router, std::vector<RouterId>& hops) {
    if (next_changed != candidates.end() && *next_changed == router) {
      ++next_changed;
      append_new_hops(router, hops);
    } else {
      for (const RouterId hop : old_routes->get_next_hops(router)) hops.push_back(hop);
    }
  };
  while (next_changed != candidates.end()) {
    const size_t index = *next_changed >> block_shift;
    blocks[index] = build_block(index, block_shift, slots.size(), nullptr, append_hops);
  }
  return std::make_shared<TargetRoutes>(old_routes->get_target(), slots.size(), block_shift,
                                        std::move(blocks));
}

RoutesPointer Routing::State::compute_routes(RouterId target) const {
  RoutesPointer old_routes;
  const std::shared_ptr<const State> old_state = previous.lock();
  if (old_state && old_state->ready_routes[target].load(std::memory_order_acquire) != nullptr) {
    old_routes = old_state->slots[target].routes;
    if (changes) return update_routes(old_state->graph, old_routes);
  }
  if (area_graph) {
    const bool is_local =
        old_routes && area_scope && !std::ranges::binary_search(area_scope->routers, target);
    const AreaGraph::Routes routes =
        area_graph->find_routes(target, is_local ? &*area_scope : nullptr);
    const auto append_hops = std::bind_front(&AreaGraph::Routes::append_next_hops, &routes);
    return is_local ? patch_routes(old_routes, area_scope->routers, append_hops)
                    : build_routes(target, old_routes, append_hops);
  }
  const std::vector<uint64_t> distances = graph.find_distances(target);
  return build_routes(target, old_routes, [&](RouterId router, std::vector<RouterId>& hops) {
    graph.append_next_hops(
        router, target, [&](RouterId other) { return distances[other]; }, hops);
  });
}

RoutesPointer Routing::State::update_routes(const LinkGraph& old_graph,
                                            const RoutesPointer& old_routes) const {
  const RouterId target = old_routes->get_target();
  DistanceUpdate update(old_graph, *old_routes, graph, *changes);
  const auto append_new_hops = [&](RouterId router, std::vector<RouterId>& hops) {
    graph.append_next_hops(
        router, target, [&](RouterId other) { return update.get_distance(other); }, hops);
  };
  return patch_routes(old_routes, update.find_candidate_routers(), append_new_hops);
}

Routing::Routing(const Topology& topology)
    : state_(std::make_shared<State>(topology)), ready_routes_(state_->ready_routes) {}

Routing::Routing(const Topology& topology, const Routing& previous) : Routing(topology) {
  state_->set_previous(previous.state_);
}

const TargetRoutes& Routing::compute_routes(RouterId target) const {
  State::Slot& slot = state_->slots[target];
  std::call_once(slot.once, [&] {
    slot.routes = state_->compute_routes(target);
    ready_routes_[target].store(slot.routes.get(), std::memory_order_release);
  });
  return *slot.routes;
}

void Routing::compute_all_routes(const ThreadOptions& options) const {
  run_tasks(get_router_count(), options,
            [this](size_t target, size_t) { get_routes(static_cast<RouterId>(target)); });
}

std::vector<RouterId> Routing::find_changed_targets(const Routing& other,
                                                    const ThreadOptions& options) const {
  std::vector<RouterId> targets(get_router_count(), kNoRouter);
  run_tasks(targets.size(), options, [&](size_t index, size_t) {
    const auto target = static_cast<RouterId>(index);
    const TargetRoutes& other_routes = other.get_routes(target);
    if (!get_routes(target).find_changed_routers(other_routes).empty()) targets[index] = target;
  });
  std::erase(targets, kNoRouter);
  return targets;
}

const std::vector<Link>& Routing::get_links() const { return state_->links; }

const LinkGraph& Routing::get_graph() const { return state_->graph; }

bool Routing::has_areas() const { return state_->area_graph.has_value(); }

}  // namespace flowstitch

#include "controller/planner/context_graph.h"

#include <algorithm>
#include <array>

#include "common/base/error.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/path_tracer.h"

namespace flowstitch::controller {
namespace {

constexpr uint16_t kNoPort = UINT16_MAX;
// The next hops of the ports that follow a router's links.
constexpr std::array<RouterId, 2> kExitHops = {kDiscardHop, kNoRouter};

}  // namespace

void ContextGraph::check_size(const Topology& topology) {
  const size_t router_count = topology.get_router_count();
  if (router_count > kMaxPlannedRouterCount) {
    throw InputError("the topology has {} routers; the planner's limit is {}", router_count,
                     kMaxPlannedRouterCount);
  }
  std::vector<size_t> next_hop_counts(router_count, 1);
  for (const Link& link : topology.links) ++next_hop_counts[link.source];
  size_t context_count = router_count + topology.links.size();
  for (const Link& link : topology.links) context_count += next_hop_counts[link.target];
  if (context_count > kMaxContextCount) {
    throw InputError("the topology has {} contexts; the planner's limit is {}", context_count,
                     kMaxContextCount);
  }
}

ContextGraph::ContextGraph(const Topology& topology, const Routing& routing,
                           PathEndpoints endpoints, size_t thread_count)
    : router_count_(topology.get_router_count()),
      links_(topology.links),
      routing_(routing),
      endpoints_(std::move(endpoints)),
      target_indexes_(router_count_) {
  index_links();
  const auto groups = group_targets(routing, endpoints_.edge_routers, links_.size());
  threads_.thread_count = std::clamp<size_t>(thread_count, 1, groups.size());
  path_groups_.resize(groups.size());
  std::vector<std::vector<uint8_t>> routed_flags(groups.size());
  run_pooled_tasks(groups.size(), threads_, [&](size_t group, size_t) {
    path_groups_[group] = PathTracer::trace_paths(*this, groups[group]);
    routed_flags[group].resize(sorted_ids_.size());
    for (const PathStep& step : path_groups_[group].steps) routed_flags[group][step.id] = 1;
    for (size_t index = 0; index < groups[group].size(); ++index)
      target_indexes_[groups[group][index]] = {group, index};
  });
  number_contexts(combine_parts(threads_, std::move(routed_flags), std::bit_or()));
}

std::vector<ContextId> ContextGraph::list_contexts_toward(RouterId target) const {
  const auto [group_index, index] = target_indexes_[target];
  const PathGroup& group = path_groups_[group_index];
  const std::span<const PathNode> nodes = group.get_nodes_toward(index);
  std::vector<ContextId> ids;
  ids.reserve(4 * nodes.size());
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    for (const PathStep& step : group.get_steps_to(*node)) ids.push_back(step.id);
  }
  return ids;
}

void ContextGraph::index_links() {
  first_links_.assign(router_count_ + 1, 0);
  ports_.assign(router_count_ * router_count_, kNoPort);
  incoming_vertices_.resize(router_count_);
  for (VertexId vertex = 0; vertex < links_.size(); ++vertex) {
    const Link& link = links_[vertex];
    ports_[link.source * router_count_ + link.target] = first_links_[link.source + 1]++;
    incoming_vertices_[link.target].push_back(vertex);
  }
  first_sorted_indexes_.resize(links_.size() + router_count_);
  uint32_t context_count = 0;
  for (RouterId router = 0; router < router_count_; ++router) {
    first_links_[router + 1] += first_links_[router];
    incoming_vertices_[router].push_back(get_ingress_vertex(router));
    for (const VertexId tail : incoming_vertices_[router]) {
      first_sorted_indexes_[tail] = context_count;
      context_count += get_degree(router) + kExitHops.size();
    }
  }
  sorted_ids_.resize(context_count);
}

void ContextGraph::number_contexts(std::span<const uint8_t> is_routed) {
  routed_count_ = std::ranges::count(is_routed, 1);
  contexts_.resize(sorted_ids_.size());
  arcs_.resize(sorted_ids_.size());
  ContextId next_routed_id = 0;
  ContextId next_spare_id = routed_count_;
  for (RouterId router = 0; router < router_count_; ++router) {
    first_routed_ids_.push_back(next_routed_id);
    first_spare_ids_.push_back(next_spare_id);
    for (const VertexId tail : incoming_vertices_[router]) {
      const RouterId previous = tail < links_.size() ? links_[tail].source : kNoRouter;
      for (uint32_t port = 0; port < get_degree(router) + kExitHops.size(); ++port) {
        const bool is_exit = port >= get_degree(router);
        const VertexId head = is_exit ? get_egress_vertex(router) : first_links_[router] + port;
        const uint32_t index = first_sorted_indexes_[tail] + port;
        const ContextId id = is_routed[index] ? next_routed_id++ : next_spare_id++;
        sorted_ids_[index] = id;
        contexts_[id] = {previous, router,
                         is_exit ? kExitHops[port - get_degree(router)] : links_[head].target};
        arcs_[id] = {tail, head};
      }
    }
  }
  first_routed_ids_.push_back(next_routed_id);
  first_spare_ids_.push_back(next_spare_id);
  run_pooled_tasks(path_groups_.size(), threads_, [&](size_t group, size_t) {
    for (PathStep& step : path_groups_[group].steps) step.id = sorted_ids_[step.id];
  });
}

ContextId ContextGraph::find_context(const Context& context) const {
  const auto find_port = [&](RouterId source, RouterId target) {
    return source < router_count_ && target < router_count_ ? get_port(source, target) : kNoPort;
  };
  if (context.router >= router_count_) return kNoContext;
  VertexId tail = get_ingress_vertex(context.router);
  if (context.previous != kNoRouter) {
    const uint16_t previous_port = find_port(context.previous, context.router);
    if (previous_port == kNoPort) return kNoContext;
    tail = first_links_[context.previous] + previous_port;
  }
  const uint32_t port = is_router(context.next) ? find_port(context.router, context.next)
                                                : get_exit_port(context.router, context.next);
  return port == kNoPort ? kNoContext : sorted_ids_[first_sorted_indexes_[tail] + port];
}

}  // namespace flowstitch::controller

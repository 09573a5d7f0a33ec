#include "controller/planner/context_graph.h"

#include <algorithm>
#include <array>

#include "common/base/error.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr uint16_t kNoPort = UINT16_MAX;
constexpr VertexId kNoVertex = UINT32_MAX;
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
      endpoints_(std::move(endpoints)),
      contexts_by_target_(router_count_) {
  index_links();
  group_targets(thread_count);
  const auto trace_group = [&](std::span<const RouterId> targets) {
    std::vector<uint8_t> is_routed(sorted_ids_.size());
    std::vector<uint32_t> indexes;
    for (const RouterId target : targets) {
      trace_routes(routing, target, indexes);
      for (const uint32_t index : indexes) is_routed[index] = 1;
      contexts_by_target_[target].assign(indexes.rbegin(), indexes.rend());
    }
    return is_routed;
  };
  number_contexts(combine_parts(threads_, map_target_groups(*this, trace_group), std::bit_or()));
}

void ContextGraph::group_targets(size_t thread_count) {
  constexpr size_t kMaxGroupCount = 8;
  constexpr size_t kMinLinkVisitsPerGroup = 20'000;
  const std::vector<RouterId>& targets = endpoints_.edge_routers;
  target_groups_.resize(std::clamp<size_t>(targets.size() * links_.size() / kMinLinkVisitsPerGroup,
                                           1, kMaxGroupCount));
  for (size_t index = 0; index < targets.size(); ++index) {
    target_groups_[index % target_groups_.size()].push_back(targets[index]);
  }
  threads_.thread_count = std::clamp<size_t>(thread_count, 1, target_groups_.size());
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

void ContextGraph::trace_routes(const Routing& routing, RouterId target,
                                std::vector<uint32_t>& indexes) const {
  // Per router, a linked list of the vertices through which traffic for `target` arrives.
  std::vector<VertexId> first_arrivals(router_count_, kNoVertex);
  std::vector<VertexId> next_arrivals(links_.size() + router_count_, kNoVertex);
  for (const RouterId source : endpoints_.edge_routers) {
    first_arrivals[source] = get_ingress_vertex(source);
  }
  if (!std::ranges::binary_search(endpoints_.local_routers, target)) {
    first_arrivals[target] = kNoVertex;
  }
  indexes.clear();
  std::vector<uint32_t> ports;
  const std::span<const RouterId> routers = routing.get_routers_by_distance(target);
  for (size_t rank = routers.size(); rank-- > 0;) {
    const RouterId router = routers[rank];
    if (first_arrivals[router] == kNoVertex) continue;
    ports.clear();
    if (router == target) ports.push_back(get_exit_port(router, kNoRouter));
    for (const RouterId next_hop : routing.get_next_hops(router, target)) {
      ports.push_back(get_port(router, next_hop));
      const VertexId head = first_links_[router] + ports.back();
      next_arrivals[head] = first_arrivals[next_hop];
      first_arrivals[next_hop] = head;
    }
    for (VertexId tail = first_arrivals[router]; tail != kNoVertex; tail = next_arrivals[tail]) {
      for (const uint32_t port : ports) indexes.push_back(first_sorted_indexes_[tail] + port);
    }
  }
}

void ContextGraph::number_contexts(std::span<const uint8_t> is_routed) {
  routed_count_ = std::ranges::count(is_routed, 1);
  contexts_.resize(sorted_ids_.size());
  arcs_.resize(sorted_ids_.size());
  ContextId next_routed_id = 0;
  ContextId next_spare_id = routed_count_;
  for (RouterId router = 0; router < router_count_; ++router) {
    first_routed_ids_.push_back(next_routed_id);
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
  run_pooled_tasks(router_count_, threads_, [&](size_t target, size_t) {
    for (uint32_t& index : contexts_by_target_[target]) index = sorted_ids_[index];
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

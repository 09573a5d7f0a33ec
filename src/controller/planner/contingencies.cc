#include "controller/planner/contingencies.h"

#include <algorithm>
#include <random>
#include <utility>

namespace flowstitch::controller {
namespace {

// A threefold surge adds twice the usual flows.
constexpr double kContingentSurgeIncrease = 2;
// The part of an epoch for which an event loads the tables of the plan in force.
constexpr double kEventEpochShare = 0.5;
// Events per epoch. A surge picks its router in proportion to the traffic, and a failure any link.
constexpr double kSurgesPerEpoch = 4;
constexpr double kLinkFailuresPerEpoch = 4;
// Of a budget. An event that adds fewer flows to a router is part of the forecast's error.
constexpr double kMinContingentLoad = 0.1;

// Replaces the hop after path[index] by the neighbor with the fewest hops to the egress whose route
// does not return, as a loop-free alternate does. Empty if there is no such neighbor.
ContextPath find_alternate_path(const ContextGraph& graph, const Routing& routing,
                                const ContextPath& path, size_t index, std::minstd_rand& random) {
  const Context failed = graph.get_context(path[index]);
  std::vector<RouterId> best;
  for (const Link& link :
       std::ranges::equal_range(graph.get_links(), failed.router, {}, &Link::source)) {
    std::vector<RouterId> routers = {link.target};
    if (link.is_up && link.target != failed.next && link.target != failed.previous &&
        extend_route(routing, graph.get_router(path.back()), random, routers) &&
        std::ranges::count(routers, failed.router) == 0 &&
        (best.empty() || routers.size() < best.size())) {
      best = std::move(routers);
    }
  }
  if (best.empty()) return {};
  for (size_t hop = index + 1; hop-- > 0;) best.insert(best.begin(), graph.get_router(path[hop]));
  return list_path_contexts(graph, best, kNoRouter);
}

class ContingencyBuilder {
 public:
  explicit ContingencyBuilder(const PlanningProblem& problem) : problem_(problem) {}

  void add_flows(const ContextPath& path, double flow_count) {
    for (const ContextId id : path)
      counts_by_router_[problem_.graph.get_router(id)][id] += flow_count;
  }

  // The event consists of the flows that were added since the last call.
  void finish_event(double probability) {
    for (auto& [router, counts] : std::exchange(counts_by_router_, {})) {
      double added_count = 0;
      for (const auto& [id, count] : counts) added_count += std::max(count, 0.0);
      if (added_count > kMinContingentLoad * problem_.input.routers[router].record_budget) {
        contingencies_.push_back({router, probability, std::move(counts)});
      }
    }
  }

  std::vector<Contingency> take_contingencies() { return std::move(contingencies_); }

 private:
  const PlanningProblem& problem_;
  std::map<RouterId, std::map<ContextId, double>> counts_by_router_;
  std::vector<Contingency> contingencies_;
};

}  // namespace

std::vector<Contingency> list_contingencies(const PlanningProblem& problem, const Routing& routing,
                                            const PathSample& sample) {
  const ContextGraph& graph = problem.graph;
  const std::vector<ContextPath>& paths = sample.planned_paths;
  if (paths.empty()) return {};
  // By vertex, each path through it, with the index of the context that leads to it.
  std::vector<std::vector<std::pair<const ContextPath*, size_t>>> crossings(
      graph.get_vertex_count());
  for (const ContextPath& path : paths) {
    crossings[graph.get_arc(path.front()).tail].emplace_back(&path, 0);
    for (size_t index = 0; index < path.size(); ++index) {
      crossings[graph.get_arc(path[index]).head].emplace_back(&path, index);
    }
  }
  const double path_share = 1 / static_cast<double>(paths.size());
  const double path_flow_count = kEventEpochShare * path_share * problem.total_flow_count;
  ContingencyBuilder builder(problem);
  std::minstd_rand random;
  for (VertexId link = 0; link < graph.get_link_count(); ++link) {
    const double flow_count = path_flow_count * static_cast<double>(crossings[link].size());
    if (flow_count <=
        kMinContingentLoad * problem.input.routers[graph.get_links()[link].source].record_budget)
      continue;
    for (const auto& [path, index] : crossings[link]) {
      builder.add_flows(*path, -path_flow_count);
      builder.add_flows(find_alternate_path(graph, routing, *path, index, random), path_flow_count);
    }
    builder.finish_event(2 * kLinkFailuresPerEpoch / static_cast<double>(graph.get_link_count()));
  }
  for (VertexId endpoint = graph.get_link_count(); endpoint < crossings.size(); ++endpoint) {
    for (const auto& [path, index] : crossings[endpoint]) {
      builder.add_flows(*path, kContingentSurgeIncrease * path_flow_count);
    }
    builder.finish_event(kSurgesPerEpoch / 2 * path_share *
                         static_cast<double>(crossings[endpoint].size()));
  }
  return builder.take_contingencies();
}

}  // namespace flowstitch::controller

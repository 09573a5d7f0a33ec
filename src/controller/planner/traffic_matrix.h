// Estimates the flows between router pairs from the loads of contexts. Unlike measured loads, a
// matrix conserves flows exactly along each path, and it stays valid when routes change.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/context_graph.h"

namespace flowstitch::controller {

class TrafficMatrix {
 public:
  // With an empty `prior`, the matrix is zero and its fit starts from a gravity model.
  TrafficMatrix(size_t router_count, std::span<const Demand> prior);

  // Continues the fit from the present matrix. `measured_counts` is indexed by routed ContextId.
  void fit_loads(const ContextGraph& graph, std::span<const double> measured_counts,
                 int iteration_count);
  // The flows on each routed context.
  std::vector<double> route_flows(const ContextGraph& graph) const;

  double get_flow_count(RouterId source, RouterId target) const {
    return flow_counts_[target * router_count_ + source];
  }

 private:
  struct RouterTotals {
    std::vector<double> ingress_counts;
    std::vector<double> egress_counts;
  };

  void scale_to_totals(const ContextGraph& graph, const RouterTotals& totals,
                       std::vector<float>& matrix) const;
  void scale_to_loads(const ContextGraph& graph, std::span<const double> measured_counts);

  size_t router_count_;
  // Both are indexed by target * router_count_ + source.
  std::vector<float> flow_counts_;
  std::vector<float> prior_counts_;
};

}  // namespace flowstitch::controller

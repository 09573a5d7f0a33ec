// One level plan per address class. The levels of a class never descend on a route to one of its
// egress routers, and those of the default class on any route.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/versions/version.h"
#include "controller/classes/class_learner.h"
#include "controller/estimation/table_forecast.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/online_planner.h"

namespace flowstitch::controller {

using ClassLevels = std::vector<VertexLevels>;  // Indexed by AddressClass.

struct ClassInput {
  PlanInput network;
  std::vector<ClassShares> shares;  // One for each entry of network.loads.
  Forecast forecast;
  std::optional<ClassLevels> current;
};

class ClassPlanner {
 public:
  // Must precede all other calls. `router_classes` is indexed by RouterId.
  void set_topology(const Topology& topology, const std::vector<RouterId>& edge_routers,
                    std::span<const AddressClass> router_classes);

  // Returns nothing if `version` has no levels for the present links.
  std::optional<ClassLevels> decode_levels(const Version& version) const;
  pb::RangeTables encode_levels(const PlanInput& network, const ClassLevels& levels) const;
  // As HeldRanges::get_moves, with each range weighted by the flows of its class.
  std::vector<VersionMove> list_moves(const ClassInput& input,
                                      std::span<const VersionPointer> versions) const;

  PlanAssessment assess_levels(const ClassInput& input, const ClassLevels& levels) const;
  // Optimizes each class in turn, given the loads of the others.
  ClassLevels improve_levels(const ClassInput& input, const StageTimer& start_class);

 private:
  // Calls visit(index into network.loads, AddressClass, share, ContextArc).
  void visit_class_loads(const ClassInput& input, const auto& visit) const;
  std::vector<RangeChange> list_changes(const ClassInput& input,
                                        const std::optional<ClassLevels>& before,
                                        const ClassLevels& after) const;
  bool has_descent(const PlanInput& network, const ClassLevels& levels) const;

  std::vector<ContextGraph> graphs_;  // Indexed by AddressClass. All have the same vertices.
};

}  // namespace flowstitch::controller

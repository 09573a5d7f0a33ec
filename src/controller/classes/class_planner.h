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

  // Returns nothing if `tables` has no levels for the present links.
  std::optional<ClassLevels> decode_levels(const pb::RangeTables& tables) const;
  // Frozen routers keep the ranges that they have in `current`.
  pb::RangeTables encode_levels(const PlanInput& network, const ClassLevels& levels,
                                const pb::RangeTables& current) const;
  // As HeldRanges::get_moves, with each range weighted by the flows of its class.
  std::vector<VersionMove> list_moves(const ClassInput& input,
                                      std::span<const VersionPointer> versions) const;

  // By the terms of ControlObjective. A level plan leaves no walk uncovered, so all losses are
  // those of full tables and excluded routers.
  PlanAssessment assess_levels(const ClassInput& input, const ClassLevels& levels) const;
  // Optimizes each class in turn, given the loads of the others.
  ClassLevels improve_levels(const ClassInput& input, const StageTimer& start_class) const;
  // The same for only the classes whose levels descend on a route. Requires `input.current`.
  ClassLevels remove_descents(const ClassInput& input) const;

 private:
  // The flows of one class on one context.
  struct ClassLoad {
    size_t load_index = 0;  // Into PlanInput::loads.
    double share = 0;
    ContextArc arc;
  };

  std::vector<std::vector<ClassLoad>> list_class_loads(const ClassInput& input) const;
  std::vector<RangeChange> list_changes(const ClassInput& input,
                                        const std::optional<ClassLevels>& before,
                                        const ClassLevels& after) const;
  bool has_descent(size_t address_class, const ClassLevels& levels) const;
  ClassLevels solve_classes(const ClassInput& input, const ClassLevels& start,
                            std::span<const size_t> classes, const StageTimer& start_class) const;

  std::vector<ContextGraph> graphs_;  // Indexed by AddressClass. All have the same vertices.
};

}  // namespace flowstitch::controller

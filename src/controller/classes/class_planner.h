// Plans each address class separately. A learned class has a level plan, whose levels never descend
// on a route to one of its egress routers. The default class can take any route, so OnlinePlanner
// plans it, in the table space that the other classes leave.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/versions/version.h"
#include "controller/classes/class_learner.h"
#include "controller/estimation/table_forecast.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/online_planner.h"

namespace flowstitch::controller {

using ClassLevels = std::vector<VertexLevels>;  // Indexed by AddressClass; empty for the default.

struct ClassInput {
  PlanInput network;
  std::vector<ClassShares> shares;  // One for each entry of network.loads.
  Forecast forecast;
  std::optional<ClassLevels> levels;  // Of the current plan.
  // As in ControlInput, scaled from the band of the default class to the whole hash space.
  const RangeAssignment& default_ranges;
  const RangeAssignment& held_default_ranges;
  bool is_overload_recent = false;
  bool is_for_boundary = false;
  bool has_new_owners = false;  // `default_ranges` may disagree with the router modes or the links.
};

struct ClassPlan {
  ClassLevels levels;
  RangeAssignment default_ranges;
  PlanAssessment assessment;
};

// Starts a time limit of one in `part_count` parts of a stage. Its result may be empty.
using PartTimer = std::function<DeadlineCheck(int64_t part_count)>;

class ClassPlanner {
 public:
  // `router_classes` is indexed by RouterId.
  ClassPlanner(const ControllerConfig& config, std::vector<AddressClass> router_classes);

  // Must precede all other calls.
  void set_topology(const Topology& topology);

  // Returns nothing if `tables` has no levels for the present links.
  std::optional<ClassLevels> decode_levels(const pb::RangeTables& tables) const;
  // Frozen routers keep the ranges that they have in `current`.
  pb::RangeTables encode_plan(const PlanInput& network, const ClassPlan& plan,
                              const pb::RangeTables& current) const;
  // Weights each range by the flows of its class. `default_moves` has one entry for each version.
  std::vector<VersionMove> list_moves(const ClassInput& input,
                                      std::span<const VersionPointer> versions,
                                      std::span<const VersionMove> default_moves) const;

  // These correspond to the methods of OnlinePlanner. The last one requires `input.levels`.
  PlanAssessment assess_current_plan(const ClassInput& input);
  ClassPlan improve_plan(const ClassInput& input, const PartTimer& start_part);
  ClassPlan remove_overlaps(const ClassInput& input);

 private:
  using RouterCounts = std::vector<EpochCounts>;  // Planned records, indexed by RouterId.

  // The flows of one class on one context.
  struct ClassLoad {
    size_t load_index = 0;  // Into PlanInput::loads.
    double share = 0;
    ContextArc arc;
  };

  const ContextGraph& get_graph() const { return graphs_.front(); }
  std::vector<std::vector<ClassLoad>> list_class_loads(const ClassInput& input) const;
  std::vector<RangeChange> list_changes(const ClassInput& input,
                                        const std::optional<ClassLevels>& before,
                                        const ClassLevels& after) const;
  bool has_descent(size_t address_class, const ClassLevels& levels) const;
  RouterCounts count_class_records(const ClassInput& input, const ClassLevels& levels) const;
  ControlInput make_default_input(const ClassInput& input, const ClassLevels& levels) const;
  // `default_part` is the assessment of plan.default_ranges for make_default_input.
  PlanAssessment assess_plan(const ClassInput& input, const ClassPlan& plan,
                             PlanAssessment default_part) const;
  // Optimizes each of `classes` in turn, given the loads of all others. Moves count from `start`.
  ClassLevels solve_classes(const ClassInput& input, const ClassLevels& start,
                            std::span<const size_t> classes, double relative_error,
                            const PartTimer& start_part) const;

  std::vector<RouterId> edge_routers_;
  std::vector<AddressClass> router_classes_;
  // Indexed by AddressClass. All have the same vertices, and that of the default class no routes.
  std::vector<ContextGraph> graphs_;
  OnlinePlanner default_planner_;
  bool has_default_traffic_ = false;  // default_planner_ has fitted its traffic matrix.
};

}  // namespace flowstitch::controller

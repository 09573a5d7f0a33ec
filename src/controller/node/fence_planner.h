// Divides each fenced router's ranges into those that it keeps and those that have moved. Every
// path through a moved range has another owner for it. See docs/formats/fence.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/versions/version.h"
#include "controller/planner/online_planner.h"

namespace flowstitch::controller {

struct FenceRequest {
  pb::RangeTable former_table;  // What the router may record. Empty if that is unknown.
  bool is_candidate = false;    // Ranges that it still has may move.
  bool is_stopped = false;      // Its process has ended, so all ranges move even without an owner.
  bool is_divisible = true;     // False if it or a collector cannot cut batches by ranges.
};

using FenceRequests = std::map<RouterId, FenceRequest>;

// For the fences of one PlanRequest. A fenced router is frozen if it keeps its ranges of `current`,
// and otherwise excluded.
class FencePlanner {
 public:
  FencePlanner(const FenceRequests& fences, const Version& current,
               std::span<const RouterMode> modes, OnlinePlanner& planner);

  // `improvement` is the result of OnlinePlanner::improve_plan for `input`. If it leaves candidates
  // unreplaced, their neighbors take what they can instead. Returns nothing if that gains too
  // little.
  std::optional<AssessedPlan> settle_candidates(const ControlInput& input,
                                                const PlanImprovement& improvement,
                                                const StageTimer& start_stage);
  // Gives fenced routers the moved ranges that lack an owner in `assignment`, whose worst path has
  // `min_coverage`. Returns nothing if there are none.
  std::optional<AssessedPlan> return_ranges(const ControlInput& input,
                                            const RangeAssignment& assignment, double min_coverage);

  // Both are for the final assignment.
  void add_former_tables(const RangeAssignment& assignment, pb::RangeTables& tables) const;
  // The routers without former ranges, of which some path lacks some hash.
  std::vector<RouterId> list_unreplaced_routers(const RangeAssignment& assignment,
                                                double min_coverage,
                                                const Topology& topology) const;

 private:
  double compute_reachable_coverage(const ControlInput& input, RangeAssignment assignment);
  AssessedPlan assess_plan(const ControlInput& input, RangeAssignment assignment);

  const FenceRequests& fences_;
  OnlinePlanner& planner_;
  std::set<RouterId> indivisible_routers_;
  RangeAssignment moved_;  // Without those of stopped routers.
};

}  // namespace flowstitch::controller

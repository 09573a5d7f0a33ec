// Converts between ranges and weighted patterns.
#pragma once

#include <memory>
#include <vector>

#include "controller/planner/planning_problem.h"
#include "controller/planner/pricing.h"

namespace flowstitch::controller {

// An interval of the hash space that is divided among patterns. A re-solve has one block for each
// slice of the current ranges, so the LP knows exactly which hashes a pattern would move.
struct Block {
  HashRange range;
  Pattern current_owners;  // Ascending. After a route change, they may conflict.
};

struct Slice {
  size_t block = 0;
  std::shared_ptr<const Pattern> pattern;
  double width = 0;  // As a share of the hash space.
};

// Merges narrow slices into similar neighbours, which bounds fragmentation over re-solves.
std::vector<Block> list_current_blocks(const PlanningProblem& problem);

// Places `slices` consecutively in their blocks, then assigns ranges to the spare contexts.
RangesByContext lay_out_slices(const PlanningProblem& problem, const std::vector<Block>& blocks,
                               const std::vector<Slice>& slices);

}  // namespace flowstitch::controller

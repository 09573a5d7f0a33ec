#include "controller/node/solve_trigger.h"

#include <gtest/gtest.h>

namespace flowstitch::controller {
namespace {

// The chosen plan fills two tables, and its gaps lose 30% of the flows.
class SolveTriggerTest : public testing::Test {
 protected:
  SolveTriggerTest() { trigger_.handle_search(plan_, /*move_count=*/0, /*is_converged=*/true); }

  bool is_search_due(size_t move_count = 0) const {
    return trigger_.is_search_due(plan_, network_, move_count);
  }

  const PlanInput network_{.loads = {{{kNoRouter, 0, 1}, 2860}}, .routers = {{1000}, {1000}}};
  PlanAssessment plan_{
      .evaluation = {.min_coverage = 0.5, .total_coverage = 0.7, .router_loads = {1000, 1000}}};
  SolveTrigger trigger_;
};

TEST_F(SolveTriggerTest, IgnoresNoise) {
  plan_.evaluation = {.min_coverage = 0.48, .total_coverage = 0.69, .router_loads = {1060, 930}};
  plan_.has_overflow = true;
  EXPECT_FALSE(is_search_due());
  EXPECT_FALSE(has_room_for_loss(plan_.evaluation, network_));
}

TEST_F(SolveTriggerTest, NoticesTablesThatEmptyUnderTheSameCoverage) {
  plan_.evaluation.router_loads = {300, 500};
  EXPECT_TRUE(is_search_due());
  EXPECT_TRUE(has_room_for_loss(plan_.evaluation, network_));
}

TEST_F(SolveTriggerTest, NoticesALowerWorstPath) {
  plan_.evaluation.min_coverage = 0.4;
  EXPECT_TRUE(is_search_due());
}

TEST_F(SolveTriggerTest, RepeatsASearchOnceTheMovesThatHeldItBackHaveEnded) {
  trigger_.handle_search(plan_, /*move_count=*/2, /*is_converged=*/true);
  EXPECT_FALSE(is_search_due(/*move_count=*/1));
  EXPECT_TRUE(is_search_due(/*move_count=*/0));
}

}  // namespace
}  // namespace flowstitch::controller

#include "tests/simulation/simulation.h"

#include <gtest/gtest.h>

#include "common/base/log.h"

namespace flowstitch::simulation {
namespace {

constexpr uint64_t kSeedCount = 150;

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() { set_log_level(LogLevel::kOff); }

  static bool is_detected(InjectedBug bug, Property property) {
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      if (run_simulation(seed, bug).violations.contains(property)) return true;
    }
    return false;
  }
};

TEST_F(SimulationTest, KeepsEveryPromiseUnderRandomFaults) {
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const SimulationResult result = run_simulation(seed);
    for (const auto& [property, description] : result.violations) {
      ADD_FAILURE() << "seed " << seed << " " << description;
    }
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  for (const char* name : {"gap_FENCED", "gap_OVERFLOW", "gap_CLOCK_ERROR", "failed_upload",
                           "duplicate_record", "version_key_rotation", "unavailable_answer"}) {
    EXPECT_GT(totals[name], 0) << "no seed exercises " << name;
  }
}

// journal/simulation.md describes the bugs that these seeds exposed.
TEST_F(SimulationTest, PassesTheRegressionSeeds) {
  for (const uint64_t seed : {1859, 10347, 10355, 10480, 9190, 15462}) {
    EXPECT_TRUE(run_simulation(seed).violations.empty()) << "seed " << seed;
  }
}

TEST_F(SimulationTest, IsDeterministic) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_simulation(seed).counters, run_simulation(seed).counters);
  }
}

TEST_F(SimulationTest, EachCheckerDetectsAnInjectedBug) {
  EXPECT_TRUE(is_detected(InjectedBug::kOverlappingRanges, Property::kRecordedOnce));
  EXPECT_TRUE(is_detected(InjectedBug::kMergeAddsDuplicates, Property::kRecordedOnce));
  EXPECT_TRUE(is_detected(InjectedBug::kSkippedSync, Property::kDurable));
  EXPECT_TRUE(is_detected(InjectedBug::kOversizedTable, Property::kWithinBudget));
  EXPECT_TRUE(is_detected(InjectedBug::kHiddenRefusals, Property::kWithinBudget));
  EXPECT_TRUE(is_detected(InjectedBug::kHiddenRefusals, Property::kCoverageHeld));
  EXPECT_TRUE(is_detected(InjectedBug::kHiddenCaptureDrops, Property::kExplicitGaps));
  EXPECT_TRUE(is_detected(InjectedBug::kUnguardedCommit, Property::kSingleLeader));
  EXPECT_TRUE(is_detected(InjectedBug::kNoReplicaCopies, Property::kConvergence));
}

}  // namespace
}  // namespace flowstitch::simulation

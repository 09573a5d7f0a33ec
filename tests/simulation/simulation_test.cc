#include "tests/simulation/simulation.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch::simulation {
namespace {

constexpr uint64_t kSeedCount = 150;
// The rarest injected bug shows in 7% of the seeds. The search ends at the first of those.
constexpr uint64_t kMaxDetectionSeedCount = 500;
constexpr uint64_t kLongOutageSeedCount = 40;
constexpr uint64_t kSiteOutageSeedCount = 80;
constexpr uint64_t kShardOutageSeedCount = 20;
constexpr uint64_t kSeveralFeedsSeedCount = 30;
constexpr uint64_t kFloodSeedCount = 30;
constexpr uint64_t kLiveViewSeedCount = 30;
constexpr uint64_t kRevisionSeedCount = 30;
constexpr uint64_t kStorageSeedCount = 20;
constexpr uint64_t kCompactionSeedCount = 40;
constexpr uint64_t kPipelineSeedCount = 8;
constexpr uint64_t kSeedsPerThread = 20;

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() { set_log_level(LogLevel::kOff); }

  static bool is_detected(InjectedBug bug, Property property, Profile profile = Profile::kBasic) {
    for (uint64_t seed = 0; seed < kMaxDetectionSeedCount; ++seed) {
      if (run_simulation(seed, bug, profile).violations.contains(property)) return true;
    }
    return false;
  }

  // `counter_names` must each occur in some seed.
  static void run_seeds(uint64_t seed_count, Profile profile,
                        const std::vector<std::string>& counter_names) {
    std::vector<SimulationResult> results(seed_count);
    const size_t thread_count = get_usable_core_count(1 + seed_count / kSeedsPerThread);
    run_tasks(seed_count, {thread_count}, [&](size_t seed, size_t /*thread_index*/) {
      results[seed] = run_simulation(seed, InjectedBug::kNone, profile);
    });
    std::map<std::string, uint64_t> totals;
    for (uint64_t seed = 0; seed < seed_count; ++seed) {
      const SimulationResult& result = results[seed];
      for (const auto& [property, description] : result.violations) {
        ADD_FAILURE() << "seed " << seed << " " << description;
      }
      for (const auto& [name, count] : result.counters) totals[name] += count;
    }
    for (const std::string& name : counter_names) {
      EXPECT_GT(totals[name], 0) << "no seed exercises " << name;
    }
  }
};

TEST_F(SimulationTest, KeepsEveryPromiseUnderRandomFaults) {
  run_seeds(kSeedCount, Profile::kBasic,
            {"gap_OVERFLOW", "gap_CLOCK_ERROR", "failed_upload", "duplicate_record",
             "version_key_rotation", "unavailable_answer", "awaited_credit", "granted_record",
             "audited_record", "large_flow_range_record"});
}

TEST_F(SimulationTest, KeepsEveryPromiseWhileARouterIsCutOffForLong) {
  run_seeds(kLongOutageSeedCount, Profile::kLongOutage, {"version_fence", "gap_FENCED"});
}

TEST_F(SimulationTest, KeepsEveryPromiseWhileAFenceMovesSomeRanges) {
  constexpr Profile kProfile = Profile::kSiteOutage;
  run_seeds(kSiteOutageSeedCount, kProfile,
            {"cut_record", "record_after_close", "withdrawn_version"});
  EXPECT_TRUE(is_detected(InjectedBug::kSilenceAsStop, Property::kFencedRanges, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kNarrowCuts, Property::kMovedRecords, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kWideCuts, Property::kKeptRecords, kProfile));
}

TEST_F(SimulationTest, KeepsEveryPromiseWhileRoutersStopAndLoseManifests) {
  run_seeds(kLongOutageSeedCount, Profile::kRouterStops, {"stopped_router", "fault_lost_manifest"});
  EXPECT_TRUE(
      is_detected(InjectedBug::kUnlinkedManifests, Property::kDelivery, Profile::kRouterStops));
}

TEST_F(SimulationTest, KeepsEveryPromiseWithShardsAndRetention) {
  run_seeds(kStorageSeedCount, Profile::kStorage,
            {"deletion_by_age", "deletion_by_size", "fault_dead_replica"});
}

TEST_F(SimulationTest, TotalsOutliveTheFlowsUnderRandomFaults) {
  constexpr Profile kProfile = Profile::kTotals;
  run_seeds(kStorageSeedCount, kProfile, {"expired_totals", "retained_totals", "deletion_by_age"});
  EXPECT_TRUE(is_detected(InjectedBug::kUnheldExpiry, Property::kSavedTotals, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kWrongOverlays, Property::kBoundedTotals, kProfile));
}

TEST_F(SimulationTest, KeepsEveryPromiseWhileRunsReplaceBatches) {
  run_seeds(kCompactionSeedCount, Profile::kCompaction,
            {"replaced_segment", "superseded_run", "restored_epoch", "copied_run", "repaired_run",
             "step_kill", "step_power_loss", "step_outage", "step_wipe", "deletion_by_age"});
}

TEST_F(SimulationTest, EachCompactionCheckerDetectsAnInjectedBug) {
  constexpr Profile kProfile = Profile::kCompaction;
  EXPECT_TRUE(is_detected(InjectedBug::kUnsyncedRuns, Property::kReplacedBatches, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kForgedRunListings, Property::kReplacedBatches, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kForgedPeriodDigests, Property::kNestedRuns, kProfile));
}

TEST_F(SimulationTest, KeepsEveryPromiseWhileAShardHasNoQuorum) {
  run_seeds(kShardOutageSeedCount, Profile::kShardOutage, {"version_topology", "confirmation"});
  EXPECT_TRUE(
      is_detected(InjectedBug::kLoneShards, Property::kExplicitGaps, Profile::kShardOutage));
}

TEST_F(SimulationTest, KeepsEveryPromiseWithSeveralFeeds) {
  constexpr Profile kProfile = Profile::kSeveralFeeds;
  run_seeds(kSeveralFeedsSeedCount, kProfile, {"version_topology", "checked_history"});
  EXPECT_TRUE(is_detected(InjectedBug::kStaleFeeds, Property::kCoverageHeld, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kSharedRetractions, Property::kRedundantFeeds, kProfile));
}

TEST_F(SimulationTest, KeepsEveryPromiseDuringFloods) {
  constexpr Profile kProfile = Profile::kFloods;
  run_seeds(kFloodSeedCount, kProfile, {"flood_report", "isolated_flood"});
  EXPECT_TRUE(is_detected(InjectedBug::kHiddenFloods, Property::kCoverageHeld, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kMisnamedFloods, Property::kCoverageHeld, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kMisnamedFloods, Property::kWithinBudget, kProfile));
}

TEST_F(SimulationTest, RevisionsFormOneChainWhilePublishersCompete) {
  constexpr Profile kProfile = Profile::kRevisions;
  run_seeds(kRevisionSeedCount, kProfile,
            {"won_publication", "lost_publication", "interrupted_publication", "recovered_revision",
             "refused_branch"});
  EXPECT_TRUE(is_detected(InjectedBug::kUnsharedBallots, Property::kLinearRevisions, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kUnnamedAncestors, Property::kLinearRevisions, kProfile));
}

TEST_F(SimulationTest, LiveViewIsExactOrNamesTheRouter) {
  constexpr Profile kProfile = Profile::kLiveView;
  run_seeds(kLiveViewSeedCount, kProfile, {"exact_live_router", "named_live_router"});
  EXPECT_TRUE(is_detected(InjectedBug::kMisdatedLiveReports, Property::kLiveLowerBounds, kProfile));
  EXPECT_TRUE(is_detected(InjectedBug::kHiddenLiveDrops, Property::kNamedLiveRouters, kProfile));
}

// Bug 1461.
TEST_F(SimulationTest, LiveViewNamesAStoppedRouterWhoseClockIsAhead) {
  const SimulationResult result = run_simulation(147021, InjectedBug::kNone, Profile::kLiveView);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(result.violations.contains(Property::kNamedLiveRouters)),
                          "kNamedLiveRouters");
}

TEST_F(SimulationTest, KeepsSavedDataAndRecoversFromClockSteps) {
  run_seeds(kStorageSeedCount, Profile::kClockSteps,
            {"deletion_by_age", "fault_clock_step", "measured_clock_error", "holdover_tick",
             "clock_reset"});
}

// The faults of these seeds leave a plan with a gap that loses almost no flow.
TEST_F(SimulationTest, ClosesEveryGapUnderAmpleBudgets) {
  for (const uint64_t seed : {44463, 109473, 218219}) {
    EXPECT_TRUE(run_simulation(seed).violations.empty()) << "seed " << seed;
  }
}

TEST_F(SimulationTest, KeepsDerivedDataCurrentUnderRandomFaults) {
  run_seeds(kPipelineSeedCount, Profile::kPipeline,
            {"checked_flows", "checked_coverage", "checked_byte_count", "checked_bill"});
}

TEST_F(SimulationTest, IsDeterministic) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_simulation(seed).counters, run_simulation(seed).counters);
  }
  EXPECT_EQ(run_simulation(0, {}, Profile::kPipeline).counters,
            run_simulation(0, {}, Profile::kPipeline).counters);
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

TEST_F(SimulationTest, EachGrantCheckerDetectsAnInjectedBug) {
  EXPECT_TRUE(is_detected(InjectedBug::kOverlappingRanges, Property::kGrantedRecords));
  EXPECT_TRUE(is_detected(InjectedBug::kEarlyGrants, Property::kGrantedRecords));
  EXPECT_TRUE(is_detected(InjectedBug::kOverlappingGrants, Property::kGrantedRecords));
  EXPECT_TRUE(is_detected(InjectedBug::kAuditedStandby, Property::kAuditedRecords));
}

TEST_F(SimulationTest, EachStorageCheckerDetectsAnInjectedBug) {
  EXPECT_TRUE(is_detected(InjectedBug::kWallClockAges, Property::kRetention, Profile::kClockSteps));
  EXPECT_TRUE(
      is_detected(InjectedBug::kSingleRetentionVote, Property::kRetention, Profile::kStorage));
  EXPECT_TRUE(is_detected(InjectedBug::kSingleRetentionVote, Property::kExpiredDeletion,
                          Profile::kStorage));
  EXPECT_TRUE(
      is_detected(InjectedBug::kWrongShardSeed, Property::kRecordedOnce, Profile::kStorage));
}

TEST_F(SimulationTest, EachClockCheckerDetectsAnInjectedBug) {
  EXPECT_TRUE(
      is_detected(InjectedBug::kSystemClockTime, Property::kMonotonicTime, Profile::kClockSteps));
  EXPECT_TRUE(
      is_detected(InjectedBug::kTrustedBootClock, Property::kAgreedTime, Profile::kClockSteps));
}

TEST_F(SimulationTest, EachPipelineCheckerDetectsAnInjectedBug) {
  for (const auto& [bug, property] : {std::pair(InjectedBug::kLostArrivals, Property::kConvergence),
                                      {InjectedBug::kWrongOverlays, Property::kCurrentFlows},
                                      {InjectedBug::kConstantDigests, Property::kCurrentCoverage},
                                      {InjectedBug::kConstantDigests, Property::kCurrentBills}}) {
    EXPECT_TRUE(is_detected(bug, property, Profile::kPipeline)) << static_cast<int>(property);
  }
}

}  // namespace
}  // namespace flowstitch::simulation

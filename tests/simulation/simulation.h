// Runs the production state machines under random faults. docs/guarantees.md describes the model.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace flowstitch::simulation {

// The five promises, and the further properties that are checked.
enum class Property {
  kRecordedOnce = 1,
  kDurable,
  kWithinBudget,
  kCoverageHeld,
  kExplicitGaps,
  kSingleLeader,
  kConvergence,
  kRetention,
  kExpiredDeletion,  // A replica deletes only what the limits of two exclude.
  kDelivery,         // A router counts as delivered only with all of its manifests.
  kCurrentFlows,     // In this and the next two, cached data gives the answer of a new computation.
  kCurrentCoverage,
  kCurrentBills,
  kMonotonicTime,     // A node's time never goes back.
  kAgreedTime,        // It is far from true time only if two collectors have proposed that.
  kRedundantFeeds,    // While one feed has no fault, the routing history has no gap.
  kReplacedBatches,   // A replica deletes a batch only once it and a peer have synced runs of it.
  kNestedRuns,        // A run lists only batches that all three replicas have held.
  kFencedRanges,      // A range of a running process moves only if it gains an owner on every path.
  kMovedRecords,      // A fenced router saves no record of a moved range.
  kKeptRecords,       // It saves all of its other records.
  kGrantedRecords,    // A router exports a flow only under a version that grants it.
  kAuditedRecords,    // It audits a flow as recorded only if it exports it.
  kLinearRevisions,   // Each agreed revision includes the changes of all earlier ones.
  kLiveLowerBounds,   // The live view never has more packets than entered.
  kNamedLiveRouters,  // It names each router that has fewer.
  kSavedTotals,       // The long-term totals have every epoch that was retained, with its records.
  kBoundedTotals,     // They never have more bytes than the merged flows.
};

// Defects that a test injects around the production code, to show that each checker can fail.
enum class InjectedBug {
  kNone,
  kOverlappingRanges,    // One router receives the whole hash space for its contexts.
  kMergeAddsDuplicates,  // Merge assumes that no path has two of the recording contexts.
  kSkippedSync,          // Collectors acknowledge without fsync.
  kOversizedTable,       // Routers allocate twice their budget.
  kHiddenRefusals,       // Manifests deny any overflow.
  kHiddenCaptureDrops,   // Manifests omit the packets that a paused router lost.
  kUnguardedCommit,      // etcd ignores the leadership condition.
  kLoneShards,           // Each version service assumes that its shard has every version.
  kNoReplicaCopies,      // Copies between replicas are lost.
  kWallClockAges,        // Retention measures the age of data with the wall clock.
  kSingleRetentionVote,  // One replica's size limit expires an epoch on the whole shard.
  kWrongShardSeed,       // Routers divide flows among the shards differently.
  kLostArrivals,         // The pipeline is not told of new objects.
  kWrongOverlays,        // Cached overlays come from the merge of kMergeAddsDuplicates.
  kUnlinkedManifests,    // Manifests do not name their predecessors.
  kConstantDigests,      // An epoch's digest does not change when it gains an object.
  kSystemClockTime,      // Controllers use their system clocks.
  kTrustedBootClock,     // A starting node admits its system clock without votes.
  kStaleFeeds,           // Feeds report no change after their start.
  kSharedRetractions,    // A restarted feed retracts the histories of all feeds.
  kUnsyncedRuns,         // Collectors do not sync runs.
  kForgedRunListings,    // A peer claims that its runs list every batch.
  kForgedPeriodDigests,  // A peer claims to have the same digests.
  kSilenceAsStop,        // Controllers take a router that is cut off for an ended process.
  kNarrowCuts,           // Routers learn of no moved range of a partial fence.
  kWideCuts,             // They learn that those contexts have lost all hashes.
  kEarlyGrants,          // Routers grant the whole epoch, whatever a version states.
  kOverlappingGrants,    // Routers also grant the ranges that overlap on an earlier route.
  kAuditedStandby,       // Audit lists name every flow in the table as recorded.
  kUnsharedBallots,      // A publisher sees no ballot of another.
  kUnnamedAncestors,     // A restored directory's revision does not name its ancestors.
  kHiddenFloods,         // Manifests omit their flood prefixes.
  kMisnamedFloods,       // They name other addresses.
  kMisdatedLiveReports,  // Reports of the live view name the next window.
  kHiddenLiveDrops,      // They deny capture drops.
  kUnheldExpiry,         // Retention does not wait for the long-term totals.
};

enum class Profile {
  kBasic,        // One shard that deletes nothing.
  kPipeline,     // Adds the pipeline to kBasic, with cached merges, coverage and billing.
  kLongOutage,   // Like kBasic with three routers, of which one is cut off until it is fenced.
  kSiteOutage,   // Like kBasic, with up to three routers that are cut off or stopped until the end.
  kRouterStops,  // Adds to kBasic: routers stop in order, and may lose what they have spooled.
  kShardOutage,  // Like kBasic with two shards, of which one loses its quorum while routes change.
  kSeveralFeeds,  // Like kBasic with three feeds, more faults of them, and more link changes.
  kFloods,        // Adds floods to kBasic, which may begin during any fault.
  kRevisions,     // Adds to kBasic: each collector has a publisher of revisions.
  kLiveView,      // Adds to kBasic: each collector has a client of the live view.
  kStorage,       // Adds to kBasic: several shards, an added shard, retention limits and orderly
                  // restarts.
  kCompaction,    // Adds to kStorage: runs replace batches, with faults in each step of that.
  kTotals,        // Adds to kStorage: the replicas save long-term totals.
  kClockSteps,    // Adds to kStorage: steps of up to 20 days on any set of nodes.
};

struct SimulationResult {
  std::map<Property, std::string> violations;  // The first of each property.
  // How often each fault and protocol event occurred. Equal for equal seeds.
  std::map<std::string, uint64_t> counters;
};

SimulationResult run_simulation(uint64_t seed, InjectedBug bug = InjectedBug::kNone,
                                Profile profile = Profile::kBasic);

}  // namespace flowstitch::simulation

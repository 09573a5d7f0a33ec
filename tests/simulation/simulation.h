// Runs the production state machines under random faults. docs/guarantees.md describes the model.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace flowstitch::simulation {

// The five promises, and the two further properties that are checked.
enum class Property {
  kRecordedOnce = 1,
  kDurable,
  kWithinBudget,
  kCoverageHeld,
  kExplicitGaps,
  kSingleLeader,
  kConvergence,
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
  kNoReplicaCopies,      // Copies between replicas are lost.
};

struct SimulationResult {
  std::map<Property, std::string> violations;  // The first of each property.
  // How often each fault and protocol event occurred. Equal for equal seeds.
  std::map<std::string, uint64_t> counters;
};

SimulationResult run_simulation(uint64_t seed, InjectedBug bug = InjectedBug::kNone);

}  // namespace flowstitch::simulation

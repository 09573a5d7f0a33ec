// What clients of a cluster observed in a run. Times count from the first epoch's start.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "common/flow/flood_prefix.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

inline constexpr int64_t kReportDeadlineUs = 30 * kSecondUs;

// The figures that a report gives for its whole epoch. Each is empty if it is absent or null.
struct CoverageFigures {
  std::optional<double> min_coverage;
  std::optional<double> min_listed_coverage;
  std::optional<double> unlisted_path_coverage;
  std::optional<double> measured_flow_coverage;
  std::optional<std::array<double, 2>> measured_flow_coverage_interval;
  std::optional<double> byte_coverage;
};

struct ObservedReport {
  struct Gap {
    RouterId router = kNoRouter;
    std::string reason;
    uint64_t refused_flow_count = 0;
  };

  struct Claim {
    uint64_t path_hash = 0;  // See extend_path_hash.
    double coverage = 0;
    std::optional<uint32_t> intervals_index;  // Into routed_intervals. Empty for the whole epoch.
  };

  // The paths in `claims`. During a replay, only the incomplete paths of a large report are read.
  enum class Listing : uint8_t { kNone, kIncompletePaths, kAllPaths };

  std::string revision;
  int64_t received_us = 0;
  bool is_final = false;
  bool is_history_complete = true;
  uint64_t path_count = 0;
  CoverageFigures figures;
  std::vector<Gap> gaps;
  std::vector<FloodPrefix> flood_prefixes;
  Listing listing = Listing::kNone;
  std::vector<Claim> claims;                            // Ascending by path_hash.
  std::vector<std::vector<TimeSpan>> routed_intervals;  // The distinct `routed_intervals_us`.
  uint64_t unexplained_path_count = 0;  // Paths with a coverage below 1 and no gap that applies.
  std::string json;                     // The response on one line, if the run is dumped.
};

using PathVisitor = std::function<void(std::span<const RouterId> path, double coverage)>;

// When the nodes finished one phase of an epoch's close, in seconds from the epoch's end.
struct PhaseTimes {
  double p50_seconds = 0;
  double p90_seconds = 0;
  double max_seconds = 0;
  std::string slowest_node;
  uint64_t node_count = 0;
};

using EpochTimeline = std::map<std::string, PhaseTimes>;  // By the name of the phase.

struct ObservedEpoch {
  std::vector<ObservedReport> reports;  // Distinct, in order of receipt.
  // If the last one has flood prefixes: its paths, bounds and refusals for the flows outside them.
  std::optional<ObservedReport> report_without_floods;
  std::optional<int64_t> queryable_us;  // The first answer to a query after a complete report.
  // The last report's least bound among the paths that were routed for the whole epoch.
  std::optional<double> min_steady_coverage;
  std::vector<uint64_t> record_counts;  // Indexed by RouterId. Read only if flows are sampled.
  EpochTimeline timeline;
};

struct ObservedVersion {
  size_t link_event_count = 0;
  std::string cause;
  int64_t send_us = 0;
  std::string timeline_json = "null";  // As the API gives it.
  std::vector<std::string> fenced_routers;
};

struct SavedBatchId {
  size_t epoch_index = 0;
  RouterId router = 0;
  std::string name;

  auto operator<=>(const SavedBatchId&) const = default;
};

struct Observations {
  std::vector<ObservedEpoch> epochs;
  std::map<uint32_t, ObservedVersion> versions;
  std::map<SavedBatchId, uint64_t> saved_record_counts;  // Batches with two acknowledgements.
};

// The routers that one version has fenced from before the preceding epoch until this one's end.
// None if a shard lost its quorum, because it may then lack the fences.
std::set<RouterId> list_fenced_routers(const Scenario& scenario, const Observations& observations,
                                       size_t shard_count, size_t epoch_index);

// When each shard's first report of the epoch is due: kReportDeadlineUs after its end. Time without
// the shard's quorum does not count. Each such outage also adds its length, because the routers
// must first upload their spools.
std::vector<int64_t> list_report_deadlines_us(const Scenario& scenario, size_t shard_count,
                                              size_t epoch_index);

// Whether `report` has the manifest of every router that no fault affected between the epoch's
// start and the report's receipt.
bool is_report_complete(const Scenario& scenario, size_t epoch_index, const ObservedReport& report);

// Whether `report` lacks nothing but what a killed process may have lost.
bool is_report_settled(const Scenario& scenario, size_t epoch_index, const ObservedReport& report);

}  // namespace flowstitch::testbed

#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "collector/coverage/flood_totals.h"
#include "common/api/time_range.h"
#include "common/base/context.h"

namespace flowstitch::collector {

// The coverage of a range of epochs. An epoch without a report has coverage 0.
struct PeriodCoverage {
  double min_coverage = 0;       // A lower bound for every path in every epoch.
  double expected_coverage = 0;  // The mean bound of the listed paths, weighted by flows.
  std::string json;              // An object with all figures, the period and its gaps.
  std::optional<Epoch> first_reported_epoch;
  // The estimated share of the flows that are held, and its 99% confidence interval. Empty if no
  // epoch has a sampled flow, or if an epoch is missing.
  std::optional<double> measured_flow_coverage;
  std::optional<std::array<double, 2>> measured_flow_coverage_interval;
  // A lower bound. Empty if an epoch's ingress bytes are unknown or it has not been merged yet.
  std::optional<double> byte_coverage;
  bool awaits_byte_coverage = false;  // An epoch has not been merged yet, so ask again later.
  bool has_unobserved_link = false;   // Of any epoch. See CoverageSummary.
  // Ascending: the reported epochs whose traffic agrees with their listed routes.
  std::vector<Epoch> confirmed_route_epochs = {};
  std::vector<FloodTotal> floods = {};  // By descending refused flows.
};

// The unexpired epochs since the deployment began that lack records which are late or lost.
struct UndeliveredEpochs {
  uint64_t epoch_count = 0;
  Epoch first_epoch = 0;
  std::vector<std::string> causes;  // Such as "ams (no_manifest)". An empty epoch has none.
  bool has_retired_router = false;  // A retired router lacks records of first_epoch.
};

// Whether a port of the router is registered to a customer in the epoch.
using BilledPortPredicate = std::function<bool(RouterId, Epoch)>;

// Tells queries and bills how much of a period the cluster holds. Thread-safe. All methods throw
// UnavailableError.
class CoverageProvider {
 public:
  virtual ~CoverageProvider() = default;

  // Call it before reading the flows that it describes: the saved objects only grow, so the figures
  // then hold for the answer, unless retention deletes first_reported_epoch.
  virtual PeriodCoverage get_period_coverage(const EpochRange& range) const = 0;
  // The same without waiting for a report. An epoch has the newest bounds whose inputs are all in
  // the caller's snapshot, or else 0.
  virtual PeriodCoverage get_available_coverage(const EpochRange& range) const {
    return get_period_coverage(range);
  }
  // The first epoch from `range.first` on that no other shard of `range` has deleted.
  virtual Epoch find_first_retained_epoch(const EpochRange& range) const = 0;
  // A provider without reports knows of none.
  virtual UndeliveredEpochs find_undelivered_epochs(
      EpochRange /*range*/, const BilledPortPredicate& /*has_billed_port*/) const {
    return {};
  }
};

}  // namespace flowstitch::collector

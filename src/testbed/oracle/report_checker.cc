#include "testbed/oracle/report_checker.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <set>
#include <utility>

namespace flowstitch::testbed {
namespace {

using Listing = ObservedReport::Listing;

constexpr int64_t kInjectionDelayUs = 200 * kMillisecondUs;  // How late a fault may begin.
constexpr double kToleratedDeviations = 6;
constexpr double kRoundingTolerance = 1e-9;
constexpr double kMinRefusedShare = 0.95;  // Distinct refused flows are an estimate.

// Coverage is a share of the hash space, so the flows that it misses vary around its expectation.
bool exceeds_sampling_error(uint64_t actual_count, double expected_count) {
  return static_cast<double>(actual_count) >
         expected_count + kToleratedDeviations * (std::sqrt(expected_count) + 1);
}

struct TruePath {
  uint64_t hash = 0;
  bool must_be_listed = false;            // It was a shortest path at some time of the epoch.
  std::vector<TimeSpan> off_route_spans;  // See GroundTruth::list_off_route_spans.
};

const ObservedReport::Claim* find_listed_claim(const ObservedReport& report, uint64_t path_hash) {
  const auto claim =
      std::ranges::lower_bound(report.claims, path_hash, {}, &ObservedReport::Claim::path_hash);
  return claim != report.claims.end() && claim->path_hash == path_hash ? &*claim : nullptr;
}

// Empty if the report says nothing about the path.
std::optional<double> find_claim(const ObservedReport& report, const TruePath& path) {
  if (const auto* claim = find_listed_claim(report, path.hash)) return claim->coverage;
  if (!path.must_be_listed) return report.figures.unlisted_path_coverage;
  if (report.listing == Listing::kIncompletePaths && report.is_history_complete) return 1;
  return std::nullopt;
}

class ReportChecker {
 public:
  ReportChecker(const GroundTruth& truth, size_t epoch_index, std::span<const PathTally> tallies,
                EpochVerdict& verdict, Violations& violations)
      : truth_(truth),
        scenario_(truth.get_scenario()),
        epoch_index_(epoch_index),
        epoch_(scenario_.get_epoch_span(epoch_index)),
        tallies_(tallies),
        verdict_(verdict),
        violations_(violations) {
    for (const PathTally& tally : tallies) {
      const TrafficFlow flow = truth.get_traffic().get_flow(tally.example_flow_id);
      for (const RouterPath& path : list_paths(tally)) {
        paths_.push_back({hash_path(path), truth.get_routes().is_routed_during(epoch_, path),
                          truth.list_off_route_spans(flow, epoch_index, path)});
      }
      path_offsets_.push_back(paths_.size());
      verdict.path_checked_flow_count += tally.flow_count;
      missing_count_ += tally.missing_count;
    }
  }

  void check_report(const ObservedReport& report) {
    if (report.received_us < epoch_.end_us - scenario_.clock_skew_us) {
      violations_.add_violation("a report was received before the epoch ended");
    }
    if (report.unexplained_path_count > 0) {
      violations_.add_violation("a report gives no reason for the loss on {} paths",
                                report.unexplained_path_count);
    }
    for (const ObservedReport::Claim& claim : report.claims) {
      if (claim.coverage >= 0 && claim.coverage <= 1) continue;
      violations_.add_violation("a report has coverage {}, outside [0, 1]", claim.coverage);
    }
    if (report.listing != Listing::kNone) check_claims(report);
    check_figures(report);
    check_refusals(report);
    check_fault_gaps(report);
  }

  void check_deadline(std::span<const ObservedReport> reports, size_t shard_count) {
    // Any shard can report.
    const int64_t deadline_us =
        std::ranges::min(list_report_deadlines_us(scenario_, shard_count, epoch_index_));
    const double limit_seconds = convert_to_seconds(deadline_us - epoch_.end_us);
    std::vector<const ObservedReport*> listings;
    for (const ObservedReport& report : reports) {
      if (report.received_us > deadline_us) break;
      // Without the feed, nobody can know the paths, and the report says so.
      if (!report.is_history_complete &&
          std::ranges::count(scenario_.faults, kFeedProcess, &Scenario::Fault::process) > 0) {
        return;
      }
      listings.push_back(report.listing == Listing::kAllPaths ? &report : &reports.back());
    }
    if (listings.empty()) {
      return violations_.add_violation("no report was received within {:.0f} s", limit_seconds);
    }
    for (const TruePath& path : paths_) {
      const auto has_path = [&](const auto* report) {
        return find_claim(*report, path).has_value();
      };
      if (std::ranges::none_of(listings, has_path)) {
        return violations_.add_violation("a path that carried flows had no report within {:.0f} s",
                                         limit_seconds);
      }
    }
  }

  void attribute_missing_flows(const ObservedReport& report) {
    const double weight = compute_share(verdict_.missing_flow_count, missing_count_);
    std::multimap<RouterId, std::string> reasons;
    for (const ObservedReport::Gap& gap : report.gaps) reasons.emplace(gap.router, gap.reason);
    for (const PathTally& tally : tallies_) {
      if (tally.missing_count == 0) continue;
      std::set<std::pair<RouterId, std::string>> causes;
      const auto add_causes = [&](RouterId router) {
        causes.insert(reasons.lower_bound(router), reasons.upper_bound(router));
      };
      for (const RouterPath& path : list_paths(tally)) {
        for (const RouterId router : path) {
          if (is_router(router)) add_causes(router);
        }
      }
      if (causes.empty()) add_causes(kNoRouter);
      if (causes.empty()) causes.emplace(kNoRouter, "unreported");
      for (const auto& cause : causes) {
        verdict_.missing_flow_counts_by_gap[cause] +=
            weight * compute_share(tally.missing_count, causes.size());
      }
    }
  }

 private:
  std::vector<RouterPath> list_paths(const PathTally& tally) const {
    return truth_.list_paths(truth_.get_traffic().get_flow(tally.example_flow_id), epoch_index_,
                             epoch_index_);
  }

  std::string describe_paths(const PathTally& tally) const {
    std::string text;
    for (const RouterPath& path : list_paths(tally)) {
      const char* separator = text.empty() ? "" : " and ";
      for (const RouterId router : path) {
        text += std::exchange(separator, " > ");
        if (is_router(router)) {
          text += scenario_.topology.router_names[router];
        } else {
          text += router == kDiscardHop ? "(discarded)" : "(outside)";
        }
      }
    }
    return text;
  }

  // A listed coverage always applies while the path is truly routed, so that a report cannot evade
  // the check with short intervals. It applies to an off-route packet only in the listed intervals.
  bool is_outside_listed_intervals(const ObservedReport& report, uint64_t flow_id,
                                   const TruePath& path) const {
    if (path.off_route_spans.empty()) return false;
    const ObservedReport::Claim* claim = find_listed_claim(report, path.hash);
    if (claim == nullptr) return true;
    if (!claim->intervals_index) return false;
    for (const TimeSpan interval : report.routed_intervals[*claim->intervals_index]) {
      for (const TimeSpan span : path.off_route_spans) {
        const TimeSpan overlap = span.intersect(interval);
        if (overlap.get_length_us() > 0 &&
            truth_.get_traffic().count_packets(flow_id, overlap).packets > 0) {
          return false;
        }
      }
    }
    return true;
  }

  // A flow with several paths is held to the least of their claims.
  void check_claims(const ObservedReport& report) {
    const double unlisted_coverage = report.figures.unlisted_path_coverage.value_or(0);
    absl::flat_hash_map<std::pair<uint64_t, double>, PathTally> totals_by_path_and_coverage;
    double admitted_count = 0;
    for (size_t index = 0; index < tallies_.size(); ++index) {
      const PathTally& tally = tallies_[index];
      const std::span paths(paths_.data() + path_offsets_[index],
                            paths_.data() + path_offsets_[index + 1]);
      const auto get_claim = [&](const TruePath& path) {
        return is_outside_listed_intervals(report, tally.example_flow_id, path)
                   ? unlisted_coverage
                   : find_claim(report, path).value_or(unlisted_coverage);
      };
      const TruePath& path = *std::ranges::min_element(paths, {}, get_claim);
      const double coverage = get_claim(path);
      if (coverage >= 1 && tally.missing_count == 0) continue;
      admitted_count += tally.flow_count * (1 - coverage);
      PathTally& total = totals_by_path_and_coverage[{path.hash, coverage}];
      if (tally.missing_count > 0) total.example_flow_id = tally.example_flow_id;
      total.flow_count += tally.flow_count;
      total.missing_count += tally.missing_count;
    }
    for (const auto& [key, total] : totals_by_path_and_coverage) {
      const double coverage = key.second;
      if (coverage >= 1 ||
          exceeds_sampling_error(total.missing_count, total.flow_count * (1 - coverage))) {
        violations_.add_violation("a report claims coverage {} for {}, which lacks {} of {} flows",
                                  coverage, describe_paths(total), total.missing_count,
                                  total.flow_count);
      }
    }
    if (exceeds_sampling_error(missing_count_, admitted_count)) {
      violations_.add_violation("{} flows are missing, a report admits {:.0f}", missing_count_,
                                admitted_count);
    }
    verdict_.understatement = compute_share(admitted_count - static_cast<double>(missing_count_),
                                            verdict_.path_checked_flow_count);
  }

  void check_figures(const ObservedReport& report) {
    const uint64_t missing_count = verdict_.missing_flow_count;
    const double min_coverage = report.figures.min_coverage.value_or(0);
    const double admitted_count =
        static_cast<double>(verdict_.true_flow_count) * (1 - min_coverage);
    if (min_coverage >= 1 ? missing_count > 0
                          : exceeds_sampling_error(missing_count, admitted_count)) {
      violations_.add_violation("a report has min_coverage {}, but {} of {} flows are missing",
                                min_coverage, missing_count, verdict_.true_flow_count);
    }
    // A few flows carry most bytes, so a sample says little about the share of bytes.
    if (verdict_.sample_divisor > 1 || verdict_.true_byte_count == 0) return;
    const double byte_coverage =
        compute_share(verdict_.merged_byte_count, verdict_.true_byte_count);
    if (report.figures.byte_coverage > byte_coverage + kRoundingTolerance) {
      violations_.add_violation("a report has byte_coverage {}, but the merged rows hold {}",
                                *report.figures.byte_coverage, byte_coverage);
    }
  }

  void check_refusals(const ObservedReport& report) {
    uint64_t refused_count = 0;
    for (const ObservedReport::Gap& gap : report.gaps) {
      if (gap.reason != "overflow") return;
      refused_count += gap.refused_flow_count;
    }
    const double explained_count = static_cast<double>(refused_count) / kMinRefusedShare;
    if (explained_count < static_cast<double>(verdict_.missing_flow_count) ||
        exceeds_sampling_error(verdict_.missing_flow_count,
                               explained_count / verdict_.sample_divisor)) {
      violations_.add_violation("{} flows are missing, a report has {} refusals and no other gap",
                                verdict_.missing_flow_count, refused_count);
    }
  }

  void check_fault_gaps(const ObservedReport& report) {
    const int64_t tolerance_us = kInjectionDelayUs + scenario_.clock_skew_us;
    for (const Scenario::Fault& fault : scenario_.faults) {
      if (fault.process.role != ProcessRole::kRouter) continue;
      const bool is_affected = fault.kind == FaultKind::kPartition
                                   ? fault.span.begin_us + tolerance_us < epoch_.end_us &&
                                         report.received_us < fault.span.end_us
                                   : fault.span.intersect(epoch_).get_length_us() > tolerance_us;
      if (is_affected &&
          std::ranges::count(report.gaps, fault.process.index, &ObservedReport::Gap::router) == 0) {
        violations_.add_violation("a report lists no gap for the {} of {}",
                                  get_kind_name(fault.kind),
                                  scenario_.format_process(fault.process));
      }
    }
  }

  const GroundTruth& truth_;
  const Scenario& scenario_;
  size_t epoch_index_;
  TimeSpan epoch_;
  std::span<const PathTally> tallies_;
  std::vector<TruePath> paths_;
  std::vector<size_t> path_offsets_ = {0};  // Of each tally's paths in paths_.
  uint64_t missing_count_ = 0;              // Of the flows in tallies_.
  EpochVerdict& verdict_;
  Violations& violations_;
};

}  // namespace

namespace {

// Only the routers' audit lists can make this estimate too high, as they would with standby
// entries. It cannot see the flows of a router that is down, so only reports without such gaps are
// checked.
void check_measured_coverage(const ObservedReport& report, const FlowCounts& counts,
                             Violations& violations) {
  constexpr double kIntervalFactor = 3;  // The interval has 2.6 standard deviations on each side.
  constexpr double kTolerance = 0.01;    // For the flows that skewed clocks move between epochs.
  const auto& [estimate, interval] = std::tie(report.figures.measured_flow_coverage,
                                              report.figures.measured_flow_coverage_interval);
  const auto is_shortage = [](const ObservedReport::Gap& gap) {
    return gap.reason == "overflow" || gap.reason == "unassigned";
  };
  if (!estimate || !interval || counts.true_flow_count == 0 ||
      !std::ranges::all_of(report.gaps, is_shortage))
    return;
  const auto missing_count = static_cast<double>(counts.missing_flow_count);
  const double max_coverage = 1 - (missing_count - 6 * std::sqrt(missing_count)) /
                                      static_cast<double>(counts.true_flow_count);
  if (*estimate - kIntervalFactor * (*estimate - interval->front()) > max_coverage + kTolerance) {
    violations.add_violation("the measured_flow_coverage is {:.4f}, but {} of {} flows are missing",
                             *estimate, counts.missing_flow_count, counts.true_flow_count);
  }
}

}  // namespace

void check_reports(const GroundTruth& truth, size_t epoch_index,
                   std::span<const ObservedReport> reports, std::span<const PathTally> tallies,
                   size_t shard_count, EpochVerdict& verdict, Violations& violations) {
  ReportChecker checker(truth, epoch_index, tallies, verdict, violations);
  for (const ObservedReport& report : reports) checker.check_report(report);
  checker.check_deadline(reports, shard_count);
  if (reports.empty()) return;
  checker.attribute_missing_flows(reports.back());
  check_measured_coverage(reports.back(), verdict, violations);
}

}  // namespace flowstitch::testbed

// Sums of the summaries of several epochs.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "collector/coverage/coverage.pb.h"
#include "collector/coverage/flood_totals.h"
#include "collector/measurement/measured_coverage.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

struct CoverageBounds {
  double min_listed_coverage = 0;
  double unlisted_path_coverage = 0;
};

// The part of a summary that a period needs, apart from the gaps.
struct EpochFigures {
  explicit EpochFigures(const pb::CoverageSummary& summary);

  bool is_unrecorded() const { return record_count == 0 && expected_coverage == 0; }

  Epoch epoch;
  bool is_final;
  bool is_provisional;
  bool has_delivery_gap;      // See is_delivery_gap.
  bool is_complete;           // Every router's manifests and batches are saved.
  bool has_misdated_records;  // Proven, or possible after a clock error.
  bool has_unobserved_link;
  bool has_unlisted_traffic;
  std::vector<uint32_t> batch_counts;
  std::vector<uint32_t> incomplete_shards;
  std::vector<uint32_t> awaited_routers;  // Unfinished, and not proven to have stopped.
  std::vector<uint32_t> stopped_routers;
  uint32_t local_batch_count;
  uint64_t record_count;
  double peak_utilization;
  double min_listed_coverage;
  double unlisted_path_coverage;
  double expected_coverage;
  std::optional<FlowCoverageEstimate> flow_coverage;
  std::optional<IngressBytes> ingress_bytes;
  std::optional<uint64_t> merged_byte_count;
  std::vector<FloodTotal> floods;
  CoverageBounds without_floods;  // Equals the bounds of all flows if there are none.
};

// The figures of a range of epochs. An epoch without a report has coverage 0.
struct CoverageTotals {
  std::optional<Epoch> worst_epoch;
  uint64_t missing_epoch_count = 0;  // Since the deployment began: unreported, or nothing recorded.
  bool is_complete = false;
  bool has_misdated_records = false;
  uint64_t record_count = 0;
  double peak_utilization = 0;
  double min_listed_coverage = 0;
  double unlisted_path_coverage = 0;
  double expected_coverage = 0;
  std::optional<FlowCoverageEstimate> flow_coverage;  // Empty if an epoch's flows are unbounded.
  std::optional<std::array<double, 2>> flow_coverage_interval;  // From 0 if a link was unobserved.
  std::optional<double> byte_coverage;
  std::vector<FloodTotal> floods;  // By descending refused flows.
  CoverageBounds without_floods;

  double get_min_coverage() const { return std::min(min_listed_coverage, unlisted_path_coverage); }
};

// `epochs` are the reported ones among `epoch_count` consecutive epochs, ascending. The first
// `pre_deployment_count` of all lower the bounds, but not the measured flow coverage.
CoverageTotals sum_figures(std::span<const EpochFigures> epochs, uint64_t epoch_count,
                           uint64_t pre_deployment_count = 0);

struct PeriodGap {
  pb::Gap total;  // Its path_count is the greatest of any epoch, and the other fields are sums.
  uint64_t epoch_count = 0;
};

// The reported epochs of a period, ascending, and the sums of their gaps.
class CoveragePeriod {
 public:
  // These append later epochs.
  void add_summary(const pb::CoverageSummary& summary);
  void add_period(const CoveragePeriod& period);
  void add_block(const pb::CoverageBlock& block);
  // Omits the earlier epochs, in none of which a router has recorded.
  void set_first_deployment_epoch(Epoch epoch);
  // Counts a stored epoch that is omitted because its report has not been computed yet.
  void add_pending_epoch() { ++pending_epoch_count_; }
  // No input is awaited for earlier epochs.
  void set_first_awaited_epoch(Epoch epoch) { first_awaited_epoch_ = epoch; }

  std::span<const EpochFigures> get_epochs() const { return epochs_; }
  std::span<const EpochFigures> find_epochs(const EpochRange& range) const;
  uint64_t count_pre_deployment_epochs(const EpochRange& range) const;
  uint64_t get_pending_epoch_count() const { return pending_epoch_count_; }
  CoverageTotals sum_range(const EpochRange& range) const;
  // Whether no input is awaited for any epoch of `range`, reported or not.
  bool is_final(const EpochRange& range) const;
  // By descending expected loss.
  std::vector<PeriodGap> rank_gaps() const;

 private:
  void add_gap(const pb::Gap& gap, uint64_t epoch_count);

  std::vector<EpochFigures> epochs_;
  std::map<std::tuple<uint32_t, pb::Gap::Reason, uint32_t>, PeriodGap> gaps_;
  Epoch first_awaited_epoch_ = 0;
  Epoch first_deployment_epoch_ = 0;
  uint64_t pending_epoch_count_ = 0;
};

}  // namespace flowstitch::collector

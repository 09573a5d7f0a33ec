#include "collector/api/coverage_json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "collector/coverage/path_evaluation.h"
#include "collector/coverage/summary_metrics.h"
#include "common/base/hash_ranges.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxPeriodGapCount = 100;

struct PeriodGap {
  pb::Gap total;
  uint64_t epoch_count = 0;
};

Json describe_gap(const Deployment& deployment, const pb::Gap& gap) {
  return {{"router", describe_router(deployment, gap.router())},
          {"reason", get_reason_name(gap.reason())},
          {"expected_loss", gap.expected_loss()},
          {"path_count", gap.path_count()},
          {"refused_flow_count", gap.refused_flow_count()},
          {"refused_byte_count", gap.refused_byte_count()},
          {"packet_count", gap.packet_count()},
          {"duration_us", gap.duration_us()}};
}

Json describe_ranges(const HashRanges& ranges) {
  Json list = Json::array();
  for (const HashRange& range : normalize_ranges(ranges)) list.push_back({range.begin, range.end});
  return list;
}

Json describe_hop(const Deployment& deployment, const EpochRecordings& recordings,
                  const Context& context) {
  const ContextRecording* recording = recordings.find_context(context);
  Json hop = {{"router", describe_router(deployment, context.router)},
              {"assigned_ranges", Json::array()},
              {"holdings", Json::array()},
              {"gap_reasons", Json::array()}};
  for (const size_t gap_index : recordings.routers[context.router].gap_indexes) {
    hop["gap_reasons"].push_back(get_reason_name(recordings.gaps[gap_index].reason()));
  }
  if (recording == nullptr) return hop;
  HashRanges assigned_ranges;
  std::map<Holding, HashRanges> holding_ranges;
  uint64_t begin = 0;
  for (const HashSegment& segment : recording->segments) {
    const HashRange range{std::exchange(begin, segment.end), segment.end};
    if (segment.is_assigned) assigned_ranges.push_back(range);
    for (const Holding& holding : recording->get_holdings(segment)) {
      holding_ranges[holding].push_back(range);
    }
  }
  hop["assigned_ranges"] = describe_ranges(assigned_ranges);
  for (const auto& [holding, ranges] : holding_ranges) {
    hop["holdings"].push_back({{"begin_us", holding.begin_us},
                               {"end_us", holding.end_us},
                               {"retained_share", holding.retained_share},
                               {"ranges", describe_ranges(ranges)}});
  }
  return hop;
}

// By descending loss.
std::vector<PeriodGap> total_gaps(const EpochRange& range,
                                  std::span<const CoverageSummaryPointer> summaries) {
  std::vector<PeriodGap> gaps;
  std::unordered_map<uint64_t, size_t> indexes;
  for (const CoverageSummaryPointer& summary : summaries) {
    for (const pb::Gap& gap : summary->gaps()) {
      const uint64_t key = uint64_t{gap.router()} << 32 | static_cast<uint32_t>(gap.reason());
      const size_t index = indexes.try_emplace(key, gaps.size()).first->second;
      if (index == gaps.size()) gaps.emplace_back();
      ++gaps[index].epoch_count;
      pb::Gap& total = gaps[index].total;
      total.set_router(gap.router());
      total.set_reason(gap.reason());
      total.set_path_count(std::max(total.path_count(), gap.path_count()));
      total.set_expected_loss(total.expected_loss() +
                              gap.expected_loss() / static_cast<double>(range.get_epoch_count()));
      total.set_refused_flow_count(total.refused_flow_count() + gap.refused_flow_count());
      total.set_refused_byte_count(total.refused_byte_count() + gap.refused_byte_count());
      total.set_packet_count(total.packet_count() + gap.packet_count());
      total.set_duration_us(total.duration_us() + gap.duration_us());
    }
  }
  std::ranges::stable_sort(gaps, std::greater{},
                           [](const PeriodGap& gap) { return gap.total.expected_loss(); });
  return gaps;
}

}  // namespace

Json describe_router(const Deployment& deployment, uint32_t router) {
  if (router == kNoRouter) return nullptr;
  return router < deployment.routers.size() ? deployment.routers[router].name
                                            : "#" + std::to_string(router);
}

Json describe_summary(const Deployment& deployment, const pb::CoverageSummary& summary) {
  Json gaps = Json::array();
  for (const pb::Gap& gap : summary.gaps()) gaps.push_back(describe_gap(deployment, gap));
  const std::string& incomplete_reason = summary.incomplete_history_reason();
  return {
      {"epoch", summary.epoch()},
      {"start_us", deployment.timing.get_start_us(summary.epoch())},
      {"end_us", deployment.timing.get_end_us(summary.epoch())},
      {"revision", fmt::format("{:016x}", summary.revision())},
      {"is_final", summary.is_final()},
      {"is_history_complete", incomplete_reason.empty()},
      {"incomplete_history_reason", incomplete_reason.empty() ? Json() : Json(incomplete_reason)},
      {"manifest_count", summary.manifest_count()},
      {"router_count", summary.router_count()},
      {"record_count", summary.record_count()},
      {"peak_utilization", summary.peak_utilization()},
      {"path_count", summary.path_count()},
      {"full_path_count", summary.full_path_count()},
      {"min_coverage", get_min_coverage(summary)},
      {"expected_coverage", summary.expected_coverage()},
      {"gaps", std::move(gaps)}};
}

Json describe_period_totals(const Timing& timing, const EpochRange& range,
                            std::span<const CoverageSummaryPointer> summaries) {
  bool is_final = !summaries.empty() && summaries.size() == range.get_epoch_count();
  double min_coverage = is_final ? 1 : 0;
  double coverage_sum = 0;
  double peak_utilization = 0;
  uint64_t record_count = 0;
  const pb::CoverageSummary* worst = nullptr;
  for (const CoverageSummaryPointer& summary : summaries) {
    is_final = is_final && summary->is_final();
    min_coverage = std::min(min_coverage, get_min_coverage(*summary));
    coverage_sum += summary->expected_coverage();
    peak_utilization = std::max(peak_utilization, summary->peak_utilization());
    record_count += summary->record_count();
    if (!worst || summary->expected_coverage() < worst->expected_coverage()) worst = summary.get();
  }
  const uint64_t epoch_count = range.get_epoch_count();
  return {{"start_us", timing.get_start_us(range.first)},
          {"end_us", timing.get_start_us(range.first + epoch_count)},
          {"first_epoch", range.first},
          {"epoch_count", epoch_count},
          {"reported_epoch_count", summaries.size()},
          {"worst_epoch", worst ? Json(worst->epoch()) : Json()},
          {"is_final", is_final},
          {"record_count", record_count},
          {"peak_utilization", peak_utilization},
          {"min_coverage", min_coverage},
          {"expected_coverage", coverage_sum / std::max(static_cast<double>(epoch_count), 1.0)}};
}

Json describe_period(const Deployment& deployment, const EpochRange& range,
                     std::span<const CoverageSummaryPointer> summaries) {
  Json period = describe_period_totals(deployment.timing, range, summaries);
  std::vector<PeriodGap> gaps = total_gaps(range, summaries);
  period["gap_count"] = gaps.size();
  gaps.resize(std::min(gaps.size(), kMaxPeriodGapCount));
  Json& list = period["gaps"] = Json::array();
  for (const PeriodGap& gap : gaps) {
    list.emplace_back(describe_gap(deployment, gap.total))["epoch_count"] = gap.epoch_count;
  }
  return period;
}

Json describe_path(const Deployment& deployment, const EpochReport& report,
                   const RoutedPath& path) {
  const EpochRecordings& recordings = report.get_recordings();
  const PathEvaluation evaluation = PathEvaluator(recordings).evaluate_path(path);
  Json result = {{"routers", Json::array()},
                 {"coverage", evaluation.coverage},
                 {"uncovered_ranges", describe_ranges(evaluation.uncovered_ranges)},
                 {"losses", Json::array()}};
  for (const PathLoss& loss : evaluation.losses) {
    const pb::Gap* gap =
        loss.gap_index == kUnassignedGapIndex ? nullptr : &recordings.gaps[loss.gap_index];
    result["losses"].push_back(
        {{"router", describe_router(deployment, gap ? gap->router() : kNoRouter)},
         {"reason", get_reason_name(gap ? gap->reason() : pb::Gap::UNASSIGNED)},
         {"share", loss.share}});
  }
  for (const TimeInterval& interval : path.intervals) {
    result["routed_intervals_us"].push_back({interval.first_us, interval.last_us + 1});
  }
  for (size_t hop_index = 0; hop_index < path.routers.size(); ++hop_index) {
    result["routers"].push_back(describe_router(deployment, path.routers[hop_index]));
    result["hops"].push_back(describe_hop(deployment, recordings, path.get_context(hop_index)));
  }
  return result;
}

Json describe_routers(const Deployment& deployment, const EpochReport& report) {
  Json routers = Json::array();
  for (const RouterRecording& recording : report.get_recordings().routers) {
    const RouterConfig& config = deployment.routers[routers.size()];
    routers.push_back(
        {{"router", config.name},
         {"has_manifest", recording.has_manifest},
         {"record_count", recording.record_count},
         {"record_budget", recording.has_manifest ? recording.record_budget : config.record_budget},
         {"retained_share", recording.retained_share}});
  }
  return routers;
}

}  // namespace flowstitch::collector

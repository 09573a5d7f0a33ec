#include "collector/api/coverage_json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "collector/api/flood_json.h"
#include "collector/coverage/path_losses.h"
#include "collector/coverage/summary_metrics.h"
#include "common/base/hash_ranges.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxPeriodGapCount = 100;

Json describe_gap(const Deployment& deployment, const pb::Gap& gap) {
  Json result = {{"router", describe_router(deployment, gap.router())},
                 {"reason", get_reason_name(gap.reason())},
                 {"expected_loss", gap.expected_loss()},
                 {"path_count", gap.path_count()},
                 {"refused_flow_count", gap.refused_flow_count()},
                 {"refused_byte_count", gap.refused_byte_count()},
                 {"packet_count", gap.packet_count()},
                 {"duration_us", gap.duration_us()}};
  if (gap.reason() == pb::Gap::LINK_LOSS) {
    result["next_router"] = describe_router(deployment, gap.next_router());
  }
  for (const std::string& name : gap.interfaces()) result["interfaces"].push_back(name);
  return result;
}

template <typename Value>
Json describe_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

void add_figures(const CoverageTotals& totals, Json& object) {
  const auto& flows = totals.flow_coverage;
  object["record_count"] = totals.record_count;
  object["has_misdated_records"] = totals.has_misdated_records;
  object["is_complete"] = totals.is_complete;
  object["peak_utilization"] = totals.peak_utilization;
  object["measured_flow_coverage"] = flows ? Json(flows->coverage) : Json();
  object["measured_flow_coverage_interval"] = describe_optional(totals.flow_coverage_interval);
  object["sampled_flow_count"] = flows ? flows->sampled_flow_count : 0;
  object["byte_coverage"] = describe_optional(totals.byte_coverage);
  object["min_coverage"] = totals.get_min_coverage();
  object["min_listed_coverage"] = totals.min_listed_coverage;
  object["unlisted_path_coverage"] = totals.unlisted_path_coverage;
  object["expected_coverage"] = totals.expected_coverage;
  object["flood_prefix_count"] = totals.floods.size();
  const auto [listed_coverage, unlisted_coverage] = totals.without_floods;
  object["without_floods"] = {{"min_coverage", std::min(listed_coverage, unlisted_coverage)},
                              {"min_listed_coverage", listed_coverage},
                              {"unlisted_path_coverage", unlisted_coverage}};
}

// Covers the fields that can change without a new manifest, so that equal revisions have equal
// content.
std::string format_revision(const pb::CoverageSummary& summary) {
  uint64_t revision = mix_hash(summary.revision(), summary.is_final());
  if (summary.byte_counts().has_merged_byte_count()) {
    revision = mix_hash(revision, summary.byte_counts().merged_byte_count());
  }
  return fmt::format("{:016x}", revision);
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

Json describe_unlisted_traffic(const Deployment& deployment, const pb::UnlistedTraffic& traffic) {
  Json result = {{"packet_share", traffic.packet_share()},
                 {"is_feed_complete", traffic.is_feed_complete()},
                 {"links", Json::array()},
                 {"contexts", Json::array()}};
  for (const pb::UnlistedTraffic::Link& link : traffic.links()) {
    result["links"].push_back({{"source", describe_router(deployment, link.source())},
                               {"target", describe_router(deployment, link.target())},
                               {"packet_count", link.packet_count()}});
  }
  for (const pb::UnlistedTraffic::Context& entry : traffic.contexts()) {
    const Context context = unpack_hops(entry.router(), entry.hops());
    result["contexts"].push_back({{"previous", describe_router(deployment, context.previous)},
                                  {"router", describe_router(deployment, context.router)},
                                  {"next", describe_router(deployment, context.next)},
                                  {"packet_count", entry.packet_count()}});
  }
  return result;
}

// `label` and the first few of `entries`, as "a>b, c>d" with the routers under `keys`.
std::string format_busiest(std::string_view label, const Json& entries,
                           std::initializer_list<const char*> keys) {
  constexpr size_t kMaxEntryCount = 3;
  std::string text;
  for (size_t index = 0; index < std::min(entries.size(), kMaxEntryCount); ++index) {
    std::string_view separator = index == 0 ? label : ", ";
    for (const char* key : keys) {
      const Json& router = entries[index][key];
      text += std::exchange(separator, ">");
      text += router.is_null() ? "outside" : router.get<std::string>();
    }
  }
  return text;
}

}  // namespace

Json describe_router(const Deployment& deployment, uint32_t router) {
  if (router == kNoRouter) return nullptr;
  return router < deployment.routers.size() ? deployment.routers[router].name
                                            : "#" + std::to_string(router);
}

Json describe_summary(const Deployment& deployment, const pb::CoverageSummary& summary) {
  std::string incomplete_reason = summary.incomplete_history_reason();
  Json unlisted;
  if (summary.has_unlisted_traffic()) {
    unlisted = describe_unlisted_traffic(deployment, summary.unlisted_traffic());
    incomplete_reason +=
        format_busiest("; unlisted links: ", unlisted["links"], {"source", "target"}) +
        format_busiest("; unlisted contexts: ", unlisted["contexts"],
                       {"previous", "router", "next"});
  }
  Json report = {
      {"epoch", summary.epoch()},
      {"start_us", deployment.timing.get_start_us(summary.epoch())},
      {"end_us", deployment.timing.get_end_us(summary.epoch())},
      {"revision", format_revision(summary)},
      {"is_final", summary.is_final()},
      {"is_history_complete", incomplete_reason.empty()},
      {"incomplete_history_reason", incomplete_reason.empty() ? Json() : Json(incomplete_reason)},
      {"unlisted_traffic", unlisted},
      {"manifest_count", summary.manifest_count()},
      {"router_count", summary.router_count()},
      {"path_count", summary.path_count()},
      {"full_path_count", summary.full_path_count()}};
  const CoverageTotals totals = sum_figures(std::array{EpochFigures(summary)}, 1);
  add_figures(totals, report);
  report["without_floods"]["full_path_count"] = summary.has_without_floods()
                                                    ? summary.without_floods().full_path_count()
                                                    : summary.full_path_count();
  report.update(describe_floods(totals.floods));
  Json& gaps = report["gaps"] = Json::array();
  for (const pb::Gap& gap : summary.gaps()) gaps.push_back(describe_gap(deployment, gap));
  return report;
}

Json describe_period_totals(const Timing& timing, const EpochRange& range,
                            const CoveragePeriod& period, bool lists_floods) {
  const uint64_t epoch_count = range.get_epoch_count();
  const CoverageTotals totals = period.sum_range(range);
  Json result = {{"start_us", timing.get_start_us(range.first)},
                 {"end_us", timing.get_start_us(range.first + epoch_count)},
                 {"first_epoch", range.first},
                 {"epoch_count", epoch_count},
                 {"reported_epoch_count", period.find_epochs(range).size()},
                 {"pre_deployment_epoch_count", period.count_pre_deployment_epochs(range)},
                 {"missing_epoch_count", totals.missing_epoch_count},
                 {"worst_epoch", describe_optional(totals.worst_epoch)},
                 {"is_final", period.is_final(range)}};
  add_figures(totals, result);
  if (lists_floods) result.update(describe_floods(totals.floods));
  return result;
}

Json describe_period(const Deployment& deployment, const EpochRange& range,
                     const CoveragePeriod& period) {
  Json result = describe_period_totals(deployment.timing, range, period, /*lists_floods=*/true);
  result["pending_epoch_count"] = period.get_pending_epoch_count();
  std::vector<PeriodGap> gaps = period.rank_gaps();
  result["gap_count"] = gaps.size();
  gaps.resize(std::min(gaps.size(), kMaxPeriodGapCount));
  Json& list = result["gaps"] = Json::array();
  for (auto& [total, epoch_count] : gaps) {
    total.set_expected_loss(total.expected_loss() / static_cast<double>(range.get_epoch_count()));
    list.emplace_back(describe_gap(deployment, total))["epoch_count"] = epoch_count;
  }
  return result;
}

Json describe_intervals(std::span<const TimeInterval> intervals) {
  Json list = Json::array();
  for (const auto& [first_us, last_us] : intervals) list.push_back({first_us, last_us + 1});
  return list;
}

Json describe_path(const Deployment& deployment, const EpochReport& report,
                   const RoutedPath& path) {
  const EpochRecordings& recordings = report.get_recordings();
  const ContextIndex& index = report.get_paths().get_index();
  const auto [coverage, worst_time, segment_count] = PathEvaluator(index).evaluate_path(path);
  LossFinder loss_finder(index);
  Json result = {{"routers", Json::array()},
                 {"coverage", coverage},
                 {"routed_intervals_us", describe_intervals(path.intervals)},
                 {"uncovered_ranges", describe_ranges(find_uncovered_ranges(index, path))},
                 {"losses", Json::array()}};
  for (const PathLoss& loss : loss_finder.find_path_losses(path, worst_time)) {
    const pb::Gap* gap = loss.gap_index == index.get_unassigned_gap_index()
                             ? nullptr
                             : &recordings.gaps[loss.gap_index];
    result["losses"].push_back(
        {{"router", describe_router(deployment, gap ? gap->router() : kNoRouter)},
         {"reason", get_reason_name(gap ? gap->reason() : pb::Gap::UNASSIGNED)},
         {"share", loss.share}});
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

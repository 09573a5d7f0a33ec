#include "collector/api/coverage_routes.h"

#include <functional>
#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "collector/api/coverage_json.h"
#include "collector/api/pair_listing.h"
#include "collector/api/path_listing.h"
#include "collector/api/router_downtime.h"
#include "collector/api/shard_batches.h"
#include "collector/api/shard_retention.h"
#include "collector/coverage/summary_metrics.h"
#include "common/api/json_text.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;
using ReportHandler = ApiResponse (*)(const CoverageSources&, const EpochReportPointer&,
                                      const ApiRequest&);

constexpr int64_t kDefaultEpochCount = 60;
constexpr int64_t kDefaultPointCount = 1440;
constexpr int64_t kMaxPointCount = 50'000;
constexpr int64_t kMaxPathLimit = 100'000;

ApiResponse serve_period(const CoverageSources& sources, const ApiRequest& request) {
  sources.reports.wait_for_publication_time();
  const ApiContext& context = sources.context;
  const Timing& timing = context.deployment.timing;
  EpochRange range = parse_epoch_range(request, timing, context.get_time_us(),
                                       kDefaultEpochCount * timing.epoch_us);
  const auto point_count = static_cast<uint64_t>(
      request.get_integer("points", 1, kMaxPointCount).value_or(kDefaultPointCount));
  const SnapshotScope scope(context.pin_period(range));
  CoveragePeriod period = sources.periods.read_period(
      {std::max(range.first, sources.get_first_retained_epoch()), range.last});
  if (const auto epochs = period.get_epochs(); !epochs.empty() && !request.get_text("epoch")) {
    if (!request.get_text("from")) range.first = epochs.front().epoch;
    // The report of the last ended epoch may be about to be published.
    if (!request.get_text("to") && epochs.back().epoch + 1 == range.last) --range.last;
  }
  sources.periods.mark_deployment_start(range.first, period);
  Json result = describe_period(context.deployment, range, period);
  Json& series = result["series"] = Json::array();
  const uint64_t step = (range.get_epoch_count() + point_count - 1) / point_count;
  for (Epoch first = range.first; first <= range.last; first += step) {
    const EpochRange part{first, std::min(first + step - 1, range.last)};
    series.push_back(describe_period_totals(timing, part, period));
  }
  return {format_json(result)};
}

PathSelection parse_path_selection(const Deployment& deployment, const ApiRequest& request) {
  const auto parse_router = [&](const std::string& parameter) -> std::optional<RouterId> {
    const auto name = request.get_text(parameter);
    if (!name) return std::nullopt;
    const RouterId router = deployment.get_router_id(*name);
    if (parameter != "router" && !deployment.routers[router].is_edge) {
      throw InputError("{} '{}' is not an edge router", parameter, *name);
    }
    return router;
  };
  return {parse_router("ingress"), parse_router("egress"), parse_router("router"),
          request.get_number("below", 0, 1), request.get_integer("limit", 1, kMaxPathLimit)};
}

EpochReportPointer select_flows(const EpochReportPointer& report, const ApiRequest& request) {
  const EpochReportPointer& others = report->get_report_without_floods();
  return request.get_flag("without_floods") && others ? others : report;
}

ApiResponse serve_paths(const CoverageSources& sources, const EpochReportPointer& report,
                        const ApiRequest& request) {
  const Deployment& deployment = sources.context.deployment;
  const PathSelection selection = parse_path_selection(deployment, request);
  const bool has_details = request.get_flag("details");
  std::string summary =
      format_json(describe_summary(deployment, *sources.summaries.summarize_report(*report)));
  summary.pop_back();
  return {.write_body = [&deployment, report = select_flows(report, request), selection,
                         has_details, summary](const ByteSink& sink) {
    sink(summary + ",\"paths\":[");
    write_paths(deployment, *report, selection, has_details, sink);
    sink("\n]}");
  }};
}

ApiResponse serve_pairs(const CoverageSources& sources, const EpochReportPointer& report,
                        const ApiRequest& request) {
  const size_t max_size = request.get_integer("max_size", 1, kNoRouter).value_or(kNoRouter);
  return {.write_body = [&deployment = sources.context.deployment,
                         report = select_flows(report, request), max_size](const ByteSink& sink) {
    write_pairs(deployment, *report, max_size, sink);
  }};
}

ApiResponse serve_routers(const CoverageSources& sources, const EpochReportPointer& report,
                          const ApiRequest& /*request*/) {
  return {format_json({{"epoch", report->get_summary().epoch()},
                       {"routers", describe_routers(sources.context.deployment, *report)}})};
}

Epoch select_epoch(const CoverageSources& sources, const ApiRequest& request) {
  sources.reports.wait_for_publication_time();
  if (!request.get_text("epoch")) return sources.summaries.find_latest_epoch();
  const ApiContext& context = sources.context;
  return parse_epoch_range(request, context.deployment.timing, context.get_time_us(), 0).first;
}

ApiResponse make_unpublished_response(Epoch epoch) {
  return {.body = format_error_body(fmt::format("epoch {} has no report yet", epoch)),
          .status = kHttpNotFound};
}

// Call it after the read too: a read of an epoch that expires meanwhile finds no object.
bool is_expired(const CoverageSources& sources, Epoch epoch) {
  return epoch < std::max(sources.get_first_retained_epoch(),
                          sources.context.store.get_first_served_epoch());
}

ApiResponse make_deleted_response(Epoch epoch) {
  return {.body = format_error_body(fmt::format("epoch {} is not retained by every shard", epoch)),
          .status = kHttpNotFound};
}

ApiResponse serve_epoch(const CoverageSources& sources, ReportHandler handler,
                        const ApiRequest& request) {
  const Epoch epoch = select_epoch(sources, request);
  if (is_expired(sources, epoch)) return make_deleted_response(epoch);
  const EpochReportPointer report = sources.reports.get_report(epoch);
  if (is_expired(sources, epoch)) return make_deleted_response(epoch);
  if (!report) return make_unpublished_response(epoch);
  return handler(sources, report, request);
}

ApiResponse serve_report(const CoverageSources& sources, const ApiRequest& request) {
  const bool has_path_parameter = request.parameters.size() > request.parameters.count("epoch");
  if (request.get_text("paths") ? request.get_flag("paths") : has_path_parameter) {
    return serve_epoch(sources, serve_paths, request);
  }
  const Epoch epoch = select_epoch(sources, request);
  if (is_expired(sources, epoch)) return make_deleted_response(epoch);
  const CoverageSummaryPointer summary = sources.summaries.get_summary(epoch);
  if (is_expired(sources, epoch)) return make_deleted_response(epoch);
  if (!summary) return make_unpublished_response(epoch);
  return {format_json(describe_summary(sources.context.deployment, *summary))};
}

}  // namespace

ApiRoutes make_coverage_routes(const CoverageSources& sources) {
  const auto bind_report = [&](ReportHandler handler) {
    return std::bind_front(serve_epoch, sources, handler);
  };
  const ApiParameter epoch{"epoch", "Default: the latest reported epoch", "integer"};
  const ApiParameter without_floods{
      "without_floods", "Give the bounds of the flows outside the flood prefixes", "boolean"};
  return {{"GET", "/v1/coverage", "Coverage and gaps of a period",
           add_time_range_parameters({{"points", "Greatest length of the series", "integer"}}),
           std::bind_front(serve_period, sources),
           "The period's totals, its 100 largest gaps, and the totals of its equal parts"},
          {"GET",
           "/v1/report",
           "Coverage report of one epoch",
           {epoch,
            {"paths", "List paths. Each of the following parameters implies it", "boolean"},
            {"ingress", "Only paths that start at this router"},
            {"egress", "Only paths that end at this router"},
            {"router", "Only paths through this router"},
            {"below", "Only paths with less than this coverage", "number"},
            {"limit", "Only this many paths, by ascending coverage", "integer"},
            {"details", "Add each hop's ranges and the reasons for each loss", "boolean"},
            without_floods},
           std::bind_front(serve_report, sources),
           "The report, with one path per line. Status 404 until it is published, and once "
           "it has expired"},
          {"GET",
           "/v1/report/pairs",
           "Coverage of each ingress-egress pair in one epoch",
           {epoch,
            {"max_size", "Group consecutive routers into at most this many rows", "integer"},
            without_floods},
           bind_report(serve_pairs),
           "Two matrices of lower bounds, with one row per ingress router"},
          {"GET",
           "/v1/report/routers",
           "Flow table utilization in one epoch",
           {epoch},
           bind_report(serve_routers),
           "One entry per router"}};
}

PeriodCoverage ClusterCoverage::get_period_coverage(const EpochRange& range) const {
  return read_coverage(range, {merge_timeout_}, MissingReports::kCompute);
}

PeriodCoverage ClusterCoverage::get_available_coverage(const EpochRange& range) const {
  if (context_.deployment.routers.size() <= kMaxInlineReportRouterCount)
    return get_period_coverage(range);
  return read_coverage(range, {}, MissingReports::kRequest);
}

PeriodCoverage ClusterCoverage::read_coverage(const EpochRange& range, const MergeWait& wait,
                                              MissingReports missing_reports) const {
  const Epoch first = find_first_retained_epoch(
      {skip_expiring_epochs(context_, range.first, std::nullopt, range.last), range.last});
  CoveragePeriod period = read_checked_period({first, range.last}, wait, missing_reports);
  periods_.mark_deployment_start(range.first, period);
  const CoverageTotals totals = period.sum_range(range);
  PeriodCoverage coverage{.min_coverage = totals.get_min_coverage(),
                          .expected_coverage = totals.expected_coverage,
                          .json = format_json(describe_period(context_.deployment, range, period)),
                          .byte_coverage = totals.byte_coverage,
                          .floods = totals.floods};
  if (!period.get_epochs().empty()) coverage.first_reported_epoch = period.get_epochs()[0].epoch;
  if (totals.flow_coverage) coverage.measured_flow_coverage = totals.flow_coverage->coverage;
  coverage.measured_flow_coverage_interval = totals.flow_coverage_interval;
  coverage.awaits_byte_coverage = std::ranges::any_of(period.get_epochs(), [](const auto& epoch) {
    return epoch.ingress_bytes && !epoch.merged_byte_count;
  });
  coverage.has_unobserved_link =
      std::ranges::any_of(period.get_epochs(), &EpochFigures::has_unobserved_link);
  for (const EpochFigures& epoch : period.get_epochs()) {
    if (epoch.is_provisional || epoch.has_unlisted_traffic) continue;
    coverage.confirmed_route_epochs.push_back(epoch.epoch);
  }
  return coverage;
}

UndeliveredEpochs ClusterCoverage::find_undelivered_epochs(
    EpochRange range, const BilledPortPredicate& has_billed_port) const {
  range.first = find_first_unexpired_epoch(context_, range.first, range.last);
  CoveragePeriod period = read_checked_period(range, {});
  if (period.get_pending_epoch_count() > 0 ||
      std::ranges::any_of(period.get_epochs(), &EpochFigures::is_provisional)) {
    throw UnavailableError(
        "the coverage reports of the period are still being computed; retry later");
  }
  periods_.mark_deployment_start(range.first, period);
  RouterDowntime downtime(context_.deployment, context_.store,
                          periods_.get_evidence().get_activities());
  const auto awaits_port_counts = [&](Epoch epoch, RouterId router) {
    return has_billed_port(router, epoch) && downtime.may_upload_manifest(router, epoch);
  };
  const auto lacks_records = [&](Epoch epoch) {
    const CoveragePeriod epoch_period = periods_.read_period({epoch, epoch}, {});
    return epoch_period.get_epochs().empty() ||
           std::ranges::any_of(epoch_period.rank_gaps(), [&](const PeriodGap& gap) {
             const pb::Gap::Reason reason = gap.total.reason();
             if (reason != pb::Gap::FENCED && reason != pb::Gap::NO_MANIFEST)
               return is_delivery_gap(reason);
             const RouterId router = gap.total.router();
             if (awaits_port_counts(epoch, router)) return true;
             return reason == pb::Gap::FENCED ? !downtime.is_fence_final(router, epoch)
                                              : !downtime.is_router_stopped(router, epoch);
           });
  };
  // The oldest epochs may expire during this call.
  const auto has_expired = [&](Epoch epoch) {
    return find_first_unexpired_epoch(context_, epoch, range.last) > epoch;
  };
  UndeliveredEpochs undelivered;
  const auto is_retired = [&](RouterId router) {
    return context_.deployment.routers.at(router).retired_epoch.has_value();
  };
  const auto add_cause = [&](RouterId router, std::string_view reason) {
    undelivered.causes.push_back(
        fmt::format("{}{} ({})", is_retired(router) ? "retired router " : "",
                    describe_router(context_.deployment, router).get<std::string>(), reason));
  };
  for (Epoch epoch = range.first + period.count_pre_deployment_epochs(range); epoch <= range.last;
       ++epoch) {
    const auto figures = period.find_epochs({epoch, epoch});
    const bool is_complete = !figures.empty() && figures[0].is_complete;
    if (undelivered.epoch_count > 0) {
      // One undelivered epoch decides, so the later ones are only counted.
      undelivered.epoch_count += is_complete ? 0 : 1;
      continue;
    }
    // A router that stopped within the epoch has no gap, but its ports counted the rest.
    std::vector<uint32_t> routers =
        figures.empty() ? std::vector<uint32_t>() : figures[0].stopped_routers;
    std::erase_if(routers, std::not_fn(std::bind_front(awaits_port_counts, epoch)));
    if ((routers.empty() && (is_complete || !lacks_records(epoch))) || has_expired(epoch)) continue;
    for (const RouterId router : routers) add_cause(router, "port counts");
    undelivered.epoch_count = 1;
    undelivered.first_epoch = epoch;
  }
  if (undelivered.epoch_count == 0) return undelivered;
  const Epoch first = undelivered.first_epoch;
  undelivered.has_retired_router = std::ranges::any_of(
      periods_.read_period({first, first}, {}).rank_gaps(), [&](const PeriodGap& gap) {
        return gap.total.reason() == pb::Gap::NO_MANIFEST && is_retired(gap.total.router()) &&
               !downtime.is_router_stopped(gap.total.router(), first);
      });
  // The gaps of `period` include those before the deployment began.
  for (const PeriodGap& gap :
       periods_.read_period({undelivered.first_epoch, range.last}, {}).rank_gaps()) {
    if (is_delivery_gap(gap.total.reason()) ||
        (gap.total.reason() == pb::Gap::FENCED && !is_retired(gap.total.router())))
      add_cause(gap.total.router(), get_reason_name(gap.total.reason()));
  }
  return undelivered;
}

CoveragePeriod ClusterCoverage::read_checked_period(const EpochRange& range, const MergeWait& wait,
                                                    MissingReports missing_reports) const {
  CoveragePeriod period = periods_.read_period(range, wait, missing_reports);
  if (check_remote_batches(context_, periods_, period.get_epochs()))
    period = periods_.read_period(range, wait, missing_reports);
  return period;
}

Epoch ClusterCoverage::find_first_retained_epoch(const EpochRange& range) const {
  return collector::find_first_retained_epoch(context_, range.first, range.last);
}

}  // namespace flowstitch::collector

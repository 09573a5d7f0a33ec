#include "collector/query/query_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "collector/api/flood_json.h"
#include "collector/api/shard_retention.h"
#include "collector/query/address_partitions.h"
#include "collector/query/aggregator.h"
#include "collector/query/epoch_route.h"
#include "collector/query/flood_statement.h"
#include "collector/query/hunt_routes.h"
#include "collector/query/ingress_resolver.h"
#include "collector/query/ingress_shares.h"
#include "collector/query/ordered_result.h"
#include "collector/query/request/query_parser.h"
#include "collector/query/request/request_body.h"
#include "collector/query/result_writer.h"
#include "collector/query/route_attachment.h"
#include "collector/query/row_search.h"
#include "collector/query/sample_statement.h"
#include "collector/query/shard_response.h"
#include "common/base/memory_limit.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kSkipUnmergedParameter = "skip_unmerged";

// By ResultFormat.
constexpr std::array kContentTypes = {"application/x-ndjson", "application/json",
                                      "text/csv; charset=utf-8", "text/plain; charset=utf-8",
                                      "application/octet-stream"};

// The part of a result that is computed before the response starts, so that a failure gives a
// status and a message.
struct ComputedResult {
  OrderedResult ordered;
  std::optional<IngressCounts> ingress_counts;
  std::optional<RouteStatement> routes;
  std::optional<SampleStatement> sample;  // Replaces the coverage.
};

bool is_streamed(const Query& query) {
  return !query.order && query.kind != ResultKind::kIngressShares;
}

ComputedResult compute_result(const ClusterScanner& scanner,
                              const std::optional<RouteStatement>& routes) {
  const Query& query = scanner.get_query();
  ComputedResult result{.routes = routes};
  if (query.source.kind == RowKind::kSamples) result.sample = make_sample_statement(scanner);
  if (query.order) result.ordered = compute_ordered_result(scanner);
  if (query.kind == ResultKind::kIngressShares)
    result.ingress_counts = count_ingress_flows(scanner);
  return result;
}

void write_result(const ClusterScanner& scanner, const ComputedResult& result,
                  ResultWriter& writer) {
  const Query& query = scanner.get_query();
  // A group without samples may have traffic below the threshold of any router.
  const auto write_group = [&](ResultRow group, size_t thread_index) {
    if (result.sample && group.derived.flow_count == 0)
      group.derived.spread.max_threshold = static_cast<double>(result.sample->max_threshold);
    writer.write_result(group, thread_index);
  };
  if (result.ingress_counts) {
    writer.write_text(format_ingress_shares(*result.ingress_counts, query.format,
                                            scanner.get_deployment().get_router_names()));
  } else if (query.order) {
    for (const ResultRow& row : result.ordered.rows) write_group(row, 0);
  } else if (query.has_groups()) {
    Aggregator(scanner).stream_groups(write_group);
  } else {
    stream_rows(scanner, std::bind_front(&ResultWriter::write_rows, &writer));
  }
}

std::map<std::string, std::string> make_result_headers(const PeriodCoverage& coverage,
                                                       const ComputedResult& result) {
  std::map<std::string, std::string> headers = {
      {"Flowstitch-Min-Coverage", fmt::to_string(coverage.min_coverage)},
      {"Flowstitch-Expected-Coverage", fmt::to_string(coverage.expected_coverage)}};
  if (result.sample)
    headers = {{"Flowstitch-Observed-Share", fmt::to_string(result.sample->observed_share)}};
  const auto add_header = [&](const char* name, const auto& value) {
    if (value) headers[name] = fmt::to_string(*value);
  };
  add_header("Flowstitch-Measured-Flow-Coverage", coverage.measured_flow_coverage);
  add_header("Flowstitch-Byte-Coverage", coverage.byte_coverage);
  if (!coverage.floods.empty()) {
    headers["Flowstitch-Flood-Share"] = fmt::to_string(
        std::ranges::min(coverage.floods, {}, &FloodTotal::retained_share).retained_share);
  }
  add_header("Flowstitch-Row-Count", result.ordered.row_count);
  if (result.routes) {
    headers["Flowstitch-Epochs-Without-Routes"] =
        fmt::to_string(result.routes->epochs_without_table);
  }
  return headers;
}

std::string format_result_summary(const PeriodCoverage& coverage, const ComputedResult& result) {
  const std::optional<uint64_t> row_count = result.ordered.row_count;
  const std::string routes =
      result.routes ? R"(,"route_tables":)" + result.routes->format_json_object() : "";
  const std::string floods =
      coverage.floods.empty() ? ""
                              : R"(,"matching_floods":)" + describe_floods(coverage.floods).dump();
  return fmt::format(R"({{"{}":{}{}{}{}}})", result.sample ? "sample" : "coverage",
                     result.sample ? result.sample->json : coverage.json, floods, routes,
                     row_count ? fmt::format(R"(,"row_count":{})", *row_count) : "");
}

// The handlers for one kind of row.
struct QueryEndpoint {
  const ApiContext& context;
  const CoverageProvider& coverage_provider;
  MergeService& merge_service;
  QueryLimits limits;
  QueryLimits shard_limits;
  RowKind kind;

  // The coverage precedes the scan, and is overstated if an epoch is deleted between them.
  void check_coverage_current(const PeriodCoverage& coverage, const ComputedResult& result,
                              const ClusterScanner& scanner) const {
    if (result.sample) check_samples_retained(scanner, *result.sample);
    if (!coverage.first_reported_epoch) return;
    check_epoch_retained(context, coverage_provider,
                         {*coverage.first_reported_epoch, scanner.get_query().source.range.last});
  }

  void write_body(const std::shared_ptr<const ClusterScanner>& scanner,
                  const PeriodCoverage& coverage,
                  const std::shared_ptr<const ComputedResult>& result, const ByteSink& sink) const {
    const SnapshotScope scope(scanner->get_snapshot());
    IngressResolver resolver(context, coverage.confirmed_route_epochs);
    const ByteSink monitored_sink = limits.monitor_sink(sink, scanner->get_query().has_groups());
    ResultWriter writer(
        scanner->get_query(),
        {.router_names = context.deployment.get_router_names(),
         .find_ingress_routers = std::bind_front(&IngressResolver::find_ingress_routers, &resolver),
         .port_names =
             result->sample ? result->sample->port_names : std::map<uint64_t, std::string>()},
        scanner->get_thread_count(), monitored_sink);
    writer.write_start(format_result_summary(coverage, *result));
    write_result(*scanner, *result, writer);
    if (is_streamed(scanner->get_query())) check_coverage_current(coverage, *result, *scanner);
    writer.write_end();
  }

  // The shards merge an epoch at about the same time, so the local one stands for all.
  void remove_unmerged_end(EpochRange& range) const {
    const Epoch open_epoch = context.deployment.timing.get_epoch(context.get_time_us());
    if (range.first == range.last || range.last + 1 != open_epoch) return;
    const std::vector<EpochStatus> statuses = merge_service.read_statuses(range.last, range.last);
    if (statuses.empty() || !statuses[0].flow_count) --range.last;
  }

  // Another collector's clock may be slightly ahead, and saved records show that this one is slow.
  void check_period_begun(const EpochRange& range) const {
    const Epoch open_epoch = context.deployment.timing.get_epoch(context.get_time_us());
    if (range.first <= open_epoch ||
        !context.store.list_local_epochs(range.first, INT64_MAX).empty() ||
        !context.store.read_quorum_digests(range.first, INT64_MAX).empty()) {
      return;
    }
    throw InputError("epoch {} has not begun; the last ended epoch is {}", range.first,
                     open_epoch - 1);
  }

  ApiResponse handle_query(ApiRequest request) const {
    Query query = parse_query(request, kind, context.deployment, context.get_time_us());
    if (!request.get_flag("misdated")) check_period_begun(query.source.range);
    if (request.get_flag(kSkipUnmergedParameter)) remove_unmerged_end(query.source.range);
    request.parameters.erase(kSkipUnmergedParameter);  // The other shards get the resulting range.
    const std::optional<RouteStatement> routes = attach_routes(context, request, query);
    std::vector<uint16_t> remote_shards;
    for (uint16_t shard = 0; shard < context.deployment.get_shard_count(); ++shard) {
      if (shard != context.get_local_shard()) remote_shards.push_back(shard);
    }
    const auto scanner = std::make_shared<const ClusterScanner>(
        context, merge_service, limits, request, std::move(query), remote_shards);
    const SnapshotScope scope(scanner->get_snapshot());
    const RowSource& source = scanner->get_query().source;
    PeriodCoverage coverage = source.kind == RowKind::kSamples
                                  ? PeriodCoverage()
                                  : coverage_provider.get_available_coverage(source.range);
    coverage.floods = select_matching_floods(std::move(coverage.floods), source.filter);
    const auto result = std::make_shared<const ComputedResult>(compute_result(*scanner, routes));
    if (!is_streamed(scanner->get_query())) check_coverage_current(coverage, *result, *scanner);
    return {
        .content_type = kContentTypes[static_cast<size_t>(scanner->get_query().format)],
        .write_body = std::bind_front(&QueryEndpoint::write_body, *this, scanner, coverage, result),
        .headers = make_result_headers(coverage, *result)};
  }

  ApiResponse handle_shard_query(ApiRequest request) const {
    Query query = parse_query(request, kind, context.deployment, context.get_time_us());
    apply_address_partition(request, query);
    query.format = ResultFormat::kBinary;
    query.has_summary = query.has_row_count;
    attach_routes(context, request, query);
    const auto scanner = std::make_shared<const ClusterScanner>(
        context, merge_service, shard_limits, request, std::move(query), std::vector<uint16_t>());
    return {.content_type = kContentTypes[static_cast<size_t>(ResultFormat::kBinary)],
            .write_body = [limits = shard_limits, has_groups = scanner->get_query().has_groups(),
                           write_body =
                               make_shard_body_writer(request, scanner)](const ByteSink& sink) {
              write_body(limits.monitor_sink(sink, has_groups));
            }};
  }
};

// Adds `route` as GET, and as POST with a prefix list.
void add_route_methods(ApiRoute route, ApiRoutes& routes) {
  route.method = "GET";
  route.is_read_only = true;
  routes.push_back(route);
  route.method = "POST";
  route.body_description =
      "A list or table of addresses and prefixes, then an AS table. Each is optional.";
  route.body_type = "text/plain";
  routes.push_back(std::move(route));
}

void add_endpoint_routes(const QueryEndpoint& endpoint, const std::string& path,
                         const std::string& summary, ApiRoutes& routes) {
  ApiRoute route{.path = path,
                 .summary = summary,
                 .parameters = add_time_range_parameters(get_query_parameters()),
                 .handle = std::bind_front(&QueryEndpoint::handle_query, endpoint),
                 .response_description =
                     "The matching rows or their groups. The headers Flowstitch-Min-Coverage and "
                     "Flowstitch-Expected-Coverage describe the period.",
                 .response_types = {kContentTypes.begin(), kContentTypes.end()},
                 .is_bulk = true};
  route.parameters.push_back(
      {"summary", "Start the body with the period's coverage and gaps, as one line of JSON",
       "boolean"});
  route.parameters.push_back(
      {kAsTableSizeParameter, "Size of the AS table at the end of the body", "integer"});
  ApiRoute client_route = route;
  client_route.parameters.push_back({kSkipUnmergedParameter,
                                     "Omit the last ended epoch instead of waiting for its merge",
                                     "boolean"});
  add_route_methods(std::move(client_route), routes);

  route.path += kShardPathSuffix;
  route.summary = "One shard's share of " + path + ", for other collectors";
  std::ranges::copy(get_shard_parameters(), std::back_inserter(route.parameters));
  route.handle = std::bind_front(&QueryEndpoint::handle_shard_query, endpoint);
  route.response_description = "A binary row stream";
  route.response_types = {kContentTypes[static_cast<size_t>(ResultFormat::kBinary)]};
  // The calling collector has admitted the query already.
  route.is_bulk = false;
  add_route_methods(route, routes);
}

}  // namespace

ApiRoutes make_query_routes(const ApiContext& context, const CoverageProvider& coverage,
                            MergeService& merge_service, const QueryLimits& limits) {
  // With one limiter for both, two collectors that wait for each other's shard would deadlock.
  QueryLimits shard_limits{limits.threads, limits.group_memory_bytes, limits.max_query_count};
  shard_limits.progress_registry = limits.progress_registry;
  ApiRoutes routes = make_hunt_routes(context, merge_service, limits, shard_limits);
  routes.push_back(make_epoch_route(context, merge_service));
  routes.push_back(make_progress_route(limits.progress_registry));
  add_endpoint_routes({context, coverage, merge_service, limits, shard_limits, RowKind::kFlows},
                      "/v1/flows", "Search merged flows: one row per flow and epoch", routes);
  add_endpoint_routes({context, coverage, merge_service, limits, shard_limits, RowKind::kRecords},
                      "/v1/records", "Search saved records, duplicates included", routes);
  return routes;
}

ApiRoutes make_query_routes(const ApiContext& context, const CoverageProvider& coverage,
                            MergeService& merge_service) {
  return make_query_routes(context, coverage, merge_service,
                           compute_query_limits(read_memory_limit_bytes()));
}

}  // namespace flowstitch::collector

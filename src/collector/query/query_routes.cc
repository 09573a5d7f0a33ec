#include "collector/query/query_routes.h"

#include <fmt/format.h>

#include <memory>

#include "collector/api/shard_retention.h"
#include "collector/query/epoch_route.h"
#include "collector/query/ingress_resolver.h"
#include "collector/query/query_executor.h"
#include "collector/query/query_parser.h"
#include "collector/query/result_writer.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxQueryThreadCount = 8;
constexpr int kQueryNiceIncrement = 10;
constexpr size_t kEntriesPerFrame = 1024;

// By ResultFormat.
constexpr std::array kContentTypes = {"application/x-ndjson", "application/json",
                                      "text/csv; charset=utf-8", "text/plain; charset=utf-8",
                                      "application/octet-stream"};

using ExecutorPointer = std::shared_ptr<const QueryExecutor>;

void write_group_frames(const GroupTable& table, const ByteSink& sink) {
  for (size_t stripe = 0; stripe < GroupTable::kStripeCount; ++stripe) {
    for (std::span<const uint64_t> words = table.get_entries(stripe); !words.empty();) {
      const auto payload =
          words.first(std::min(words.size(), kEntriesPerFrame * table.get_entry_size()));
      std::string frame;
      append_frame(FrameType::kGroups,
                   {reinterpret_cast<const char*>(payload.data()), payload.size_bytes()}, frame);
      sink(frame);
      words = words.subspan(payload.size());
    }
  }
}

ApiResponse make_group_response(const ApiRequest& request, const ExecutorPointer& executor) {
  const uint64_t hash_seed = request.get_integer("hash_seed", 0, INT64_MAX).value_or(0);
  GroupPartition partition;
  partition.count = request.get_integer("partition_count", 1, kMaxGroupPartitionCount).value_or(1);
  partition.index = request.get_integer("partition_index", 0, partition.count - 1).value_or(0);
  if (!std::has_single_bit(partition.count)) {
    throw InputError("partition_count {} is not a power of two", partition.count);
  }
  return {.content_type = kContentTypes[static_cast<size_t>(ResultFormat::kBinary)],
          .write_body = [=](const ByteSink& sink) {
            executor->aggregate_partition(hash_seed, partition, [&](const GroupTable& table) {
              write_group_frames(table, sink);
            });
            std::string end_frame;
            append_frame(FrameType::kEnd, {}, end_frame);
            sink(end_frame);
          }};
}

// The handlers for one kind of row.
struct QueryEndpoint {
  const ApiContext& context;
  const CoverageProvider& coverage_provider;
  MergeService& merge_service;
  QueryLimits limits;
  QueryLimits shard_limits;
  RowKind kind;

  // An ordered result is computed here, so that a failure gives a status and a message.
  ApiResponse make_response(const ExecutorPointer& executor, const std::string& summary_json,
                            std::optional<Epoch> first_reported_epoch) const {
    // The summary precedes the scan, and overstates coverage if an epoch is deleted between them.
    const auto check_summary = [&context = context, &provider = coverage_provider,
                                first_reported_epoch] {
      if (first_reported_epoch) check_epoch_retained(context, provider, *first_reported_epoch);
    };
    const auto top_rows = std::make_shared<std::vector<ResultRow>>();
    if (executor->get_query().order_by) {
      *top_rows = executor->find_top_rows();
      check_summary();
    }
    const auto write_body = [&context = context, executor, top_rows, summary_json,
                             check_summary](const ByteSink& sink) {
      const Query& query = executor->get_query();
      IngressResolver resolver(context.store, context.history_builder);
      const RowFormatter formatter(
          query.format, query.fields, context.deployment.get_router_names(),
          std::bind_front(&IngressResolver::find_ingress_routers, &resolver));
      ResultWriter writer(query, formatter, executor->get_thread_count(), sink);
      writer.write_start(summary_json);
      if (query.order_by) {
        for (const ResultRow& row : *top_rows) writer.write_result(row, 0);
      } else if (query.is_aggregate) {
        executor->stream_groups(std::bind_front(&ResultWriter::write_result, &writer));
      } else {
        executor->stream_rows(std::bind_front(&ResultWriter::write_rows, &writer));
      }
      if (!query.order_by) check_summary();
      writer.write_end();
    };
    return {.content_type = kContentTypes[static_cast<size_t>(executor->get_query().format)],
            .write_body = write_body};
  }

  ApiResponse handle_query(const ApiRequest& request) const {
    Query query = parse_query(request, kind, context.deployment, context.get_time_us());
    const PeriodCoverage coverage = coverage_provider.get_period_coverage(query.range);
    std::vector<uint16_t> remote_shards;
    for (uint16_t shard = 0; shard < context.deployment.get_shard_count(); ++shard) {
      if (shard != context.get_local_shard()) remote_shards.push_back(shard);
    }
    const auto executor = std::make_shared<const QueryExecutor>(
        context, merge_service, limits, request, std::move(query), remote_shards);
    ApiResponse response = make_response(executor, R"({"coverage":)" + coverage.json + '}',
                                         coverage.first_reported_epoch);
    response.headers = {
        {"Flowstitch-Min-Coverage", fmt::to_string(coverage.min_coverage)},
        {"Flowstitch-Expected-Coverage", fmt::to_string(coverage.expected_coverage)}};
    return response;
  }

  ApiResponse handle_shard_query(const ApiRequest& request) const {
    Query query = parse_query(request, kind, context.deployment, context.get_time_us());
    query.format = ResultFormat::kBinary;
    query.has_summary = false;
    const auto executor = std::make_shared<const QueryExecutor>(
        context, merge_service, shard_limits, request, std::move(query), std::vector<uint16_t>());
    return executor->get_query().is_aggregate ? make_group_response(request, executor)
                                              : make_response(executor, {}, std::nullopt);
  }
};

// Adds `route` as GET, and as POST with a prefix list.
void add_route_methods(ApiRoute route, ApiRoutes& routes) {
  route.method = "GET";
  route.is_read_only = true;
  routes.push_back(route);
  route.method = "POST";
  route.body_description = "One address or prefix per line, or a table with a `prefix` column";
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
  add_route_methods(route, routes);

  route.path += kShardPathSuffix;
  route.summary = "One shard's share of " + path + ", for other collectors";
  route.parameters.insert(route.parameters.end(),
                          {{"hash_seed", "Seed of the group hash", "integer"},
                           {"partition_index", "The partition of the groups to return", "integer"},
                           {"partition_count", "The number of partitions", "integer"}});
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
  const QueryLimits shard_limits{limits.threads, limits.group_memory_bytes};
  ApiRoutes routes = {make_epoch_route(context, merge_service)};
  add_endpoint_routes({context, coverage, merge_service, limits, shard_limits, RowKind::kFlows},
                      "/v1/flows", "Search merged flows: one row per flow and epoch", routes);
  add_endpoint_routes({context, coverage, merge_service, limits, shard_limits, RowKind::kRecords},
                      "/v1/records", "Search saved records, duplicates included", routes);
  return routes;
}

ApiRoutes make_query_routes(const ApiContext& context, const CoverageProvider& coverage,
                            MergeService& merge_service) {
  const ThreadOptions threads{get_usable_core_count(kMaxQueryThreadCount), kQueryNiceIncrement};
  return make_query_routes(context, coverage, merge_service, {threads});
}

}  // namespace flowstitch::collector

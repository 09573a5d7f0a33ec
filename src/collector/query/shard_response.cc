#include "collector/query/shard_response.h"

#include "collector/query/address_partitions.h"
#include "collector/query/aggregator.h"
#include "collector/query/ingress_shares.h"
#include "collector/query/request/request_body.h"
#include "collector/query/result_writer.h"
#include "collector/query/route_attachment.h"
#include "collector/query/row_search.h"
#include "collector/query/sample_statement.h"

namespace flowstitch::collector {
namespace {

struct GroupRequest {
  uint64_t hash_seed = 0;
  bool has_bounds = false;
  std::optional<BucketSet> buckets;
};

void write_frame(FrameType type, std::string_view payload, const ByteSink& sink) {
  std::string frame;
  append_frame(type, payload, frame);
  sink(frame);
}

GroupRequest parse_group_request(const ApiRequest& request, const Query& query) {
  // Status 503 makes the caller try another replica.
  if (query.grouping.distinct &&
      request.get_integer("distinct_format", 0, INT64_MAX) != Aggregator::kDistinctFormatVersion) {
    throw UnavailableError("this aggregation needs the same release on all collectors");
  }
  GroupRequest group_request{
      static_cast<uint64_t>(request.get_integer("hash_seed", 0, INT64_MAX).value_or(0)),
      request.get_flag("bounds")};
  if (group_request.has_bounds &&
      !(query.order && BucketBounds::is_supported(query.order->field))) {
    throw InputError("bounds requires an order by a counter");
  }
  if (const std::string_view bytes = split_request_body(request).bucket_set; !bytes.empty()) {
    if (bytes.size() != BucketSet::kEncodedSize) {
      throw InputError("the bucket set has {} bytes, expected {}", bytes.size(),
                       BucketSet::kEncodedSize);
    }
    group_request.buckets.emplace(bytes);
  }
  return group_request;
}

void write_shard_groups(const ClusterScanner& scanner, const GroupRequest& request,
                        const ByteSink& sink) {
  const Aggregator aggregator(scanner, request.hash_seed);
  const auto write_table = [&](const GroupTable& table) { write_group_frames(table, sink); };
  if (request.has_bounds) {
    write_scan_summary_frame(
        aggregator.compute_bounds(scanner.get_query().order->field, write_table), sink);
  } else if (request.buckets) {
    write_scan_summary_frame(
        {aggregator.aggregate_buckets(*request.buckets, write_table).value_or(0)}, sink);
  } else {
    aggregator.aggregate_buckets(BucketSet(), write_table);
  }
  write_frame(FrameType::kEnd, {}, sink);
}

void write_shard_rows(const ClusterScanner& scanner, const ByteSink& sink) {
  const Query& query = scanner.get_query();
  ResultWriter writer(query, {}, scanner.get_thread_count(), sink);
  writer.use_shard_frames();
  if (query.order) {
    TopRows top_rows(*query.order, query.offset + query.limit);
    writer.write_start(fmt::format(R"({{"row_count":{}}})", find_top_rows(scanner, top_rows)));
    for (const ResultRow& row : top_rows.take_rows()) writer.write_result(row, 0);
  } else {
    stream_rows(scanner, std::bind_front(&ResultWriter::write_rows, &writer));
  }
  writer.write_end();
}

}  // namespace

std::vector<ApiParameter> get_shard_parameters() {
  return {{"hash_seed", "Seed of the group hash", "integer"},
          {"distinct_format", "Version of the frames for distinct values", "integer"},
          {"bounds", "Return the bounds of the buckets, and the groups if they are few", "boolean"},
          get_route_revision_parameter(),
          {kSampleDirectoryParameter, "Return which edge samples exist instead", "boolean"},
          {kPartitionParameter, "Return only the groups of one range of addresses"},
          {kSavedBucketsParameter, "Use the buckets of the saved bounds", "boolean"},
          {kBucketSetSizeParameter, "Size of the bucket set at the end of the body", "integer"}};
}

std::function<void(const ByteSink&)> make_shard_body_writer(
    const ApiRequest& request, const std::shared_ptr<const ClusterScanner>& scanner) {
  const Query& query = scanner->get_query();
  if (query.source.kind == RowKind::kSamples && request.get_flag(kSampleDirectoryParameter))
    return [body = encode_sample_directory(*scanner)](const ByteSink& sink) {
      if (!body.empty()) sink(body);
    };
  if (query.has_groups()) {
    return [scanner, group_request = parse_group_request(request, query)](const ByteSink& sink) {
      write_shard_groups(*scanner, group_request, sink);
    };
  }
  if (query.kind == ResultKind::kRows && !query.order) {
    return [scanner](const ByteSink& sink) { write_shard_rows(*scanner, sink); };
  }
  // A small result is computed here, so that a failure gives a status and a message.
  std::string body;
  const ByteSink append_bytes = [&](std::string_view bytes) { body += bytes; };
  if (query.order) {
    write_shard_rows(*scanner, append_bytes);
  } else {
    append_frame(FrameType::kSummary, count_ingress_flows(*scanner).encode_counts(), body);
    append_frame(FrameType::kEnd, {}, body);
  }
  return [body = std::move(body)](const ByteSink& sink) { sink(body); };
}

}  // namespace flowstitch::collector

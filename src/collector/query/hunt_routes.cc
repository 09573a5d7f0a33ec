#include "collector/query/hunt_routes.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "collector/query/cluster_scanner.h"
#include "collector/query/hunt_matcher.h"
#include "collector/query/result_writer.h"
#include "common/api/json_text.h"
#include "common/base/heap.h"
#include "common/hunt/packed_ranges.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kHuntPartitionSplitFactor = 4;
constexpr uint32_t kMaxHuntPartitionCount = 256;

// Holds for each row that is in the list of one of `hunts`.
AddressTest unite_lists(std::span<const Hunt> hunts) {
  std::vector<AddressRange> ranges;
  bool matches_source = false;
  bool matches_destination = false;
  for (const Hunt& hunt : hunts) {
    if (!hunt.list) continue;
    std::ranges::copy(hunt.list->prefixes.get_ranges(), std::back_inserter(ranges));
    matches_source |= hunt.list->matches_source;
    matches_destination |= hunt.list->matches_destination;
  }
  return {PrefixSet(std::move(ranges)), matches_source, matches_destination};
}

// One scan of the local shard and of `remote_shards` for all hunts of a request.
class HuntScan {
 public:
  HuntScan(const ApiContext& context, MergeService& merge_service, const QueryLimits& limits,
           ApiRequest request, pb::HuntRequest message, std::vector<uint16_t> remote_shards)
      : message_(std::move(message)) {
    const int64_t now_us = context.get_time_us();
    const Timing& timing = context.deployment.timing;
    const EpochRange range = parse_epoch_range(request, timing, now_us, timing.epoch_us);
    if (range.get_epoch_count() == 0) throw InputError("the period contains no ended epoch");
    std::vector<Condition> alternatives;
    RouteLookup routes;
    for (const pb::Hunt& hunt : message_.hunts()) {
      hunts_.push_back(parse_hunt(hunt, range, context.deployment, now_us));
      attach_hunt_routes(context, request, hunts_.back());
      if (hunts_.back().routes) routes = hunts_.back().query.source.routes;
      if (!hunts_.back().list) alternatives.push_back(hunts_.back().query.source.filter);
    }
    AddressTest lists = unite_lists(hunts_);
    if (!lists.prefixes.get_ranges().empty()) {
      if (!alternatives.empty()) listed_prefixes_ = lists.prefixes;
      alternatives.emplace_back().test = std::move(lists);
    }
    if (!remote_shards.empty()) request.body = message_.SerializeAsString();
    Query query{.source = {.range = range,
                           .filter = make_disjunction(std::move(alternatives)),
                           .routes = routes}};
    scanner_.emplace(context, merge_service, limits, std::move(request), std::move(query),
                     std::move(remote_shards));
    create_matchers();
    scanner_->scan_shards(scanner_->get_shard_request(), std::bind_front(&HuntScan::add_rows, this),
                          std::bind_front(&HuntScan::make_decoder, this));
    for (HuntMatcher& matcher : matchers_) matcher.flush_groups();
  }

  // Freed tables stay in their threads' arenas, where they count against the memory limit.
  ~HuntScan() {
    matchers_.clear();
    trim_heap(SIZE_MAX);
  }

  std::deque<HuntMatcher>& get_matchers() { return matchers_; }
  // The matchers must not be used afterwards.
  std::vector<Hunt> take_hunts() { return std::move(hunts_); }
  const std::vector<Hunt>& get_hunts() const { return hunts_; }
  std::optional<std::string> get_route_revision() const {
    return scanner_->get_shard_request().get_text(kRouteRevisionParameter);
  }
  const EpochRange& get_range() const { return scanner_->get_query().source.range; }

 private:
  // The first scan does not wait behind large aggregations, and has little memory beside them.
  void create_matchers() {
    const QueryLimits& limits = scanner_->get_limits();
    const size_t table_count =
        std::ranges::count_if(hunts_, [](const Hunt& hunt) { return hunt.query.has_groups(); });
    if (message_.partition_count() > 0) {
      admission_ = wait_for_admission(*limits.aggregation_limiter, scanner_->get_cancellation());
    } else if (table_count > 0) {
      admission_ = {*limits.aggregation_limiter, std::try_to_lock};
    }
    const size_t memory_bytes =
        admission_ ? limits.group_memory_bytes : limits.get_small_group_bytes();
    for (const Hunt& hunt : hunts_) {
      // The listed addresses of the groups need about as much memory as the groups.
      matchers_.emplace_back(hunt, message_, scanner_->get_thread_count(),
                             memory_bytes / std::max<size_t>(table_count, 1) / (hunt.list ? 2 : 1));
    }
  }

  bool add_rows(FieldReader& reader, RowSelection selection, size_t thread_index) {
    const std::span<const FlowRow> rows = reader.get_chunk().read_rows(selection, {});
    std::vector<FlowRow> listed_rows;
    if (listed_prefixes_) {
      std::ranges::copy_if(rows, std::back_inserter(listed_rows), [&](const FlowRow& row) {
        const NumericKey key = make_numeric_key(row.key);
        return listed_prefixes_->may_contain(key.source) ||
               listed_prefixes_->may_contain(key.destination);
      });
    }
    for (size_t index = 0; index < hunts_.size(); ++index) {
      matchers_[index].add_rows(hunts_[index].list && listed_prefixes_ ? listed_rows : rows,
                                thread_index);
    }
    return true;
  }

  // A shard sends the hunts in the order of the request.
  RowStreamDecoder make_decoder(size_t thread_index) {
    const auto index = std::make_shared<size_t>(0);
    const auto get_matcher = [this, index]() -> HuntMatcher& {
      if (*index == matchers_.size()) throw Error("a shard sent more hunts than it was asked for");
      return matchers_[*index];
    };
    return RowStreamDecoder([=](auto rows) { get_matcher().add_shard_hits(rows); },
                            [=](FrameType type, std::string_view payload) {
                              if (get_matcher().read_shard_frame(type, payload, thread_index)) {
                                ++*index;
                              }
                            });
  }

  const pb::HuntRequest message_;
  std::vector<Hunt> hunts_;
  // The union of the lists, if the scan also selects rows for hunts without a list.
  std::optional<PrefixSet> listed_prefixes_;
  std::optional<ClusterScanner> scanner_;
  std::unique_lock<ConcurrencyLimiter> admission_;
  std::deque<HuntMatcher> matchers_;
};

pb::HuntRequest parse_hunt_request(const ApiRequest& request) {
  pb::HuntRequest message;
  if (!message.ParseFromString(request.body)) throw InputError("the body is not a HuntRequest");
  if (message.hunts_size() > kMaxHuntCount) {
    throw InputError("the request has {} hunts, and the limit is {}", message.hunts_size(),
                     kMaxHuntCount);
  }
  size_t range_count = 0;
  for (const pb::Hunt& hunt : message.hunts()) range_count += count_ranges(hunt.list());
  if (range_count > kMaxHuntRangeCount) {
    throw InputError("the lists have {} ranges, and the limit is {}", range_count,
                     kMaxHuntRangeCount);
  }
  return message;
}

nlohmann::ordered_json describe_hunt_result(const Hunt& hunt, HuntResult& result,
                                            uint64_t hash_seed, const Deployment& deployment) {
  if (!hunt.error.empty()) return {{"error", hunt.error}};
  const std::vector<ResultRow> hits = result.hits.take_rows();
  std::string rows_text;
  const ByteSink append_text = [&](std::string_view bytes) { rows_text += bytes; };
  Query query = hunt.query;
  query.format = ResultFormat::kJson;
  ResultWriter writer(query, {.router_names = deployment.get_router_names()}, 1, append_text);
  writer.write_start("null");
  for (const ResultRow& hit : hits) writer.write_result(hit, 0);
  writer.write_end();
  nlohmann::ordered_json rows = nlohmann::ordered_json::parse(rows_text).at("rows");
  for (size_t index = 0; hunt.list && index < hits.size(); ++index) {
    const NumericAddress address =
        hunt.query.has_groups()
            ? result.listed_addresses.at(hunt.hash_group(hits[index], hash_seed))
            : hunt.find_listed_address(hits[index].row).value();
    rows[index]["listed_addr"] = format_address_range({address, address});
  }
  nlohmann::ordered_json answer = {{"flows", result.totals.flow_count},
                                   {"packets", result.totals.packets},
                                   {"bytes", result.totals.bytes},
                                   {"hit_count", result.hit_count},
                                   {"has_omitted_groups", result.has_omitted_groups},
                                   {"hits", std::move(rows)}};
  if (hunt.routes)
    answer["route_tables"] = nlohmann::ordered_json::parse(hunt.routes->format_json_object());
  return answer;
}

struct HuntEndpoint {
  const ApiContext& context;
  MergeService& merge_service;
  QueryLimits limits;
  QueryLimits shard_limits;

  std::unique_ptr<HuntScan> scan_all_shards(const ApiRequest& request,
                                            const pb::HuntRequest& message) const {
    std::vector<uint16_t> remote_shards;
    for (uint16_t shard = 0; shard < context.deployment.get_shard_count(); ++shard) {
      if (shard != context.get_local_shard()) remote_shards.push_back(shard);
    }
    return std::make_unique<HuntScan>(context, merge_service, limits, request, message,
                                      std::move(remote_shards));
  }

  // Scans for one partition of the only hunt of `message`, and divides it until its groups fit.
  void scan_partition(const ApiRequest& request, pb::HuntRequest& message, uint32_t partition,
                      uint32_t partition_count, HuntResult& result) const {
    message.set_partition(partition);
    message.set_partition_count(partition_count);
    if (const auto scan = scan_all_shards(request, message);
        !scan->get_matchers()[0].has_overflowed()) {
      return scan->get_matchers()[0].add_to_result(result);
    }
    if (partition_count == kMaxHuntPartitionCount) {
      result.has_omitted_groups = true;
      return;
    }
    for (uint32_t part = 0; part < kHuntPartitionSplitFactor && !result.has_omitted_groups;
         ++part) {
      scan_partition(request, message, partition + part * partition_count,
                     partition_count * kHuntPartitionSplitFactor, result);
    }
  }

  // Needs no quorum.
  ApiResponse check_hunts(const pb::HuntRequest& message) const {
    nlohmann::ordered_json answers = nlohmann::ordered_json::array();
    for (const pb::Hunt& definition : message.hunts()) {
      const Hunt hunt = parse_hunt(definition, {kFirstTimedEpoch, kFirstTimedEpoch},
                                   context.deployment, context.get_time_us());
      HuntResult result(hunt);
      answers.push_back(describe_hunt_result(hunt, result, 0, context.deployment));
    }
    return {format_json({{"hunts", std::move(answers)}})};
  }

  ApiResponse handle_hunts(ApiRequest request) const {
    pb::HuntRequest message = parse_hunt_request(request);
    if (message.is_dry_run()) return check_hunts(message);
    request.body = std::string();
    message.set_hash_seed(generate_hash_seed());
    message.clear_partition_count();
    std::unique_ptr<HuntScan> scan = scan_all_shards(request, message);
    set_epoch_range(request, scan->get_range());
    if (const auto revision = scan->get_route_revision())
      request.parameters.emplace(kRouteRevisionParameter, *revision);
    std::deque<HuntResult> results;
    std::vector<int> overflowed_indexes;
    for (int index = 0; HuntMatcher & matcher : scan->get_matchers()) {
      HuntResult& result = results.emplace_back(scan->get_hunts()[index]);
      result.totals = matcher.get_totals();
      matcher.has_overflowed() ? overflowed_indexes.push_back(index)
                               : matcher.add_to_result(result);
      ++index;
    }
    const std::vector<Hunt> hunts = scan->take_hunts();
    scan.reset();
    for (const int index : overflowed_indexes) {
      pb::HuntRequest single_hunt;
      *single_hunt.add_hunts() = message.hunts(index);
      single_hunt.set_hash_seed(message.hash_seed());
      scan_partition(request, single_hunt, 0, 1, results[index]);
    }
    nlohmann::ordered_json answers = nlohmann::ordered_json::array();
    for (size_t index = 0; index < hunts.size(); ++index) {
      answers.push_back(describe_hunt_result(hunts[index], results[index], message.hash_seed(),
                                             context.deployment));
    }
    return {format_json({{"hunts", std::move(answers)}})};
  }

  ApiResponse handle_shard_hunts(const ApiRequest& request) const {
    const auto scan =
        std::make_shared<HuntScan>(context, merge_service, shard_limits, request,
                                   parse_hunt_request(request), std::vector<uint16_t>());
    return {.content_type = "application/octet-stream",
            .write_body = [scan, limits = shard_limits](const ByteSink& sink) {
              const ByteSink monitored_sink = limits.monitor_sink(sink, /*has_groups=*/true);
              for (HuntMatcher& matcher : scan->get_matchers())
                matcher.write_frames(monitored_sink);
              std::string end;
              append_frame(FrameType::kEnd, {}, end);
              monitored_sink(end);
            }};
  }
};

}  // namespace

ApiRoutes make_hunt_routes(const ApiContext& context, MergeService& merge_service,
                           const QueryLimits& limits, const QueryLimits& shard_limits) {
  const HuntEndpoint endpoint{context, merge_service, limits, shard_limits};
  const ApiRoute route{
      .method = "POST",
      .path = kHuntPath,
      .summary = "Run many searches in one scan of a period (default: the last ended epoch)",
      .parameters = add_time_range_parameters(),
      .handle = std::bind_front(&HuntEndpoint::handle_hunts, endpoint),
      .response_description =
          "For each hunt, the totals of its flows and its largest hits, or "
          "its error",
      .body_description = "A HuntRequest of src/common/hunt/hunt.proto",
      .body_type = "application/x-protobuf",
      .is_bulk = true,
      .is_read_only = true};
  ApiRoute shard_route = route;
  shard_route.path += kShardPathSuffix;
  shard_route.parameters.push_back(get_route_revision_parameter());
  shard_route.summary = "One shard's share of " + route.path + ", for other collectors";
  shard_route.handle = std::bind_front(&HuntEndpoint::handle_shard_hunts, endpoint);
  shard_route.response_description = "A binary row stream";
  shard_route.response_types = {"application/octet-stream"};
  shard_route.is_bulk = false;  // The calling collector has admitted the request already.
  return {route, shard_route};
}

}  // namespace flowstitch::collector

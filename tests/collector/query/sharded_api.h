#pragma once

#include <algorithm>
#include <deque>

#include "collector/bgp/route_service.h"
#include "collector/index/flow_index_builders.h"
#include "collector/query/query_limits.h"
#include "collector/query/query_routes.h"
#include "collector/query/route_table_api.h"
#include "common/api/row_stream.h"
#include "common/batch/shard.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {

inline FlowRecord make_single_part_record(const FlowKey& key, const Context& context,
                                          const Counters& counters, uint8_t tcp_flags = 0) {
  FlowRecord record{.key = key, .context = context, .tcp_flags = tcp_flags, .version = 7};
  record.parts[0] = {counters, {.min = 64, .max = 64}};
  return record;
}

// The query routes of several shards, which call each other directly. The routers form a line.
class ShardedApi {
 public:
  static constexpr Epoch kFirstEpoch = 30'000'000;
  static constexpr Epoch kEpochCount = 2;
  static constexpr const char* kCoverageJson = R"({"min_coverage":0.5})";

  using Parameters = std::multimap<std::string, std::string>;

  explicit ShardedApi(uint16_t shard_count, const QueryLimits& limits = {{2}}) {
    for (const char* name : {"a", "=1+1", "c,\"d\""}) deployment_.routers.push_back({name});
    deployment_.collectors.resize(size_t{shard_count} * kReplicaCount);
    for (uint16_t shard = 0; shard < shard_count; ++shard)
      shards_.emplace_back(*this, shard, limits);
  }

  void save_records(Epoch epoch, const std::vector<FlowRecord>& records, uint32_t sequence = 0) {
    std::vector<std::vector<FlowRecord>> shard_records(shards_.size());
    for (const FlowRecord& record : records) {
      shard_records[get_flow_shard(record.key, 0, shards_.size())].push_back(record);
    }
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
      save_batches(shards_[shard].store, {.epoch = epoch, .sequence = sequence},
                   shard_records[shard]);
    }
  }

  std::string fetch(const std::string& path, const Parameters& parameters,
                    const std::optional<std::string>& body = {}) {
    std::string response;
    call_shard(0,
               {.method = body ? "POST" : "GET",
                .path = path,
                .parameters = parameters,
                .body = body.value_or(""),
                .cancellation = cancellation.get_token()},
               [&](std::string_view bytes) { response += bytes; });
    return response;
  }

  void update_indexes(const RunWriterOptions& options = {}, bool merges_hours = true) {
    for (Shard& shard : shards_) {
      std::map<Epoch, std::vector<EpochIdentity>> hours;
      for (const EpochIdentity& identity :
           read_epoch_identities(shard.store, kFirstEpoch, INT64_MAX)) {
        hours[get_hour_begin(identity.epoch)].push_back(identity);
      }
      const auto open_epoch = [&](const EpochIdentity& identity) {
        return shard.merge_service.read_epochs(identity.epoch, identity.epoch).at(0);
      };
      const auto run_builder = [&](const auto& builder) {
        for (const auto& [hour_begin, epochs] : hours) {
          for (const EpochIdentity& identity : epochs) builder.update_epoch(identity, {});
          if (merges_hours) builder.update_hour(epochs, {});
        }
      };
      const RunBuilder runs{shard.store, builder_timing, open_epoch, options};
      run_builder(runs);
      std::ranges::for_each(make_flow_index_builders(runs), run_builder);
    }
  }

  void call_shard(uint16_t shard, const ApiRequest& request, const ByteSink& sink) {
    if (shard == unavailable_shard) throw UnavailableError("shard {} is unavailable", shard);
    if (observe_request) observe_request(shard, request);
    const ApiRoute& route =
        *std::ranges::find_if(shards_[shard].routes, [&](const ApiRoute& candidate) {
          return candidate.method == request.method && candidate.path == request.path;
        });
    for (const auto& [name, value] : request.parameters) {
      if (std::ranges::count(route.parameters, name, &ApiParameter::name) == 0) {
        throw Error("parameter {} is not declared", name);
      }
    }
    const ApiResponse response = route.handle(request);
    response.write_body ? response.write_body(sink) : sink(response.body);
  }

  MemoryObjectStore& get_store(uint16_t shard) { return shards_[shard].store; }

  Timing builder_timing;
  Epoch epoch_count = kEpochCount;  // Of the ended epochs from kFirstEpoch on.
  bool has_upgraded_replicas = true;
  std::stop_source cancellation;
  std::function<void(uint16_t shard, const ApiRequest& request)> observe_request;
  std::optional<uint16_t> unavailable_shard;
  std::optional<uint16_t> expiring_shard;  // Deletes kFirstEpoch once its coverage has been read.

 private:
  struct Shard : CoverageProvider {
    Shard(ShardedApi& api, uint16_t shard, const QueryLimits& limits)
        : api(api),
          history_builder({},
                          {api.deployment_.get_router_names(), {{0, 1}, {1, 0}, {1, 2}, {2, 1}}},
                          {true, true, true}),
          context{api.deployment_,
                  static_cast<uint16_t>(shard * kReplicaCount),
                  store,
                  history_builder,
                  [&api] { return Timing().get_start_us(kFirstEpoch + api.epoch_count); },
                  std::bind_front(&ShardedApi::call_shard, &api)},
          route_service(store, {},
                        shard == kRouteTableShard ? RouteService::RequestSender()
                                                  : std::bind_front(&ApiContext::fetch_from_shard,
                                                                    &context, kRouteTableShard)),
          routes(make_query_routes(context, *this, merge_service, limits)) {
      context.routes = &route_service;
      std::ranges::copy(
          make_route_table_routes(context, [&api] { return api.has_upgraded_replicas; }),
          std::back_inserter(routes));
    }

    PeriodCoverage get_period_coverage(const EpochRange& /*range*/) const override {
      if (!api.expiring_shard) return {0.5, 0.75, kCoverageJson};
      api.get_store(*api.expiring_shard).remove_epoch(kFirstEpoch);
      return {0.5, 0.75, kCoverageJson, kFirstEpoch};
    }

    Epoch find_first_retained_epoch(const EpochRange& range) const override {
      const uint16_t shard = context.get_local_shard();
      return api.expiring_shard.value_or(shard) == shard ? range.first : kFirstEpoch + 1;
    }

    ShardedApi& api;
    MemoryObjectStore store;
    HistoryBuilder history_builder;
    MergeService merge_service{{}, store, history_builder};
    ApiContext context;
    RouteService route_service;
    ApiRoutes routes;
  };

  Deployment deployment_;
  std::deque<Shard> shards_;
};

}  // namespace flowstitch::collector

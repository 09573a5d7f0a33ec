#include "collector/query/route_table_api.h"

#include <nlohmann/json.hpp>

#include "collector/api/client_check.h"
#include "collector/api/table_writer.h"
#include "collector/bgp/route_service.h"
#include "common/base/heap.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kDefaultMaxTableAge = "2d";
constexpr int64_t kMaxTableAgeUs = 3650 * 86'400 * kSecondUs;
// A router's clock may be somewhat ahead. A table from a later time would surprise its users then.
constexpr int64_t kMaxTableLeadUs = 600 * kSecondUs;
constexpr const char* kProtobufType = "application/x-protobuf";

// Tables are named by whole seconds.
int64_t parse_table_time(const ApiRequest& request, int64_t now_us) {
  const std::optional<std::string> text = request.get_text("time");
  if (!text) throw InputError("time is required");
  const int64_t time_us = parse_time_us(*text, now_us) / kSecondUs * kSecondUs;
  if (time_us <= 0 || time_us > now_us + kMaxTableLeadUs) {
    throw InputError("the table's time {} is not between 1970 and now, {}; check the dump's clock",
                     format_time(time_us), format_time(now_us));
  }
  return time_us;
}

ApiResponse describe_tables(const RouteCatalog& catalog, TableFormat format,
                            std::optional<int64_t> selected_time_us = std::nullopt) {
  TableWriter writer({"time", "until", "ipv4_routes", "ipv6_routes", "stored_bytes", "imported"},
                     format);
  for (auto table = catalog.get_tables().begin(); table != catalog.get_tables().end();) {
    const auto [time_us, entry] = *table++;
    if (selected_time_us.value_or(time_us) != time_us) continue;
    const int64_t next_us = table == catalog.get_tables().end() ? INT64_MAX : table->first;
    writer.add_row({format_time(time_us),
                    format_time(std::min(time_us + entry->max_age_us(), next_us)),
                    entry->ipv4_route_count(), entry->ipv6_route_count(), entry->content_bytes(),
                    format_time(entry->import_time_us())});
  }
  return writer.take_response();
}

struct RouteTableEndpoint {
  const ApiContext& context;
  std::function<bool()> has_upgraded_replicas;

  ApiResponse list_tables(const ApiRequest& request) const {
    return describe_tables(*context.routes->read_catalog(), parse_table_format(request));
  }

  ApiResponse import_table(const ApiRequest& request) const {
    const TableFormat format = parse_table_format(request);
    const int64_t now_us = context.get_time_us();
    const std::string max_age = request.get_text("max_age").value_or(kDefaultMaxTableAge);
    const RouteImport import{request.body, parse_table_time(request, now_us),
                             try_parse_duration_us(max_age).value_or(0),
                             request.get_flag("allow_shrink")};
    if (import.max_age_us <= 0 || import.max_age_us > kMaxTableAgeUs) {
      throw InputError("max_age '{:.60}' is not a duration such as 12h, of at most 3650d", max_age);
    }
    RouteStore* store = context.routes->find_store();
    if (store == nullptr) {
      forward_change(request, import.time_us);
    } else {
      if (store->read_catalog()->get_entries().empty() && !has_upgraded_replicas()) {
        throw UnavailableError(
            "the first import needs all three collectors of shard {}, with a release after 0.6.0",
            kRouteTableShard);
      }
      store->import_table(import, now_us, [&] { check_client_connected(request); });
      trim_heap(SIZE_MAX);
    }
    return describe_tables(*context.routes->read_catalog(), format, import.time_us);
  }

  ApiResponse remove_table(const ApiRequest& request) const {
    const int64_t time_us = parse_table_time(request, context.get_time_us());
    RouteStore* store = context.routes->find_store();
    if (store == nullptr) return {forward_change(request, time_us)};
    store->remove_table(time_us, context.get_time_us(), [&] { check_client_connected(request); });
    return {"{}"};
  }

  ApiResponse send_catalog(const ApiRequest& request) const {
    const auto catalog = context.routes->read_catalog();
    pb::RouteCatalog response;
    response.set_is_unchanged(request.get_text("known_revision") == catalog->get_revision());
    if (!response.is_unchanged()) {
      response.mutable_entries()->Add(catalog->get_entries().begin(), catalog->get_entries().end());
    }
    return {response.SerializeAsString(), kProtobufType};
  }

  ApiResponse send_contents(const ApiRequest& request) const {
    RouteStore* store = context.routes->find_store();
    if (store == nullptr) throw InputError("only shard {} stores route tables", kRouteTableShard);
    const auto message = parse_proto<pb::RouteContents>(request.body);
    pb::RouteContents response;
    for (const SharedBytes& content :
         store->read_contents(std::vector(message.hashes().begin(), message.hashes().end()))) {
      response.add_contents(content.data(), content.size());
    }
    return {response.SerializeAsString(), kProtobufType};
  }

  // kRouteTableShard can only check the connection of this collector.
  std::string forward_change(ApiRequest request, int64_t time_us) const {
    check_client_connected(request);
    request.parameters.find("time")->second = format_time(time_us);
    return context.fetch_from_shard(kRouteTableShard, request);
  }
};

}  // namespace

ApiRoutes make_route_table_routes(const ApiContext& context,
                                  std::function<bool()> has_upgraded_replicas) {
  const RouteTableEndpoint endpoint{context, std::move(has_upgraded_replicas)};
  const ApiParameter time{"time", "The table's time, from which it applies"};
  return {
      add_table_formats({.method = "GET",
                         .path = kRouteTablesPath,
                         .summary = "List the BGP route tables",
                         .handle = std::bind_front(&RouteTableEndpoint::list_tables, endpoint),
                         .response_description = "One row per table, in time order"}),
      add_table_formats(
          {.method = "POST",
           .path = kRouteTablesPath,
           .summary = "Save a BGP route table, in place of any other with its time",
           .parameters = {time,
                          {"max_age", "How long it applies unless another follows. Default: 2d"},
                          {"allow_shrink", "Accept far fewer routes than the former table has",
                           "boolean"}},
           .handle = std::bind_front(&RouteTableEndpoint::import_table, endpoint),
           .response_description = "The table's row, once two replicas have saved it",
           .body_description = "A table in the format of docs/formats/route-table.md",
           .body_type = "application/zstd",
           .max_body_bytes = kMaxEncodedRouteTableBytes}),
      {.method = "POST",
       .path = kRouteRemovalPath,
       .summary = "Remove a BGP route table",
       .parameters = {time},
       .handle = std::bind_front(&RouteTableEndpoint::remove_table, endpoint),
       .response_description = "An empty object"},
      {.method = "GET",
       .path = kRouteCatalogPath,
       .summary = "The imports and removals of route tables, for other collectors",
       .parameters = {{"known_revision", "Omit the entries if the catalog has this revision"}},
       .handle = std::bind_front(&RouteTableEndpoint::send_catalog, endpoint),
       .response_description = "A RouteCatalog of src/common/bgp/route_table.proto",
       .response_types = {kProtobufType}},
      {.method = "POST",
       .path = kRouteContentsPath,
       .summary = "The stored contents of route tables, for other collectors",
       .handle = std::bind_front(&RouteTableEndpoint::send_contents, endpoint),
       .response_description = "A RouteContents with the contents",
       .response_types = {kProtobufType},
       .body_description = "A RouteContents of src/common/bgp/route_table.proto with hashes",
       .body_type = kProtobufType,
       .is_read_only = true}};
}

}  // namespace flowstitch::collector

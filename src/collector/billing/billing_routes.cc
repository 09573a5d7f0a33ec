#include "collector/billing/billing_routes.h"
#include "collector/api/client_check.h"

#include <xxhash.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "collector/billing/billing_output.h"
#include "collector/billing/billing_period.h"
#include "collector/billing/closing_check.h"
#include "collector/billing/registration_table.h"
#include "common/api/calendar_time.h"
#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/heap.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxPeriodDays = 366;
constexpr size_t kMaxRequestIdBytes = 64;
constexpr size_t kMinTrimmedTableBytes = size_t{1} << 20;

// Routers upload the port counts of an outage up to 14 epochs late.
constexpr Epoch kClosingDelayEpochCount = 15;

// The ended epochs of the requested period.
EpochRange parse_period(const ApiRequest& request, const Timing& timing, int64_t now_us) {
  EpochRange range = parse_billing_period(request, timing, now_us);
  range.last = std::min(range.last, timing.get_epoch(now_us) - 1);
  if (range.get_epoch_count() > timing.get_epoch(kMaxPeriodDays * kDayUs) + 1) {
    throw InputError("a billing period is limited to {} days", kMaxPeriodDays);
  }
  return range;
}

// As parse_period, but the parameters with which a release up to 0.5.0 closed a period still select
// it. Such a closing has no billed_totals.
EpochRange resolve_period(const ApiRequest& request, BillingService& service, const Timing& timing,
                          int64_t now_us) {
  const EpochRange range = parse_period(request, timing, now_us);
  if (!starts_inside_epoch(request, timing, now_us)) return range;
  const EpochRange former_range{range.first - 1, range.last};
  const auto registry = service.read_registry();
  for (const pb::ClosedPeriod& period : registry->get_closed_periods()) {
    if (!period.has_billed_totals() &&
        EpochRange{period.first_epoch(), period.last_epoch()} == former_range) {
      return former_range;
    }
  }
  return range;
}

ApiResponse format_statements(BillingService& service, const StatementRequest& selection,
                              TableFormat format, const std::stop_token& cancellation) {
  if (selection.lists_intervals) {
    return format_intervals(service.compute_statements(selection, cancellation), format);
  }
  std::optional<std::string> bills = service.find_closed_bills(selection.range);
  if (!bills)
    bills = encode_bills(service.compute_statements(selection, cancellation), /*is_closed=*/false);
  return format_bills(*bills, selection.customer, format);
}

ApiRoute make_statement_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const TableFormat format = parse_table_format(request);
    const Timing& timing = context.deployment.timing;
    const int64_t now_us = context.get_time_us();
    const StatementRequest selection{resolve_period(request, service, timing, now_us),
                                     request.get_text("customer"), request.get_flag("intervals")};
    ApiResponse response = format_statements(service, selection, format, request.cancellation);
    response.headers = make_period_headers(selection.range, timing);
    return response;
  };
  return add_table_formats(
      {.method = "GET",
       .path = "/v1/billing",
       .summary = "Bytes and the 95th percentile per customer",
       .parameters = add_billing_period_parameters(
           {{"customer", "Only this customer"},
            {"intervals", "List the five-minute totals instead", "boolean"}}),
       .handle = handle,
       .response_description = "One row per customer and basis, or per interval, with its coverage",
       .is_bulk = true});
}

ApiRoute make_close_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) -> ApiResponse {
    if (context.get_local_shard() != kRegistryShard)
      return {context.fetch_from_shard(kRegistryShard, request)};
    const Timing& timing = context.deployment.timing;
    const int64_t now_us = context.get_time_us();
    const EpochRange range = resolve_period(request, service, timing, now_us);
    if (range.get_epoch_count() == 0) throw InputError("no epoch that ended starts in the period");
    if (range.last + kClosingDelayEpochCount >= timing.get_epoch(now_us)) {
      throw InputError("only a month or period that ended at least {} epochs ago can be closed",
                       kClosingDelayEpochCount);
    }
    const auto check_period = [&] {
      if (!request.get_flag("allow_incomplete"))
        check_period_complete(service, timing, range, request.cancellation);
    };
    const bool was_closed = !service.close_period(range, check_period, request.cancellation);
    const nlohmann::ordered_json result{{"from", format_time(timing.get_start_us(range.first))},
                                        {"to", format_time(timing.get_end_us(range.last))},
                                        {"was_closed", was_closed}};
    return {format_json(result) + "\n"};
  };
  return {
      .method = "POST",
      .path = "/v1/billing/close",
      .summary = "Freeze the bills of a month or period",
      .parameters = add_billing_period_parameters(
          {{"allow_incomplete", "Close it although records are undelivered or lost", "boolean"}}),
      .handle = handle,
      .response_description = "from, to and was_closed, once two replicas have saved the bills",
      .is_bulk = true};
}

ApiRoute make_closed_periods_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const Timing& timing = context.deployment.timing;
    TableWriter writer({"first_epoch", "epoch_count", "start_us", "end_us"},
                       parse_table_format(request));
    const auto registry = service.read_registry();
    std::set<std::pair<Epoch, Epoch>, std::greater<>> ranges;
    for (const pb::ClosedPeriod& period : registry->get_closed_periods())
      ranges.emplace(period.first_epoch(), period.last_epoch());
    for (const auto& [first, last] : ranges)
      writer.add_row(
          {first, last - first + 1, timing.get_start_us(first), timing.get_end_us(last)});
    return writer.take_response();
  };
  return add_table_formats(
      {.method = "GET",
       .path = "/v1/billing/periods",
       .summary = "The closed periods, latest first",
       .handle = handle,
       .response_description = "Rows of first_epoch, epoch_count, start_us and end_us"});
}

// The ports of `table` that this replica's manifests of the last few epochs do not list.
std::set<std::string> list_unknown_ports(const ApiContext& context, const pb::Registration& table) {
  constexpr size_t kSearchedEpochCount = 3;
  if (table.port_assignments().empty()) return {};
  std::set<std::pair<RouterId, std::string>> ports;
  for (const auto& row : table.port_assignments()) ports.emplace(row.router(), row.resource());
  const Deployment& deployment = context.deployment;
  const auto epochs = context.store.list_local_epochs(
      kFirstTimedEpoch, deployment.timing.get_epoch(context.get_time_us()));
  for (const EpochDigest& entry :
       std::span(epochs).last(std::min(epochs.size(), kSearchedEpochCount))) {
    const auto routers = read_router_counters(
        deployment.timing, *context.store.read_local(entry.epoch), deployment.routers.size());
    std::erase_if(
        ports, [&](const auto& port) { return routers[port.first].ports.contains(port.second); });
  }
  std::set<std::string> names;
  for (const auto& [router, port] : ports)
    names.insert(deployment.routers[router].name + ":" + port);
  return names;
}

ApiRoute make_list_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const TableFormat format = parse_table_format(request);
    const Basis basis = request.get_flag("ports") ? Basis::kPort : Basis::kPrefix;
    return format_assignments(*service.read_registry(), basis, context.deployment, format);
  };
  return add_table_formats({"GET",
                            "/v1/customers",
                            "The registered prefixes or ports",
                            {{"ports", "List the ports instead of the prefixes", "boolean"}},
                            handle,
                            "Rows of customer, prefix (or router and port), from and to"});
}

ApiRoute make_version_route(BillingService& service) {
  const auto handle = [&](const ApiRequest&) {
    const nlohmann::ordered_json result{{"version", service.read_registry()->get_entry_count()}};
    return ApiResponse{format_json(result) + "\n"};
  };
  return {.method = "GET",
          .path = "/v1/customers/version",
          .summary = "The number of saved registrations and closings",
          .handle = handle,
          .response_description = "version, for the parameter expected_version"};
}

// The registry's shard can only check the connection of this collector, so a registration without
// expected_version gets one that was read while its client still waited.
std::string forward_registration(const ApiContext& context, BillingService& service,
                                 const ApiRequest& request) {
  if (request.get_text("expected_version") || request.get_flag("dry_run")) {
    return context.fetch_from_shard(kRegistryShard, request);
  }
  for (size_t version = service.read_registry()->get_entry_count();;) {
    check_client_connected(request);
    ApiRequest conditional = request;
    conditional.parameters.emplace("expected_version", std::to_string(version));
    try {
      return context.fetch_from_shard(kRegistryShard, conditional);
    } catch (const InputError&) {
      const size_t sent_version =
          std::exchange(version, service.read_registry()->get_entry_count());
      if (version == sent_version) throw;
    }
  }
}

RegistrationRequest parse_registration_request(const ApiRequest& request) {
  const std::optional<std::string> id = request.get_text("request_id");
  if (id && !is_valid_name(*id, kMaxRequestIdBytes)) {
    throw InputError("request_id must be 1 to {} bytes of UTF-8 without control characters",
                     kMaxRequestIdBytes);
  }
  uint64_t flags = 0;
  for (const char* name : {"withdraw", "replace", "reinstate"}) {
    flags = flags << 1 | (request.get_flag(name) ? 1 : 0);
  }
  return {.id = id,
          .fingerprint = XXH3_64bits_withSeed(request.body.data(), request.body.size(), flags),
          .expected_version = request.get_integer("expected_version", 0, UINT32_MAX),
          .cancellation = request.cancellation,
          .check_client = [&request] { check_client_connected(request); }};
}

ApiResponse handle_registration(const ApiContext& context, BillingService& service,
                                const ApiRequest& request) {
  if (context.get_local_shard() != kRegistryShard) {
    return {forward_registration(context, service, request)};
  }
  const RegistrationMode mode{request.get_flag("replace"), request.get_flag("reinstate"),
                              request.get_flag("dry_run")};
  if (request.get_flag("withdraw") && (mode.replaces_list || mode.reinstates)) {
    throw InputError("withdraw cannot be combined with replace or reinstate");
  }
  std::optional<std::set<std::string, std::less<>>> customers;
  const auto is_customer = [&](std::string_view name) {
    if (!customers) {
      const auto registry = service.read_registry();
      customers.emplace();
      for (const Account& account : registry->get_accounts()) customers->insert(account.customer);
    }
    return customers->contains(name);
  };
  RegistrationTable table = parse_registration_table(
      request.body, {request.get_text("file_name").value_or("registration"),
                     request.get_flag("withdraw"), get_default_from_us(context.get_time_us()),
                     context.deployment.get_router_names(), is_customer});
  nlohmann::ordered_json result{{"prefix_count", table.registration.prefix_assignments_size()},
                                {"port_count", table.registration.port_assignments_size()}};
  if (const auto ports = list_unknown_ports(context, table.registration); !ports.empty()) {
    result["unknown_ports"] = ports;
  }
  const RegistrationPlan plan =
      service.add_registration(table.registration, mode, parse_registration_request(request));
  result["changed_count"] = plan.changed_count;
  if (mode.is_dry_run) result["changes"] = describe_changes(plan, context.deployment);
  result["ignored_columns"] = table.ignored_columns;
  // Each request's thread may use another arena, which would keep these buffers for ever.
  if (request.body.size() >= kMinTrimmedTableBytes) trim_heap(0);
  return {format_json(result) + "\n"};
}

ApiRoute make_register_route(const ApiContext& context, BillingService& service) {
  return {
      .method = "POST",
      .path = "/v1/customers",
      .summary = "Register or withdraw prefixes or ports",
      .parameters = {{"withdraw", "Assign them to no customer", "boolean"},
                     {"replace",
                      "From now on, end every assignment of the same basis that the table omits",
                      "boolean"},
                     {"reinstate", "Let rows undo a withdrawal or an end in the past", "boolean"},
                     {"dry_run", "Save nothing, and list the changes", "boolean"},
                     {"request_id", "Requests with the same id are applied once"},
                     {"expected_version",
                      "Refuse the table unless /v1/customers/version has this value", "integer"},
                     {"file_name", "Names the table in error messages"}},
      .handle =
          [&](const ApiRequest& request) { return handle_registration(context, service, request); },
      .response_description =
          "prefix_count, port_count, changed_count and ignored_columns, once two replicas have "
          "saved all rows",
      .body_description =
          "A table of customer, prefix (or router and port), and optionally from and to",
      .body_type = "text/csv"};
}

ApiRoutes make_shard_routes(const ApiContext& context, BillingService& service) {
  const std::string type = "application/x-protobuf";
  const auto handle_registrations = [&service, type](const ApiRequest&) {
    return ApiResponse{std::string(service.read_registry()->get_registrations().view()), type};
  };
  const auto handle_totals = [&context, &service, type](const ApiRequest& request) {
    const Timing& timing = context.deployment.timing;
    const EpochRange range = parse_period(request, timing, context.get_time_us());
    const int64_t timeout_us = request.get_integer("timeout_us", 0, 60 * kSecondUs).value_or(0);
    return ApiResponse{service.read_shard_totals(range, timeout_us).SerializeAsString(), type};
  };
  // The caller's clock may be ahead, so these ranges are not limited to the ended epochs.
  const auto handle_history = [&context, &service, type](const ApiRequest& request) {
    const Timing& timing = context.deployment.timing;
    const EpochRange range = parse_period(request, timing, kMaxUnixSeconds * kSecondUs);
    return ApiResponse{service.read_totals_history(range).SerializeAsString(), type};
  };
  const auto handle_billed_totals = [&context, &service, type](const ApiRequest& request) {
    auto totals = service.find_billed_totals(
        parse_period(request, context.deployment.timing, kMaxUnixSeconds * kSecondUs));
    if (!totals) throw InputError("no closing of this period lists its totals");
    return ApiResponse{*std::move(totals), type};
  };
  return {{"GET",
           kTotalsHistoryPath,
           "For other shards: this shard's totals, with the replaced ones",
           add_time_range_parameters(),
           handle_history,
           "An EpochTotalsList message",
           {type}},
          {"GET",
           kBilledTotalsPath,
           "For other shards: which totals a closed period's bills used",
           add_time_range_parameters(),
           handle_billed_totals,
           "A BilledTotals message",
           {type}},
          {"GET",
           kRegistrationsPath,
           "For other shards: all registrations",
           {},
           handle_registrations,
           "A Registration message",
           {type}},
          {"GET",
           kShardTotalsPath,
           "For other shards: this shard's totals per epoch",
           add_time_range_parameters({{"timeout_us", "Time limit for recomputing", "integer"}}),
           handle_totals,
           "An EpochTotalsList message",
           {type}}};
}

}  // namespace

ApiRoutes make_billing_routes(const ApiContext& context, BillingService& service) {
  ApiRoutes routes = make_shard_routes(context, service);
  routes.push_back(make_list_route(context, service));
  routes.push_back(make_version_route(service));
  routes.push_back(make_register_route(context, service));
  routes.push_back(make_statement_route(context, service));
  routes.push_back(make_close_route(context, service));
  routes.push_back(make_closed_periods_route(context, service));
  return routes;
}

}  // namespace flowstitch::collector

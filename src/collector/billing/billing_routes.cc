#include "collector/billing/billing_routes.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "collector/billing/billing_output.h"
#include "collector/billing/registration_table.h"
#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/heap.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxPeriodDays = 366;
constexpr size_t kMinTrimmedTableBytes = size_t{1} << 20;

// Without other parameters the period is the current calendar month.
EpochRange parse_period(ApiRequest request, const Timing& timing, int64_t now_us) {
  const auto month_text = request.get_text("month");
  const bool has_range =
      request.get_text("from") || request.get_text("to") || request.get_text("epoch");
  if (month_text && has_range) throw InputError("month cannot be combined with from, to or epoch");
  if (!has_range) {
    auto month = absl::ToCivilMonth(absl::FromUnixMicros(now_us), absl::UTCTimeZone());
    if (month_text && !absl::ParseCivilTime(*month_text, &month)) {
      throw InputError("month '{}' must have the form YYYY-MM", *month_text);
    }
    request.parameters.emplace("from", absl::FormatCivilTime(absl::CivilDay(month)));
    request.parameters.emplace("to", absl::FormatCivilTime(absl::CivilDay(month + 1)));
  }
  EpochRange range = parse_epoch_range(request, timing, now_us, 30 * kDayUs);
  range.last = std::min(range.last, timing.get_epoch(now_us) - 1);
  if (range.get_epoch_count() > timing.get_epoch(kMaxPeriodDays * kDayUs) + 1) {
    throw InputError("a billing period is limited to {} days", kMaxPeriodDays);
  }
  return range;
}

ApiRoute make_statement_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const TableFormat format = parse_table_format(request);
    const StatementRequest selection{
        parse_period(request, context.deployment.timing, context.get_time_us()),
        request.get_text("customer"), request.get_flag("intervals")};
    const std::vector<Statement> statements =
        service.compute_statements(selection, request.cancellation);
    return selection.lists_intervals ? format_intervals(statements, format)
                                     : format_statements(statements, format);
  };
  return add_table_formats(
      {.method = "GET",
       .path = "/v1/billing",
       .summary = "Bytes and the 95th percentile per customer",
       .parameters = add_time_range_parameters(
           {{"month", "A UTC calendar month as YYYY-MM. Default: the current one"},
            {"customer", "Only this customer"},
            {"intervals", "List the five-minute totals instead", "boolean"}}),
       .handle = handle,
       .response_description = "One row per customer and basis, or per interval, with its coverage",
       .is_bulk = true});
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

ApiResponse handle_registration(const ApiContext& context, BillingService& service,
                                const ApiRequest& request) {
  if (context.get_local_shard() != kRegistryShard) {
    return {context.fetch_from_shard(kRegistryShard, request)};
  }
  const RegistrationMode mode{request.get_flag("replace"), request.get_flag("reinstate"),
                              request.get_flag("dry_run")};
  if (request.get_flag("withdraw") && (mode.replaces_list || mode.reinstates)) {
    throw InputError("withdraw cannot be combined with replace or reinstate");
  }
  RegistrationTable table = parse_registration_table(
      request.body,
      {request.get_text("file_name").value_or("registration"), request.get_flag("withdraw"),
       context.get_time_us(), context.deployment.get_router_names()});
  nlohmann::ordered_json result{{"prefix_count", table.registration.prefix_assignments_size()},
                                {"port_count", table.registration.port_assignments_size()}};
  const RegistrationPlan plan = service.add_registration(std::move(table.registration), mode);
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
    const auto days = split_by_day(parse_period(request, timing, context.get_time_us()), timing);
    if (days.size() > 1) throw InputError("the period must lie within one UTC day");
    const int64_t timeout_us = request.get_integer("timeout_us", 0, 60 * kSecondUs).value_or(0);
    return ApiResponse{
        days.empty() ? "" : service.read_shard_totals(days[0], timeout_us).SerializeAsString(),
        type};
  };
  return {{"GET",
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
  routes.push_back(make_register_route(context, service));
  routes.push_back(make_statement_route(context, service));
  return routes;
}

}  // namespace flowstitch::collector

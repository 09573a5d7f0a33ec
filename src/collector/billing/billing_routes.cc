#include "collector/billing/billing_routes.h"

#include <absl/time/time.h>

#include "collector/billing/billing_output.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxPeriodDays = 366;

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

ApiResponse make_response(std::string body, BillingFormat format) {
  return {std::move(body), get_content_type(format)};
}

const ApiParameter kFormatParameter{"format", "json (default), csv or table"};
const std::vector<std::string> kOutputTypes{"application/json", "text/csv", "text/plain"};

ApiRoute make_statement_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const Timing& timing = context.deployment.timing;
    const BillingFormat format = parse_billing_format(request);
    const bool lists_intervals = request.get_flag("intervals");
    const Statements statements = service.compute_statements(
        parse_period(request, timing, context.get_time_us()), request.get_text("customer"));
    return make_response(lists_intervals ? format_intervals(statements, format)
                                         : format_statements(statements, format),
                         format);
  };
  return {"GET",
          "/v1/billing",
          "Bytes and the 95th percentile per customer",
          add_time_range_parameters(
              {{"month", "A UTC calendar month as YYYY-MM. Default: the current one"},
               {"customer", "Only this customer"},
               {"intervals", "List the five-minute totals instead", "boolean"},
               kFormatParameter}),
          handle,
          "One row per customer, or per customer and interval, each with its coverage",
          kOutputTypes};
}

ApiRoute make_list_route(BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    const BillingFormat format = parse_billing_format(request);
    const Registry registry(service.read_registrations());
    return make_response(format_assignments(registry.list_assignments(), format), format);
  };
  return {"GET",
          "/v1/customers",
          "The registered prefixes",
          {kFormatParameter},
          handle,
          "Rows of customer, prefix, from and to",
          kOutputTypes};
}

ApiRoute make_register_route(const ApiContext& context, BillingService& service) {
  const auto handle = [&](const ApiRequest& request) {
    ApiResponse response;
    if (context.get_local_shard() != kRegistryShard) {
      context.call_shard(kRegistryShard, request, [&](auto bytes) { response.body += bytes; });
      return response;
    }
    const pb::Registration registration =
        parse_registration(request.body, request.get_flag("withdraw"), context.get_time_us());
    service.add_registration(registration);
    response.body = fmt::format("{{\"prefix_count\":{}}}\n", registration.assignments_size());
    return response;
  };
  return {.method = "POST",
          .path = "/v1/customers",
          .summary = "Register or withdraw prefixes",
          .parameters = {{"withdraw", "Assign the prefixes to no customer", "boolean"}},
          .handle = handle,
          .response_description = "prefix_count, once two replicas have saved all rows",
          .body_description = "A table of customer, prefix, and optionally from and to",
          .body_type = "text/csv"};
}

ApiRoutes make_shard_routes(const ApiContext& context, BillingService& service) {
  const std::string type = "application/x-protobuf";
  const auto handle_registrations = [&service, type](const ApiRequest&) {
    return ApiResponse{service.read_registrations().SerializeAsString(), type};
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
  routes.push_back(make_list_route(service));
  routes.push_back(make_register_route(context, service));
  routes.emplace_back(make_statement_route(context, service)).is_bulk = true;
  return routes;
}

}  // namespace flowstitch::collector

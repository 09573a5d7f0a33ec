#include "collector/top/top_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "collector/top/top_summary.h"
#include "common/api/json_text.h"
#include "common/base/concurrency_limiter.h"
#include "common/base/sleep.h"
#include "common/flow/address.h"

namespace flowstitch::collector {
namespace {

using TopJson = nlohmann::ordered_json;

constexpr int64_t kMaxTopLimit = 10'000;
constexpr int kMaxRunningSummaryCount = 3;
constexpr std::array<std::string_view, kTopDirectionCount> kDirectionNames = {"destinations",
                                                                              "sources"};
constexpr std::array<std::string_view, kTopMetricCount> kMetricNames = {"packets", "bits", "flows"};
constexpr std::array<const char*, kTopFieldCount> kFieldNames = {"protocol", "src_port",
                                                                 "dst_port"};

struct TopSources {
  const Deployment& deployment;
  TopSubscriber& subscriber;
  std::function<int64_t()> get_time_us;
  // Many clients must not take all cores from the uploads.
  std::shared_ptr<ConcurrencyLimiter> limiter =
      std::make_shared<ConcurrencyLimiter>(kMaxRunningSummaryCount);
};

std::string get_rate_name(size_t metric) {
  return fmt::format("{}_per_second", kMetricNames[metric]);
}

// Returns the index of the parameter's value in `choices`. Throws InputError.
std::optional<size_t> parse_choice(const ApiRequest& request, const std::string& name,
                                   std::span<const std::string_view> choices) {
  const std::optional<std::string> text = request.get_text(name);
  if (!text) return std::nullopt;
  const auto choice = std::ranges::find(choices, *text);
  if (choice == choices.end()) {
    throw InputError("parameter {} is '{}', expected one of {}", name, *text,
                     fmt::join(choices, ", "));
  }
  return choice - choices.begin();
}

// Throws InputError and nlohmann::json::exception.
void add_thresholds(const nlohmann::json& item, std::vector<TopThreshold>& thresholds) {
  TopMinRates min_rates;
  size_t key_count = 1;
  for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
    const std::string name = "min_" + get_rate_name(metric);
    if (!item.contains(name)) continue;
    if (min_rates[metric].emplace(item[name].get<double>()) < 0) {
      throw InputError("{} must not be negative", name);
    }
    ++key_count;
  }
  if (key_count == 1 || key_count != item.size()) {
    throw InputError("a threshold needs prefixes and a minimum rate, and has no other keys");
  }
  for (const auto& prefix : item.at("prefixes")) {
    thresholds.push_back({parse_address_range(prefix.get<std::string>()), min_rates});
  }
}

std::vector<TopThreshold> parse_thresholds(const std::string& body) {
  std::vector<TopThreshold> thresholds;
  try {
    for (const auto& item : nlohmann::json::parse(body)) add_thresholds(item, thresholds);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("the body is not an array of thresholds: {:.200}", error.what());
  }
  if (thresholds.empty()) throw InputError("the body has no prefix");
  return thresholds;
}

TopQuery parse_top_query(const ApiRequest& request) {
  constexpr double kMaxRate = 1e18;
  const double window_seconds = convert_to_seconds(kTopWindowUs);
  const double seconds =
      request.get_number("seconds", window_seconds, kMaxTopWindowCount * window_seconds)
          .value_or(1);
  TopQuery query{.window_count = std::llround(seconds / window_seconds)};
  for (const std::string& prefix : request.get_list("prefix")) {
    query.prefixes.push_back(parse_address_range(prefix));
  }
  for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
    query.min_rates[metric] = request.get_number("min_" + get_rate_name(metric), 0, kMaxRate);
  }
  query.order = static_cast<TopMetric>(parse_choice(request, "sort", kMetricNames).value_or(0));
  query.limit = request.get_integer("limit", 1, kMaxTopLimit).value_or(query.limit);
  if (request.method == "POST") query.thresholds = parse_thresholds(request.body);
  return query;
}

std::vector<RouterId> list_edge_routers(const Deployment& deployment, int64_t now_us) {
  const Epoch epoch = deployment.timing.get_epoch(now_us);
  std::vector<RouterId> routers;
  for (size_t index = 0; index < deployment.routers.size(); ++index) {
    const RouterConfig& router = deployment.routers[index];
    if (router.is_edge && router.is_active(epoch)) routers.push_back(static_cast<RouterId>(index));
  }
  return routers;
}

// The timeout applies if `after_us` is from a collector whose clock is ahead.
TopWindowRange wait_for_range(const TopSources& sources, TopWindow window_count, int64_t after_us,
                              const std::stop_token& cancellation) {
  constexpr std::chrono::milliseconds kPollInterval(4);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  while (true) {
    const int64_t now_us = sources.get_time_us();
    const auto range = sources.subscriber.find_ready_range(now_us, window_count);
    if (range && (range->last + 1) * kTopWindowUs > after_us) return *range;
    if (std::chrono::steady_clock::now() >= deadline) {
      return range.value_or(TopWindowRange{now_us / kTopWindowUs - 2, window_count});
    }
    if (!sleep_unless_stopped(cancellation, kPollInterval)) throw Error("the client disconnected");
  }
}

// Rounds down, so that a lower bound stays one.
int64_t round_rate(double rate) { return static_cast<int64_t>(std::min(rate, 9e18)); }

void write_rates(const TopRates& rates, TopJson& object) {
  for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
    object[get_rate_name(metric)] = round_rate(rates[metric]);
  }
}

// A request of a newer revision may have subscribed to a router that `deployment` lacks.
std::string get_top_router_name(const Deployment& deployment, RouterId router) {
  return router < deployment.routers.size() ? deployment.routers[router].name
                                            : format_node_id({Role::kRouter, router});
}

TopJson describe_routers(const Deployment& deployment, const std::vector<RouterId>& routers) {
  auto names = TopJson::array();
  for (const RouterId router : routers) names.push_back(get_top_router_name(deployment, router));
  return names;
}

TopJson describe_row(const Deployment& deployment, const TopRow& row) {
  TopJson object = {
      {"address", format_ip_address(row.address.get_bytes(), row.address.ip_version)}};
  write_rates(row.rates, object);
  object["estimated_packets_per_second"] = round_rate(row.estimated_packets_per_second);
  for (size_t field = 0; field < kTopFieldCount; ++field) {
    const std::optional<uint32_t>& value = row.main_values[field];
    object[kFieldNames[field]] = value ? TopJson(*value) : TopJson();
  }
  object["ingress_router_count"] = row.ingress_router_count;
  TopJson& ingress = object["ingress"] = TopJson::array();
  for (const auto& [router, port, packets_per_second] : row.ingress) {
    ingress.push_back({{"router", get_top_router_name(deployment, router)},
                       {"port", port.empty() ? TopJson() : TopJson(port)},
                       {"packets_per_second", round_rate(packets_per_second)}});
  }
  return object;
}

TopJson describe_list(const Deployment& deployment, const TopSummary& summary) {
  auto rows = TopJson::array();
  for (const TopRow& row : summary.rows) rows.push_back(describe_row(deployment, row));
  return {
      {"is_truncated", summary.is_truncated},
      {"is_refining", summary.has_new_pins},
      {"max_error_packets_per_second", round_rate(std::ceil(summary.max_error_packets_per_second))},
      {"addresses", std::move(rows)}};
}

ApiResponse serve_top(const TopSources& sources, const ApiRequest& request) {
  TopQuery query = parse_top_query(request);
  const std::optional<size_t> only_direction = parse_choice(request, "direction", kDirectionNames);
  const int64_t after_us = request.get_integer("after_us", 0, INT64_MAX).value_or(0);
  const auto& [deployment, subscriber, get_time_us, limiter] = sources;
  subscriber.register_request(get_time_us(), list_edge_routers(deployment, get_time_us()),
                              query.window_count);
  const TopWindowRange range =
      wait_for_range(sources, query.window_count, after_us, request.cancellation);
  if (subscriber.is_isolated(get_time_us())) {
    throw UnavailableError("this collector receives no messages from other nodes");
  }
  const std::vector<RouterTopReports> routers = subscriber.get_reports(get_time_us(), range);
  const std::lock_guard slot(*limiter);
  std::vector<RouterId> late_routers;
  for (const RouterTopReports& router : routers) {
    if (router.is_late) late_routers.push_back(router.router);
  }
  TopJson body = {{"start_us", (range.last + 1 - range.count) * kTopWindowUs},
                  {"end_us", (range.last + 1) * kTopWindowUs},
                  {"router_count", routers.size()},
                  {"late_routers", describe_routers(deployment, late_routers)}};
  for (const TopDirection direction : {kTopDestinations, kTopSources}) {
    if (only_direction.value_or(direction) != direction) continue;
    query.direction = direction;
    const TopSummary summary =
        summarize_top_reports(routers, query, subscriber.list_pinned_addresses(direction));
    subscriber.pin_addresses(get_time_us(), direction, summary.pinned_addresses);
    body["missing_routers"] = describe_routers(deployment, summary.missing_routers);
    body["dropping_routers"] = describe_routers(deployment, summary.dropping_routers);
    write_rates(summary.total, body["total"]);
    body[std::string(kDirectionNames[direction])] = describe_list(deployment, summary);
  }
  return {format_json(body)};
}

}  // namespace

ApiRoutes make_top_routes(const Deployment& deployment, TopSubscriber& subscriber,
                          std::function<int64_t()> get_time_us) {
  std::vector<ApiParameter> parameters = {
      {"direction", "destinations or sources. Default: both"},
      {"seconds", "The length of the period, 0.25 to 5 in steps of 0.25. Default: 1", "number"},
      {"sort", "packets (the default), bits or flows"},
      {"limit", "At most this many addresses per direction, up to 10000. Default: 10", "integer"},
      {"after_us", "Waits up to 1 s for a period that ends after this time", "integer"}};
  ApiRoute route{.method = "GET",
                 .path = "/v1/top",
                 .summary = "The heaviest destinations and sources of the last seconds",
                 .parameters = std::move(parameters),
                 .handle = std::bind_front(
                     serve_top, TopSources{deployment, subscriber, std::move(get_time_us)}),
                 .response_description =
                     "Lower bounds on the rates of the packets that enter the "
                     "network, and the routers that did not report. Needs no quorum"};
  ApiRoute post_route = route;
  post_route.method = "POST";
  post_route.summary = "The addresses that reach the minimum rates of their prefixes";
  post_route.body_description =
      "An array of objects with prefixes, and min_packets_per_second, min_bits_per_second or "
      "min_flows_per_second";
  post_route.is_read_only = true;
  route.parameters.push_back({"prefix", "Only the addresses in any of these prefixes", "array"});
  for (size_t metric = 0; metric < kTopMetricCount; ++metric) {
    route.parameters.push_back({"min_" + get_rate_name(metric),
                                "Only the addresses that reach this or another given minimum",
                                "number"});
  }
  return {route, post_route};
}

}  // namespace flowstitch::collector

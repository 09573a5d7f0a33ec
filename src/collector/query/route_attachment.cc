#include "collector/query/route_attachment.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "collector/bgp/route_service.h"
#include "collector/query/request/request_body.h"

namespace flowstitch::collector {
namespace {

// An epoch without a table passes no test of a route field.
void bind_route_tests(const RouteLookup& routes, Condition& condition) {
  if (auto* operands = std::get_if<Conjunction>(&condition.test)) {
    for (Condition& operand : *operands) bind_route_tests(routes, operand);
  }
  auto* test = std::get_if<ValueTest>(&condition.test);
  if (test == nullptr || !routes.needs_history(test->field)) return;
  std::vector<ValueRange> ranges;
  for (const auto& [first, last] : test->values.get_ranges()) {
    const uint64_t max_value = get_unknown_value(test->field) - 1;
    if (first <= max_value) ranges.push_back({first, std::min(last, max_value)});
  }
  if (test->matches_text) {
    for (const uint64_t value :
         routes.history->find_matching_values(test->field, test->matches_text))
      ranges.push_back({value, value});
  }
  test->values = ValueSet(std::move(ranges));
}

RouteStatement describe_spans(const std::vector<TableSpan>& spans, const EpochRange& range,
                              const Timing& timing) {
  RouteStatement statement{spans.size()};
  Epoch next_epoch = range.first;
  const auto add_gap = [&](Epoch end) {
    if (end <= next_epoch) return;
    statement.epochs_without_table += end - next_epoch;
    statement.gaps_us.emplace_back(timing.get_start_us(next_epoch), timing.get_start_us(end));
  };
  for (const TableSpan& span : spans) {
    add_gap(span.epochs.first);
    next_epoch = span.epochs.last + 1;
  }
  add_gap(range.last + 1);
  return statement;
}

}  // namespace

std::string RouteStatement::format_json_object() const {
  nlohmann::ordered_json gaps = nlohmann::ordered_json::array();
  for (const auto& [start_us, end_us] : gaps_us)
    gaps.push_back({{"start_us", start_us}, {"end_us", end_us}});
  return nlohmann::ordered_json{
      {"table_count", table_count}, {"epochs_without_table", epochs_without_table}, {"gaps", gaps}}
      .dump();
}

bool scans_routes(const Query& query) {
  const auto needs_history = std::bind_front(&RouteLookup::needs_history, &query.source.routes);
  const Grouping& grouping = query.grouping;
  return std::ranges::any_of(list_tested_fields(query.source.filter), needs_history) ||
         std::ranges::any_of(grouping.keys, needs_history, &KeyField::field) ||
         (grouping.distinct && needs_history(grouping.distinct->field));
}

std::optional<RouteStatement> attach_routes(const ApiContext& context, ApiRequest& request,
                                            Query& query) {
  RowSource& source = query.source;
  const bool prints_routes =
      query.format != ResultFormat::kBinary &&
      std::ranges::any_of(query.fields,
                          std::bind_front(&RouteLookup::needs_history, &source.routes));
  if (!prints_routes && !scans_routes(query)) return std::nullopt;
  const std::optional<std::string> revision = request.get_text(kRouteRevisionParameter);
  std::shared_ptr<const RouteCatalog> catalog;
  if (context.routes != nullptr) {
    catalog = revision ? context.routes->read_catalog(*revision) : context.routes->read_catalog();
  }
  if (!catalog || catalog->get_tables().empty()) {
    throw InputError(
        "AS numbers need a table, and the cluster has none: run `flowstitch routes import`. For "
        "src_as and dst_as, you can also pass --as-table FILE, or {} in the API",
        kAsTableSizeParameter);
  }
  if (!revision && scans_routes(query)) {
    request.parameters.emplace(kRouteRevisionParameter, catalog->get_revision());
  }
  context.routes->load_tables(*catalog, source.range, source.routes);
  bind_route_tests(source.routes, source.filter);
  const Timing& timing = context.deployment.timing;
  return describe_spans(catalog->list_spans(source.range, timing), source.range, timing);
}

}  // namespace flowstitch::collector

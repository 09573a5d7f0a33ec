#include "collector/query/request/query_parser.h"

#include <algorithm>

#include "collector/query/request/field_parser.h"
#include "collector/query/request/filter_parser.h"
#include "collector/query/request/request_body.h"
#include "collector/query/request/sample_parser.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kDefaultDurationUs = 300 * kSecondUs;

void refuse_parameters(const ApiRequest& request, std::string_view present_name,
                       std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (request.parameters.contains(name)) {
      throw InputError("{} and {} exclude each other", present_name, name);
    }
  }
}

RowSource parse_row_source(const ApiRequest& request, RowKind kind, const Deployment& deployment,
                           int64_t now_us) {
  const Timing& timing = deployment.timing;
  RowSource source{kind, parse_epoch_range(request, timing, now_us, kDefaultDurationUs),
                   parse_row_filter(request, deployment)};
  if (request.get_flag("sampled")) {
    if (kind != RowKind::kFlows) throw InputError("sampled does not apply to records");
    refuse_parameters(request, "sampled", {"distinct", "ingress", "misdated"});
    source.kind = RowKind::kSamples;
    source.router_count = deployment.routers.size();
  }
  if (source.range.get_epoch_count() == 0) {
    throw InputError("the period contains no ended epoch; the last one ended at {}",
                     format_time(timing.get_start_us(timing.get_epoch(now_us))));
  }
  if (const std::string_view bytes = split_request_body(request).as_table; !bytes.empty()) {
    source.routes.as_table =
        std::make_shared<const AsTable>(AsTable::parse_table(bytes, "AS table"));
  }
  return source;
}

ResultFormat parse_format(const ApiRequest& request) {
  const std::map<std::string, ResultFormat> formats = {{"jsonl", ResultFormat::kJsonLines},
                                                       {"json", ResultFormat::kJson},
                                                       {"csv", ResultFormat::kCsv},
                                                       {"table", ResultFormat::kTable},
                                                       {"binary", ResultFormat::kBinary}};
  const std::string name = request.get_text("format").value_or("jsonl");
  if (!formats.contains(name)) {
    throw InputError("format '{:.60}' is not table, csv, jsonl, json or binary", name);
  }
  return formats.at(name);
}

KeyField parse_interval(const std::string& text, const Timing& timing) {
  const int64_t interval_us = try_parse_duration_us(text).value_or(0);
  if (interval_us == 0 || interval_us % timing.epoch_us != 0) {
    throw InputError(
        "interval '{:.60}' is not a duration such as 5m that is a multiple of the epoch of {} s",
        text, convert_to_seconds(timing.epoch_us));
  }
  return {.field = Field::kEpoch,
          .epoch_step = static_cast<uint64_t>(interval_us / timing.epoch_us)};
}

Grouping parse_grouping(const ApiRequest& request, const Timing& timing) {
  Grouping grouping{parse_key_fields(request, "group_by")};
  if (request.get_flag("total")) refuse_parameters(request, "total", {"group_by"});
  if (const std::optional<std::string> interval = request.get_text("interval")) {
    if (std::ranges::count(grouping.keys, Field::kEpoch, &KeyField::field) > 0) {
      throw InputError("interval and group_by epoch exclude each other");
    }
    grouping.keys.insert(grouping.keys.begin(), parse_interval(*interval, timing));
  }
  const std::vector<KeyField> distinct = parse_key_fields(request, "distinct");
  if (distinct.size() > 1) throw InputError("distinct takes one field, not {}", distinct.size());
  if (!distinct.empty()) grouping.distinct = distinct[0];
  if (grouping.distinct && std::ranges::count(grouping.keys, *grouping.distinct) > 0) {
    throw InputError("distinct {} has one value in each group", get_field_name(distinct[0].field));
  }
  grouping.min_distinct_count = request.get_integer("min_distinct", 1, UINT32_MAX).value_or(0);
  if (grouping.min_distinct_count > 0 && !grouping.distinct) {
    throw InputError("min_distinct requires distinct");
  }
  return grouping;
}

ResultKind parse_result_kind(const ApiRequest& request, const Query& query) {
  if (request.get_flag("ingress")) {
    if (query.source.kind != RowKind::kFlows) throw InputError("ingress does not apply to records");
    refuse_parameters(request, "ingress",
                      {"group_by", "distinct", "total", "interval", "top", "order_by", "order",
                       "limit", "offset", "count", "fields"});
    return ResultKind::kIngressShares;
  }
  if (request.get_text("interval")) {
    refuse_parameters(request, "interval", {"offset", "count"});
    return ResultKind::kTimeSeries;
  }
  return request.get_flag("total") || query.source.kind == RowKind::kSamples ||
                 !query.grouping.keys.empty() || query.grouping.distinct
             ? ResultKind::kGroups
             : ResultKind::kRows;
}

std::vector<Field> list_counter_fields(const Query& query) {
  if (query.grouping.has_estimates) return {Field::kPackets, Field::kBytes};
  std::vector fields = {Field::kFlows, Field::kPackets, Field::kBytes};
  if (query.grouping.distinct) fields.insert(fields.begin(), Field::kDistinct);
  return fields;
}

std::vector<Field> list_order_fields(const Query& query) {
  if (!query.has_groups()) {
    return {Field::kPackets, Field::kBytes, Field::kFirstUs, Field::kLastUs, Field::kEpoch};
  }
  std::vector<Field> fields = list_counter_fields(query);
  if (std::ranges::count(query.grouping.keys, Field::kEpoch, &KeyField::field) > 0) {
    fields.push_back(Field::kEpoch);
  }
  return fields;
}

std::optional<RowOrder> parse_order(const ApiRequest& request, const Query& query) {
  const std::vector<std::string> names = get_list_items(request, "order_by");
  const std::optional<std::string> direction = request.get_text("order");
  if (names.size() > 1) throw InputError("order_by takes one field, not {}", names.size());
  if (direction && direction != "asc" && direction != "desc") {
    throw InputError("order '{:.60}' is not asc or desc", *direction);
  }
  const bool needs_order = direction || request.get_text("top") || request.get_text("offset") ||
                           query.has_row_count || query.kind == ResultKind::kTimeSeries ||
                           (query.has_groups() && request.get_text("limit"));
  if (names.empty() && !needs_order) return std::nullopt;
  Field field = query.grouping.distinct ? Field::kDistinct : Field::kBytes;
  if (!names.empty()) {
    const char* time_name = query.has_groups() ? "epoch" : "first_us";
    field = parse_field("order_by", names[0] == "time" ? time_name : names[0],
                        list_order_fields(query));
  }
  return RowOrder{field,
                  direction ? direction == "asc" : is_time_field(field) || field == Field::kEpoch};
}

void parse_page(const ApiRequest& request, Query& query) {
  const int64_t max_limit = query.order ? kMaxOrderedRowCount : kNoLimit;
  query.limit = std::min(request.get_integer("limit", 1, max_limit).value_or(kNoLimit),
                         request.get_integer("top", 1, max_limit).value_or(kNoLimit));
  query.offset = request.get_integer("offset", 0, kMaxOrderedRowCount - 1).value_or(0);
  if (query.limit != kNoLimit && query.order && query.offset + query.limit > kMaxOrderedRowCount) {
    throw InputError("offset plus limit exceeds {}; a result without an order has no such limit",
                     kMaxOrderedRowCount);
  }
}

std::vector<Field> list_result_fields(const Query& query) {
  if (!query.has_groups()) {
    return list_fields(query.source.kind == RowKind::kFlows ? kFlowField : kRecordField);
  }
  std::vector<Field> fields;
  for (const KeyField& key : query.grouping.keys) fields.push_back(key.field);
  if (query.kind == ResultKind::kTimeSeries) {
    fields.insert(fields.erase(fields.begin()), {Field::kStartUs, Field::kDurationUs});
  }
  std::ranges::copy(list_counter_fields(query), std::back_inserter(fields));
  if (query.grouping.has_estimates) {
    fields.insert(fields.end(), {Field::kBytesLow, Field::kBytesHigh, Field::kPacketsLow,
                                 Field::kPacketsHigh, Field::kSamples});
  }
  return fields;
}

std::vector<Field> list_default_fields(const Query& query, bool shows_routes) {
  std::vector<Field> all_fields = list_result_fields(query);
  if (query.has_groups()) return all_fields;
  std::erase_if(all_fields, [&](Field field) {
    return !shows_routes && query.source.routes.needs_history(field);
  });
  if (query.format != ResultFormat::kTable) return all_fields;
  std::vector fields = {Field::kFirstUs, Field::kSrcAddr,  Field::kSrcPort,  Field::kDstAddr,
                        Field::kDstPort, Field::kProtocol, Field::kTcpFlags, Field::kPackets,
                        Field::kBytes,   Field::kPrevious, Field::kRouter,   Field::kNext};
  if (query.source.kind == RowKind::kRecords) {
    fields.insert(fields.end(), {Field::kVersion, Field::kStatus});
  }
  std::ranges::copy_if(all_fields, std::back_inserter(fields), is_route_field);
  fields.push_back(Field::kIngressRouters);
  return fields;
}

}  // namespace

std::vector<ApiParameter> get_query_parameters() {
  std::vector<ApiParameter> parameters = get_filter_parameters();
  std::ranges::copy(get_sample_parameters(), std::back_inserter(parameters));
  parameters.insert(
      parameters.end(),
      {
          {"group_by", "Fields to group by, such as src_addr,dst_port or src_addr/24/48", "array"},
          {"distinct", "Count the distinct values of this field in each group, such as dst_addr"},
          {"min_distinct", "Omit the groups with fewer distinct values", "integer"},
          {"total", "Return one row with the totals of all matching rows", "boolean"},
          {"interval", "Return a time series with intervals of this length, such as 5m"},
          {"ingress", "Return the measured shares of the flows by ingress router and port",
           "boolean"},
          {"top", "Return only the first rows or groups of the order, this many", "integer"},
          {"order_by", "Sort by bytes, packets, flows, distinct, time, first_us, last_us or epoch"},
          {"order", "asc or desc. Default: asc for times, desc for counters"},
          {"limit", "Stop after this many rows", "integer"},
          {"offset", "Skip this many rows of the order", "integer"},
          {"count", "Also count all matching rows or groups, whatever the limit", "boolean"},
          {"misdated", "Search the records that a wrong clock dated in this period instead",
           "boolean"},
          {"fields", "Fields of the result, in order", "array"},
          {"bgp", "Add the AS numbers, prefixes, AS paths and communities to the default fields",
           "boolean"},
          {"format", "table, csv, jsonl, json or binary"},
      });
  return parameters;
}

Query parse_query(const ApiRequest& request, RowKind kind, const Deployment& deployment,
                  int64_t now_us) {
  Query query{.source = parse_row_source(request, kind, deployment, now_us),
              .grouping = parse_grouping(request, deployment.timing),
              .has_row_count = request.get_flag("count"),
              .format = parse_format(request),
              .has_summary = request.get_flag("summary")};
  resolve_sample_fields(query);
  query.kind = parse_result_kind(request, query);
  if (query.kind != ResultKind::kRows && query.format == ResultFormat::kBinary) {
    throw InputError("format binary holds only rows that are not grouped");
  }
  query.source.needs_snapshots = query.kind == ResultKind::kIngressShares;
  if (query.kind == ResultKind::kIngressShares) return query;
  query.order = parse_order(request, query);
  parse_page(request, query);
  query.fields = parse_fields(request, "fields", list_result_fields(query));
  if (query.fields.empty()) query.fields = list_default_fields(query, request.get_flag("bgp"));
  return query;
}

}  // namespace flowstitch::collector

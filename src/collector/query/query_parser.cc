#include "collector/query/query_parser.h"

#include <fmt/format.h>

#include <algorithm>

#include "collector/query/filter_parser.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kDefaultDurationUs = 300 * kSecondUs;

std::vector<Field> list_fields_through(Field last) {
  std::vector<Field> fields;
  for (int index = 0; index <= static_cast<int>(last); ++index) {
    fields.push_back(static_cast<Field>(index));
  }
  return fields;
}

std::vector<Field> parse_fields(const ApiRequest& request, const std::string& name,
                                const std::vector<Field>& allowed_fields) {
  std::vector<Field> fields;
  for (const std::string& item : get_list_items(request, name)) {
    const std::string field_name = item == "recording_router" ? "router" : item;
    const auto position = std::ranges::find(allowed_fields, field_name, get_field_name);
    if (position == allowed_fields.end()) {
      std::vector<std::string_view> names;
      std::ranges::transform(allowed_fields, std::back_inserter(names), get_field_name);
      throw InputError("{} '{:.60}' is not one of {}", name, item,
                       fmt::to_string(fmt::join(names, ", ")));
    }
    if (std::ranges::count(fields, *position) > 0) throw InputError("{} repeats {}", name, item);
    fields.push_back(*position);
  }
  return fields;
}

std::optional<Field> parse_field(const ApiRequest& request, const std::string& name,
                                 const std::vector<Field>& allowed_fields) {
  const std::vector<Field> fields = parse_fields(request, name, allowed_fields);
  if (fields.size() > 1) throw InputError("{} takes one field, not {}", name, fields.size());
  return fields.empty() ? std::nullopt : std::optional(fields.front());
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

void parse_aggregation(const ApiRequest& request, Query& query) {
  std::vector<Field> key_fields = list_fields_through(Field::kVersion);
  query.group_by = parse_fields(request, "group_by", key_fields);
  for (const Field field : query.group_by) std::erase(key_fields, field);
  query.distinct = parse_field(request, "distinct", key_fields);
  query.is_aggregate = request.get_flag("total") || !query.group_by.empty() || query.distinct;
  if (request.get_flag("total") && !query.group_by.empty()) {
    throw InputError("total and group_by exclude each other");
  }
  if (query.is_aggregate && query.format == ResultFormat::kBinary) {
    throw InputError("format binary cannot hold the result of group_by, distinct or total");
  }
}

std::vector<Field> list_counter_fields(const Query& query) {
  if (query.distinct) return {Field::kDistinct, Field::kFlows, Field::kPackets, Field::kBytes};
  if (query.is_aggregate) return {Field::kFlows, Field::kPackets, Field::kBytes};
  return {Field::kPackets, Field::kBytes};
}

void parse_order(const ApiRequest& request, Query& query) {
  const std::optional<int64_t> top_count = request.get_integer("top", 1, kMaxOrderedRowCount);
  query.order_by = parse_field(request, "order_by", list_counter_fields(query));
  if (!query.order_by && (top_count || (query.is_aggregate && request.get_text("limit")))) {
    query.order_by = query.distinct ? Field::kDistinct : Field::kBytes;
  }
  const int64_t max_limit = query.order_by ? kMaxOrderedRowCount : kNoLimit;
  query.limit = std::min(request.get_integer("limit", 1, max_limit).value_or(kNoLimit),
                         top_count.value_or(kNoLimit));
}

std::vector<Field> list_result_fields(const Query& query) {
  if (!query.is_aggregate) {
    return list_fields_through(query.kind == RowKind::kFlows ? Field::kIngressRouters
                                                             : Field::kMergedBytes);
  }
  std::vector<Field> fields = query.group_by;
  std::ranges::copy(list_counter_fields(query), std::back_inserter(fields));
  return fields;
}

std::vector<Field> list_default_fields(const Query& query) {
  if (query.is_aggregate || query.format != ResultFormat::kTable) return list_result_fields(query);
  std::vector fields = {Field::kFirstUs, Field::kSrcAddr,  Field::kSrcPort,  Field::kDstAddr,
                        Field::kDstPort, Field::kProtocol, Field::kTcpFlags, Field::kPackets,
                        Field::kBytes,   Field::kPrevious, Field::kRouter,   Field::kNext};
  if (query.kind == RowKind::kRecords)
    fields.insert(fields.end(), {Field::kVersion, Field::kStatus});
  fields.push_back(Field::kIngressRouters);
  return fields;
}

}  // namespace

std::vector<ApiParameter> get_query_parameters() {
  std::vector<ApiParameter> parameters = get_filter_parameters();
  parameters.insert(
      parameters.end(),
      {
          {"group_by", "Fields to group by, such as src_addr,dst_port", "array"},
          {"distinct", "Count the distinct values of this field in each group, such as dst_addr"},
          {"total", "Return one row with the totals of all matching rows", "boolean"},
          {"top", "Return only this many rows or groups, those with the greatest order_by",
           "integer"},
          {"order_by", "Sort by descending bytes, packets, flows or distinct"},
          {"limit", "Stop after this many rows", "integer"},
          {"fields", "Fields of the result, in order", "array"},
          {"format", "table, csv, jsonl, json or binary"},
      });
  return parameters;
}

Query parse_query(const ApiRequest& request, RowKind kind, const Deployment& deployment,
                  int64_t now_us) {
  Query query{.kind = kind,
              .range = parse_epoch_range(request, deployment.timing, now_us, kDefaultDurationUs),
              .filter = parse_row_filter(request, deployment),
              .format = parse_format(request),
              .has_summary = request.get_flag("summary")};
  parse_aggregation(request, query);
  parse_order(request, query);
  query.fields = parse_fields(request, "fields", list_result_fields(query));
  if (query.fields.empty()) query.fields = list_default_fields(query);
  return query;
}

}  // namespace flowstitch::collector

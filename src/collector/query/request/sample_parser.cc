#include "collector/query/request/sample_parser.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/edge_sample/edge_sample.h"

namespace flowstitch::collector {
namespace {

constexpr std::array kIngressFields = {Field::kIngressRouter, Field::kIngressPort};
constexpr std::array kEgressFields = {Field::kEgressRouter, Field::kEgressPort};
constexpr std::array kEndFields = {Field::kIngressRouter, Field::kIngressPort, Field::kEgressRouter,
                                   Field::kEgressPort};

// "-" stands for null, as in a result table.
ValueRange parse_end_value(Field field, std::string_view name, const Deployment& deployment) {
  uint64_t value = 0;
  if (is_router_field(field)) {
    value = name == "-" ? kNoRouter : deployment.get_router_id(name);
  } else if (name != "-") {
    value = hash_port_name(name);
  }
  return {value, value};
}

// The mean length of a flow's packets corresponds to the length of a sampled packet.
void use_packet_length(Condition& condition) {
  if (auto* operands = std::get_if<Conjunction>(&condition.test))
    std::ranges::for_each(*operands, use_packet_length);
  auto* test = std::get_if<ValueTest>(&condition.test);
  if (test != nullptr && test->field == Field::kBytesPerPacket) test->field = Field::kPacketLength;
}

}  // namespace

std::vector<ApiParameter> get_sample_parameters() {
  return {
      {"sampled", "Estimate packets and bytes from the edge sample, with 99% intervals", "boolean"},
      {"ingress_router", "With sampled: name of a router at which the packets entered", "array"},
      {"ingress_port", "With sampled: name of a port at which the packets entered", "array"},
      {"egress_router", "With sampled: name of a router at which the packets left", "array"},
      {"egress_port", "With sampled: name of a port at which the packets left", "array"},
  };
}

Condition parse_end_parameters(const ApiRequest& request, const Deployment& deployment) {
  Conjunction conditions;
  for (const Field field : kEndFields) {
    std::vector<ValueRange> ranges;
    for (const std::string& name : request.get_list(std::string(get_field_name(field))))
      ranges.push_back(parse_end_value(field, name, deployment));
    if (!ranges.empty()) conditions.push_back(make_value_condition(field, std::move(ranges)));
  }
  return make_conjunction(std::move(conditions));
}

std::optional<Condition> try_parse_end_test(FilterTokens& tokens, const Deployment& deployment) {
  for (const Field field : kEndFields) {
    std::string keyword(get_field_name(field));
    std::ranges::replace(keyword, '_', '-');
    if (!tokens.accept_keyword({keyword, get_field_name(field)})) continue;
    std::vector<ValueRange> ranges;
    tokens.parse_items([&] {
      ranges.push_back(tokens.take_value("a name", [&](std::string_view name) {
        return std::optional(parse_end_value(field, name, deployment));
      }));
    });
    return make_value_condition(field, std::move(ranges));
  }
  return std::nullopt;
}

void resolve_sample_fields(Query& query) {
  RowSource& source = query.source;
  std::vector<Field> fields = list_tested_fields(source.filter);
  for (const KeyField& key : query.grouping.keys) fields.push_back(key.field);
  if (query.grouping.distinct) fields.push_back(query.grouping.distinct->field);
  if (source.kind != RowKind::kSamples) {
    if (const auto end = std::ranges::find_first_of(fields, kEndFields); end != fields.end())
      throw InputError("{} requires sampled, because flows have no such field",
                       get_field_name(*end));
    return;
  }
  for (const Field field : fields) {
    if ((get_definition(field).uses & kSampleKeyField) != 0 || field == Field::kBytesPerPacket)
      continue;
    throw InputError(
        "sampled excludes {}, which describes a flow record. A sampled packet has ingress_router, "
        "egress_router and bpp",
        get_field_name(field));
  }
  use_packet_length(source.filter);
  const auto uses_any = [&](const auto& end_fields) {
    return std::ranges::find_first_of(fields, end_fields) != fields.end();
  };
  // Only an entering packet can have no egress router.
  const auto routers = list_required_numbers(source.filter, Field::kEgressRouter);
  if (uses_any(kEgressFields)) {
    const bool needs_ingress =
        uses_any(kIngressFields) || (routers && std::ranges::count(*routers, kNoRouter) > 0);
    source.sample_ends = needs_ingress ? SampleEnds::kBoth : SampleEnds::kEgress;
  }
  query.grouping.has_estimates = true;
}

}  // namespace flowstitch::collector

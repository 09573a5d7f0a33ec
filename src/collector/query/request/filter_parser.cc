#include "collector/query/request/filter_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "collector/query/request/filter_expression.h"
#include "collector/query/request/request_body.h"
#include "collector/query/request/sample_parser.h"
#include "common/address_list/address_list.h"
#include "common/address_list/address_notation.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// A number, or an inclusive range such as 6660-6669.
ValueRange parse_value_range(const std::string& name, const std::string& item, uint64_t max) {
  const std::vector<std::string> bounds = absl::StrSplit(item, absl::MaxSplits('-', 1));
  ValueRange range;
  if (!absl::SimpleAtoi(bounds.front(), &range.first) ||
      !absl::SimpleAtoi(bounds.back(), &range.last) || range.first > range.last ||
      range.last > max) {
    throw InputError("{} '{:.60}' is not a number or an ascending range from 0 to {}", name, item,
                     max);
  }
  return range;
}

std::vector<AddressRange> parse_request_list(const ApiRequest& request, std::string_view list) {
  std::vector<AddressRange> ranges;
  for (const AddressRange& range :
       parse_address_list({list, "prefix list", request.get_text("prefix_column").value_or("")})) {
    ranges.push_back(range);
    if (const auto ipv4_range = find_mapped_ipv4_range(range)) ranges.push_back(*ipv4_range);
  }
  return ranges;
}

Condition make_address_condition(std::string_view name, std::vector<AddressRange> ranges) {
  if (ranges.empty()) return make_disjunction({});
  return {AddressTest{PrefixSet(std::move(ranges)), name != "dst_addr", name != "src_addr"}};
}

void add_address_conditions(const ApiRequest& request, Conjunction& conditions) {
  const std::array<std::string, 3> names = {"src_addr", "dst_addr", "address"};
  const std::string list_target = request.get_text("prefix_list").value_or("address");
  if (std::ranges::count(names, list_target) == 0) {
    throw InputError("prefix_list '{:.60}' is not address, src_addr or dst_addr", list_target);
  }
  for (const std::string& name : names) {
    std::vector<AddressRange> ranges;
    for (const std::string& item : get_list_items(request, name)) {
      add_searched_range(parse_range_notation(item), item, ranges);
    }
    if (!ranges.empty()) conditions.push_back(make_address_condition(name, std::move(ranges)));
  }
  if (const std::optional<std::string_view> list = split_request_body(request).address_list) {
    conditions.push_back(make_address_condition(list_target, parse_request_list(request, *list)));
  } else if (request.get_text("prefix_list") || request.get_text("prefix_column")) {
    throw InputError(
        "prefix_list and prefix_column need a prefix list; pass --prefix-file, or send the list as "
        "the body of a POST request");
  }
}

void add_port_condition(const ApiRequest& request, const std::string& name,
                        std::initializer_list<Field> fields, Conjunction& conditions) {
  std::vector<ValueRange> ranges;
  for (const std::string& item : get_list_items(request, name)) {
    ranges.push_back(parse_value_range(name, item, UINT16_MAX));
  }
  if (ranges.empty()) return;
  std::vector<Condition> alternatives;
  for (const Field field : fields) alternatives.push_back(make_value_condition(field, ranges));
  conditions.push_back(make_disjunction(std::move(alternatives)));
}

void add_protocol_condition(const ApiRequest& request, Conjunction& conditions) {
  std::vector<ValueRange> ranges;
  for (const std::string& item : get_list_items(request, "protocol")) {
    const std::optional<uint64_t> number = find_protocol_number(item);
    ranges.push_back(number ? ValueRange{*number, *number}
                            : parse_value_range("protocol", item, UINT8_MAX));
  }
  if (!ranges.empty()) conditions.push_back(make_value_condition(Field::kProtocol, ranges));
}

void add_flag_condition(const ApiRequest& request, Conjunction& conditions) {
  constexpr std::array kFlagNames = {"fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr"};
  uint64_t required_flags = 0;
  uint64_t forbidden_flags = 0;
  for (const std::string& item : get_list_items(request, "tcp_flags")) {
    const bool is_forbidden = item.starts_with('!');
    const auto* position =
        std::find(kFlagNames.begin(), kFlagNames.end(), item.substr(is_forbidden));
    if (position == kFlagNames.end()) {
      throw InputError("tcp_flags '{:.60}' is not fin, syn, rst, psh, ack, urg, ece or cwr", item);
    }
    (is_forbidden ? forbidden_flags : required_flags) |= 1 << (position - kFlagNames.begin());
  }
  if ((required_flags & forbidden_flags) != 0) {
    throw InputError("tcp_flags both requires and excludes a flag");
  }
  if ((required_flags | forbidden_flags) != 0) {
    conditions.push_back(make_tcp_flag_condition(required_flags, forbidden_flags));
  }
}

}  // namespace

std::vector<ApiParameter> get_filter_parameters() {
  return {
      {"filter", "An expression in nfdump's syntax, such as 'proto tcp and not dst port 443'"},
      {"address", "Addresses or prefixes, as the source or the destination", "array"},
      {"src_addr", "Source addresses or prefixes", "array"},
      {"dst_addr", "Destination addresses or prefixes", "array"},
      {"prefix_list",
       "Which address must be in the prefix list: address (either; default), src_addr, dst_addr"},
      {"prefix_column", "The name or number of the only column to read from a prefix list"},
      {"port", "Ports or ranges such as 6660-6669, as the source or the destination", "array"},
      {"src_port", "Source ports or ranges", "array"},
      {"dst_port", "Destination ports or ranges", "array"},
      {"protocol", "Protocol numbers, or names such as tcp, udp, icmp and icmpv6", "array"},
      {"tcp_flags", "Flags that a TCP flow has or, after !, lacks, such as syn,!ack", "array"},
      {"recording_router", "Name of a router that recorded the row", "array"},
      {"discarded", "Only rows that a router recorded as it discarded their packets", "boolean"},
  };
}

Condition parse_row_filter(const ApiRequest& request, const Deployment& deployment) {
  Conjunction conditions;
  std::vector<Condition> routers;
  for (const std::string& name : request.get_list("recording_router")) {
    routers.push_back(make_equality_condition(Field::kRouter, deployment.get_router_id(name)));
  }
  if (!routers.empty()) conditions.push_back(make_disjunction(std::move(routers)));
  if (Condition ends = parse_end_parameters(request, deployment); !is_unconditional(ends))
    conditions.push_back(std::move(ends));
  add_address_conditions(request, conditions);
  add_port_condition(request, "dst_port", {Field::kDstPort}, conditions);
  add_port_condition(request, "src_port", {Field::kSrcPort}, conditions);
  add_port_condition(request, "port", {Field::kSrcPort, Field::kDstPort}, conditions);
  add_protocol_condition(request, conditions);
  add_flag_condition(request, conditions);
  if (request.get_flag("discarded")) {
    conditions.push_back(make_equality_condition(Field::kNext, kDiscardHop));
  }
  if (const std::optional<std::string> expression = request.get_text("filter")) {
    conditions.push_back(parse_filter_expression(*expression, deployment));
  }
  return make_conjunction(std::move(conditions));
}

std::vector<std::string> get_list_items(const ApiRequest& request, const std::string& name) {
  std::vector<std::string> items;
  for (const std::string& value : request.get_list(name)) {
    for (const absl::string_view item : absl::StrSplit(value, ',')) {
      items.push_back(absl::AsciiStrToLower(absl::StripAsciiWhitespace(item)));
    }
  }
  return items;
}

}  // namespace flowstitch::collector

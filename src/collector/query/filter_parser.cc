#include "collector/query/filter_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPortCount = 1 << 16;
constexpr size_t kByteValueCount = 1 << 8;

using NamedValues = std::map<std::string_view, uint32_t>;

// Each item is a name, a number or an inclusive range such as 6660-6669.
std::vector<bool> parse_value_set(const std::string& name, const std::vector<std::string>& items,
                                  size_t value_count, const NamedValues& named_values) {
  std::vector<bool> is_accepted(value_count);
  for (const std::string& item : items) {
    if (named_values.contains(item)) {
      is_accepted[named_values.at(item)] = true;
      continue;
    }
    const std::vector<std::string> bounds = absl::StrSplit(item, absl::MaxSplits('-', 1));
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= value_count) {
      throw InputError("{} '{:.60}' is not a number or an ascending range from 0 to {}", name, item,
                       value_count - 1);
    }
    std::fill(is_accepted.begin() + first, is_accepted.begin() + last + 1, true);
  }
  return is_accepted;
}

std::vector<bool> parse_tcp_flags(const std::vector<std::string>& items) {
  constexpr std::array kFlagNames = {"fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr"};
  size_t required_flags = 0;
  size_t forbidden_flags = 0;
  for (const std::string& item : items) {
    const bool is_forbidden = item.starts_with('!');
    const auto* position =
        std::find(kFlagNames.begin(), kFlagNames.end(), item.substr(is_forbidden));
    if (position == kFlagNames.end()) {
      throw InputError("tcp_flags '{:.60}' is not fin, syn, rst, psh, ack, urg, ece or cwr", item);
    }
    (is_forbidden ? forbidden_flags : required_flags) |= 1 << (position - kFlagNames.begin());
  }
  std::vector<bool> is_accepted(kByteValueCount);
  for (size_t flags = 0; flags < is_accepted.size(); ++flags) {
    is_accepted[flags] =
        (flags & required_flags) == required_flags && (flags & forbidden_flags) == 0;
  }
  return is_accepted;
}

std::vector<ValueCondition> parse_value_conditions(const ApiRequest& request) {
  const NamedValues protocols = {{"icmp", 1}, {"tcp", 6}, {"udp", 17},    {"gre", 47},
                                 {"esp", 50}, {"ah", 51}, {"icmpv6", 58}, {"sctp", 132}};
  std::vector<ValueCondition> conditions;
  const auto add_condition = [&](const std::string& name, std::vector<BatchColumn> columns,
                                 size_t value_count, const NamedValues& named_values = {}) {
    const std::vector<std::string> items = get_list_items(request, name);
    if (items.empty()) return;
    conditions.push_back(
        {std::move(columns), parse_value_set(name, items, value_count, named_values)});
  };
  add_condition("dst_port", {BatchColumn::kDestinationPort}, kPortCount);
  add_condition("src_port", {BatchColumn::kSourcePort}, kPortCount);
  add_condition("port", {BatchColumn::kSourcePort, BatchColumn::kDestinationPort}, kPortCount);
  add_condition("protocol", {BatchColumn::kProtocol}, kByteValueCount, protocols);
  if (const auto items = get_list_items(request, "tcp_flags"); !items.empty()) {
    conditions.push_back({{BatchColumn::kTcpFlags}, parse_tcp_flags(items)});
    // Otherwise !ack would match every flow of another protocol.
    conditions.push_back({{BatchColumn::kProtocol},
                          parse_value_set("protocol", {"tcp"}, kByteValueCount, protocols)});
  }
  return conditions;
}

std::vector<AddressCondition> parse_address_conditions(const ApiRequest& request) {
  const std::array<std::string, 3> names = {"src_addr", "dst_addr", "address"};
  const std::string list_target = request.get_text("prefix_list").value_or("address");
  if (std::ranges::count(names, list_target) == 0) {
    throw InputError("prefix_list '{:.60}' is not address, src_addr or dst_addr", list_target);
  }
  std::vector<AddressCondition> conditions;
  for (const std::string& name : names) {
    std::vector<AddressRange> ranges;
    if (request.method == "POST" && name == list_target) ranges = parse_prefix_list(request.body);
    for (const std::string& item : get_list_items(request, name)) {
      ranges.push_back(parse_address_range(item));
    }
    if (ranges.empty()) continue;
    conditions.push_back({PrefixSet(std::move(ranges)), name != "dst_addr", name != "src_addr"});
  }
  return conditions;
}

}  // namespace

std::vector<ApiParameter> get_filter_parameters() {
  return {
      {"address", "Addresses or prefixes, as the source or the destination", "array"},
      {"src_addr", "Source addresses or prefixes", "array"},
      {"dst_addr", "Destination addresses or prefixes", "array"},
      {"prefix_list",
       "The filter that a prefix list adds to: address (default), src_addr, dst_addr"},
      {"port", "Ports or ranges such as 6660-6669, as the source or the destination", "array"},
      {"src_port", "Source ports or ranges", "array"},
      {"dst_port", "Destination ports or ranges", "array"},
      {"protocol", "Protocol numbers, or tcp, udp, icmp, icmpv6, gre, esp, ah, sctp", "array"},
      {"tcp_flags", "Flags that a TCP flow has or, after !, lacks, such as syn,!ack", "array"},
      {"recording_router", "Name of a router that recorded the row", "array"},
  };
}

RowFilter parse_row_filter(const ApiRequest& request, const Deployment& deployment) {
  RowFilter filter{parse_address_conditions(request), parse_value_conditions(request)};
  for (const std::string& name : request.get_list("recording_router")) {
    filter.routers.push_back(deployment.get_router_id(name));
  }
  return filter;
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

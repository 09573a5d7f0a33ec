#include "collector/query/request/field_parser.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "collector/query/request/filter_parser.h"
#include "common/address_list/address_notation.h"
#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kDefaultIpv6GroupLength = 64;

KeyField parse_key_field(const std::string& parameter, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '/');
  const Field field = parse_field(parameter, parts[0], list_fields(kGroupKeyField));
  if (parts.size() == 1) return {field};
  const std::optional<uint32_t> ipv4_length = try_parse_prefix_length(parts[1], 4);
  const std::optional<uint32_t> ipv6_length =
      parts.size() > 2 ? try_parse_prefix_length(parts[2], 6) : kDefaultIpv6GroupLength;
  if (!is_address_field(field) || parts.size() > 3 || !ipv4_length || !ipv6_length) {
    throw InputError(
        "{} '{:.60}' is not an address field with an IPv4 and an optional IPv6 prefix length, such "
        "as src_addr/24/48",
        parameter, text);
  }
  return {field, {*ipv4_length, *ipv6_length}};
}

}  // namespace

Field parse_field(const std::string& parameter, const std::string& text,
                  const std::vector<Field>& allowed_fields) {
  const std::string name = text == "recording_router" ? "router" : text;
  const auto position = std::ranges::find(allowed_fields, name, get_field_name);
  if (position != allowed_fields.end()) return *position;
  std::vector<std::string_view> names;
  std::ranges::transform(allowed_fields, std::back_inserter(names), get_field_name);
  throw InputError("{} '{:.60}' is not one of {}", parameter, text,
                   fmt::to_string(fmt::join(names, ", ")));
}

std::vector<Field> parse_fields(const ApiRequest& request, const std::string& parameter,
                                const std::vector<Field>& allowed_fields) {
  std::vector<Field> fields;
  for (const std::string& item : get_list_items(request, parameter)) {
    const Field field = parse_field(parameter, item, allowed_fields);
    if (std::ranges::count(fields, field) > 0) throw InputError("{} repeats {}", parameter, item);
    fields.push_back(field);
  }
  return fields;
}

std::vector<KeyField> parse_key_fields(const ApiRequest& request, const std::string& parameter) {
  std::vector<KeyField> keys;
  for (const std::string& item : get_list_items(request, parameter)) {
    const KeyField key = parse_key_field(parameter, item);
    if (std::ranges::count(keys, key.field, &KeyField::field) > 0) {
      throw InputError("{} repeats {}", parameter, get_field_name(key.field));
    }
    keys.push_back(key);
  }
  return keys;
}

}  // namespace flowstitch::collector

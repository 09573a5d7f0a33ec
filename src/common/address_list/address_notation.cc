#include "common/address_list/address_notation.h"

#include <absl/strings/str_replace.h>

#include <bit>
#include <charconv>
#include <string>

#include "common/base/error.h"
#include "common/flow/address.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxNotationBytes = 128;
constexpr size_t kNotFound = std::string_view::npos;

// Unlike inet_pton, this accepts the zero-padded octets of DShield's lists.
std::optional<uint32_t> try_parse_dotted_quad(std::string_view text) {
  uint32_t value = 0;
  for (int index = 0; index < 4; ++index) {
    const size_t size = index < 3 ? text.find('.') : text.size();
    const std::optional<uint32_t> octet = try_parse_decimal(text.substr(0, size));
    if (size > 3 || !octet || *octet > UINT8_MAX) return std::nullopt;
    value = value << 8 | *octet;
    if (index < 3) text.remove_prefix(size + 1);
  }
  return value;
}

std::optional<NumericAddress> try_parse_single_address(std::string_view text) {
  if (const auto value = try_parse_dotted_quad(text)) return convert_to_address(4, *value);
  if (!parse_ip_address(text)) return std::nullopt;
  return parse_address_range(text).first;
}

std::optional<AddressRange> try_parse_range_end(const NumericAddress& first,
                                                std::string_view text) {
  std::optional<NumericAddress> last = try_parse_single_address(text);
  const std::optional<uint32_t> octet = try_parse_decimal(text);
  if (first.ip_version == 4 && octet && *octet <= UINT8_MAX) {
    last = convert_to_address(4, convert_to_integer(first) >> 8 << 8 | *octet);
  }
  if (!last || last->ip_version != first.ip_version || *last < first) return std::nullopt;
  return AddressRange{first, *last};
}

}  // namespace

std::optional<uint32_t> try_parse_decimal(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<uint32_t> try_parse_prefix_length(std::string_view text, uint64_t ip_version) {
  if (text.starts_with('/')) text.remove_prefix(1);
  if (const auto length = try_parse_decimal(text)) {
    return *length <= get_address_bit_count(ip_version) ? length : std::nullopt;
  }
  // The mask 0.0.0.0 is refused: it selects all addresses or, as a wildcard mask, one.
  const uint32_t mask = try_parse_dotted_quad(text).value_or(0);
  if (ip_version != 4 || mask == 0) return std::nullopt;
  for (const uint32_t network_mask : {mask, ~mask}) {
    if (std::countl_one(network_mask) == std::popcount(network_mask)) {
      return std::popcount(network_mask);
    }
  }
  return std::nullopt;
}

std::optional<AddressRange> try_parse_range_notation(std::string_view text) {
  if (text.size() > kMaxNotationBytes) return std::nullopt;
  std::string plain_text;
  if (text.find('[') != kNotFound) {
    text = plain_text = absl::StrReplaceAll(std::string(text), {{"[.]", "."}, {"[:]", ":"}});
  }
  const size_t separator = text.find_first_of("/-");
  const std::string_view address_text = trim_spaces(text.substr(0, separator));
  const std::optional<NumericAddress> address = try_parse_single_address(address_text);
  if (!address) return std::nullopt;
  if (separator == kNotFound) return AddressRange{*address, *address};
  const std::string_view suffix = trim_spaces(text.substr(separator + 1));
  if (text[separator] == '-') return try_parse_range_end(*address, suffix);
  // The length of an IPv4-mapped prefix counts IPv6 bits.
  const bool is_ipv6_text = address_text.find(':') != kNotFound;
  const std::optional<uint32_t> length = try_parse_prefix_length(suffix, is_ipv6_text ? 6 : 4);
  if (!length) return std::nullopt;
  return is_ipv6_text && address->ip_version == 4
             ? parse_address_range(fmt::format("{}/{}", address_text, *length))
             : make_prefix_range(*address, *length);
}

AddressRange parse_range_notation(std::string_view text) {
  if (const auto range = try_parse_range_notation(text)) return *range;
  throw InputError("'{:.90}' is not an IP address, a prefix or an ascending range", text);
}

std::string_view remove_port_suffix(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == kNotFound || !try_parse_decimal(text.substr(colon + 1))) return text;
  const std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) return host.substr(1, host.size() - 2);
  return host.find(':') == kNotFound ? host : text;
}

}  // namespace flowstitch

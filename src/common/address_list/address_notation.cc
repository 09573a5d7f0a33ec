#include "common/address_list/address_notation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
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
  const std::optional<ParsedIpAddress> parsed = parse_ip_address(text);
  if (!parsed) return std::nullopt;
  return make_numeric_address(parsed->address, parsed->ip_version);
}

std::string remove_defanging(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"[.]", "."}, {"[:]", ":"}});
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
    text = plain_text = remove_defanging(text);
  }
  const size_t separator = text.find_first_of("/-");
  const std::string_view address_text = trim_spaces(text.substr(0, separator));
  const std::optional<NumericAddress> address = try_parse_single_address(address_text);
  if (!address) return std::nullopt;
  if (separator == kNotFound) return AddressRange{*address, *address};
  const std::string_view suffix = trim_spaces(text.substr(separator + 1));
  if (text[separator] == '-') return try_parse_range_end(*address, suffix);
  const std::optional<uint32_t> length = try_parse_prefix_length(suffix, address->ip_version);
  if (!length) return std::nullopt;
  return make_prefix_range(*address, *length);
}

AddressRange parse_range_notation(std::string_view text) {
  if (const auto range = try_parse_range_notation(text)) return *range;
  throw InputError("'{:.90}' is not an IP address, a prefix or an ascending range", text);
}

std::optional<AddressRange> find_mapped_ipv4_range(const AddressRange& range) {
  constexpr __uint128_t kFirstMappedAddress = __uint128_t{0xFFFF} << kIpv4BitCount;
  const __uint128_t first = convert_to_integer(range.first) - kFirstMappedAddress;
  const __uint128_t last = convert_to_integer(range.last) - kFirstMappedAddress;
  if (first > UINT32_MAX || last > UINT32_MAX || last - first == UINT32_MAX) return std::nullopt;
  return AddressRange{convert_to_address(4, first), convert_to_address(4, last)};
}

void add_searched_range(const AddressRange& range, std::string_view text,
                        std::vector<AddressRange>& ranges) {
  ranges.push_back(range);
  const std::optional<AddressRange> ipv4_range = find_mapped_ipv4_range(range);
  if (ipv4_range && text.find('.') != kNotFound) ranges.push_back(*ipv4_range);
}

std::optional<std::string> find_mentioned_address(std::string_view text) {
  std::string words = remove_defanging(text);
  std::ranges::replace_if(
      words, [](char byte) { return !absl::ascii_isalnum(byte) && byte != '.' && byte != ':'; },
      ' ');
  for (const absl::string_view split_word : absl::StrSplit(words, ' ', absl::SkipEmpty())) {
    const std::string word(split_word);
    if (word.size() > kMaxNotationBytes || std::ranges::none_of(word, absl::ascii_isdigit))
      continue;
    // Colons belong to an IPv6 address, but separate an IPv4 address from a label or a port.
    std::vector<std::string> candidates = absl::StrSplit(word, ':');
    candidates.insert(candidates.begin(), word);
    for (const std::string& candidate : candidates) {
      if (try_parse_single_address(candidate)) return candidate;
      const std::string trimmed = candidate.substr(0, candidate.find_last_not_of(".:") + 1);
      if (try_parse_single_address(trimmed)) return trimmed;
    }
  }
  return std::nullopt;
}

std::string_view remove_port_suffix(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == kNotFound || !try_parse_decimal(text.substr(colon + 1))) return text;
  const std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) return host.substr(1, host.size() - 2);
  return host.find(':') == kNotFound ? host : text;
}

}  // namespace flowstitch

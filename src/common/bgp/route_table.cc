#include "common/bgp/route_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <charconv>

#include "common/bgp/route_table.pb.h"
#include "common/protocol/message.h"

namespace flowstitch {
namespace {

constexpr int kRouteCompressionLevel = 7;
constexpr size_t kMaxSerializedTableBytes = size_t{512} << 20;

// See RouteTable.path_codes.
constexpr uint32_t kRepeatedCode = 0;
constexpr uint32_t kUnusedIndexCode = 1;
constexpr uint32_t kWithdrawalCode = 2;
constexpr uint32_t kFirstIndexCode = 3;

// Renumbers the distinct elements of a list in the order of their first use.
template <typename Element>
class IndexEncoder {
 public:
  explicit IndexEncoder(const std::vector<Element>& elements)
      : elements_(elements), new_indexes_(elements.size(), UINT32_MAX) {}

  // Calls `add_element` at an element's first use.
  template <typename ElementAdder>
  uint32_t encode_index(uint32_t index, ElementAdder add_element) {
    bool is_new = false;
    uint32_t& new_index = new_indexes_[index];
    if (new_index == UINT32_MAX) {
      const auto result =
          indexes_by_element_.try_emplace(elements_[index], indexes_by_element_.size());
      new_index = result.first->second;
      is_new = result.second;
    }
    if (is_new) add_element(elements_[index]);
    const bool is_repeated = std::exchange(previous_index_, new_index) == new_index;
    return is_new ? kUnusedIndexCode : is_repeated ? kRepeatedCode : kFirstIndexCode + new_index;
  }

 private:
  const std::vector<Element>& elements_;
  std::vector<uint32_t> new_indexes_;
  absl::flat_hash_map<Element, uint32_t> indexes_by_element_;
  uint32_t previous_index_ = 0;
};

struct IndexDecoder {
  size_t element_count = 0;
  uint32_t unused_index = 0;
  uint32_t index = 0;

  uint32_t decode_index(uint32_t code) {
    if (code != kRepeatedCode) {
      index = code == kUnusedIndexCode ? unused_index++ : code - kFirstIndexCode;
    }
    if (index >= element_count) {
      throw InputError("the route table uses index {} of {} elements", index, element_count);
    }
    return index;
  }
};

uint64_t get_leading_bits(uint64_t high, uint32_t length) {
  return length == 0 ? 0 : high >> (64 - std::min(length, 64U));
}

void check_route_text(std::string_view text, std::string_view punctuation) {
  std::bitset<256> allowed_bytes(uint64_t{0x3FF} << '0');
  for (const uint8_t byte : punctuation) allowed_bytes[byte] = true;
  const auto is_allowed = [&](uint8_t byte) { return allowed_bytes[byte]; };
  if (text.size() > kMaxRouteTextBytes || !std::ranges::all_of(text, is_allowed)) {
    throw InputError(
        "the route table has a text that exceeds {} bytes or has more than digits and \"{}\"",
        kMaxRouteTextBytes, punctuation);
  }
}

pb::RouteTable decompress_route_table(std::string_view bytes) {
  const uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxSerializedTableBytes) {
    throw InputError("the route table is not a Zstandard frame with up to {} MiB of content",
                     kMaxSerializedTableBytes >> 20);
  }
  std::string serialized(size, '\0');
  const size_t result = ZSTD_decompress(serialized.data(), size, bytes.data(), bytes.size());
  if (ZSTD_isError(result)) {
    throw InputError("cannot decompress the route table: {}", ZSTD_getErrorName(result));
  }
  auto message = parse_proto<pb::RouteTable>(serialized);
  if (message.format_version() != kRouteFormatVersion) {
    throw InputError("the route table has format version {}; this release reads version {}",
                     message.format_version(), kRouteFormatVersion);
  }
  return message;
}

std::vector<RoutePrefix> decode_prefixes(const pb::RouteTable& message) {
  std::vector<RoutePrefix> prefixes(message.prefix_lengths().size());
  auto step = message.address_steps().begin();
  const auto take_step = [&] {
    if (step == message.address_steps().end()) throw InputError("the route table lacks addresses");
    return *step++;
  };
  uint64_t high = 0;
  for (size_t index = 0; index < prefixes.size(); ++index) {
    if (index == message.ipv4_count()) high = 0;
    const uint8_t ip_version = index < message.ipv4_count() ? 4 : 6;
    const auto length = static_cast<uint8_t>(message.prefix_lengths()[index]);
    const uint64_t bits = get_leading_bits(high, length) + take_step();
    high = length == 0 ? 0 : bits << (64 - std::min<uint32_t>(length, 64));
    const RoutePrefix prefix{ip_version, high, length > 64 ? take_step() : 0, length};
    if (length > get_address_bit_count(ip_version) ||
        (length > 64 && prefix.get_range().first.low != prefix.low) ||
        (index > 0 && prefix <= prefixes[index - 1])) {
      throw InputError("route {} of the route table has an invalid or unsorted prefix", index + 1);
    }
    prefixes[index] = prefix;
  }
  return prefixes;
}

// Calls `visit(left_route, right_route)` for each prefix of either list, with null for a missing
// route.
template <typename Visitor>
void join_routes(const std::vector<Route>& left, const std::vector<Route>& right, Visitor visit) {
  auto next_left = left.begin();
  auto next_right = right.begin();
  while (next_left != left.end() || next_right != right.end()) {
    const auto order = next_left == left.end()     ? std::strong_ordering::greater
                       : next_right == right.end() ? std::strong_ordering::less
                                                   : next_left->prefix <=> next_right->prefix;
    visit(order <= 0 ? &*next_left++ : nullptr, order >= 0 ? &*next_right++ : nullptr);
  }
}

// The number of parts, and the parts.
using Community = std::array<uint32_t, 4>;

std::optional<Community> try_parse_community(absl::string_view word) {
  constexpr std::array kWellKnownNames = {"no-export", "no-advertise", "local-as"};
  constexpr uint32_t kNoExportValue = 65281;
  Community community{};
  for (const absl::string_view part : absl::StrSplit(word, ':')) {
    if (++community[0] == community.size()) return std::nullopt;
    if (absl::SimpleAtoi(part, &community[community[0]])) continue;
    for (uint32_t index = 0; index < kWellKnownNames.size(); ++index) {
      if (absl::EqualsIgnoreCase(word, kWellKnownNames[index]))
        return Community{2, UINT16_MAX, kNoExportValue + index};
    }
    return std::nullopt;
  }
  const bool is_standard = community[0] == 2 && std::ranges::max(community) <= UINT16_MAX;
  return is_standard || community[0] == 3 ? std::optional(community) : std::nullopt;
}

}  // namespace

std::string RoutePrefix::format_prefix() const {
  const NumericAddress address{ip_version, high, low};
  return fmt::format("{}/{}", format_address_range({address, address}), length);
}

std::optional<RoutePrefix> find_route_prefix(const AddressRange& range) {
  const __uint128_t host_bits = convert_to_integer(range.first) ^ convert_to_integer(range.last);
  const uint32_t length = get_address_bit_count(range.first.ip_version) -
                          std::popcount(static_cast<uint64_t>(host_bits)) -
                          std::popcount(static_cast<uint64_t>(host_bits >> 64));
  const RoutePrefix prefix{static_cast<uint8_t>(range.first.ip_version), range.first.high,
                           range.first.low, static_cast<uint8_t>(length)};
  return prefix.get_range() == range ? std::optional(prefix) : std::nullopt;
}

size_t RouteTable::count_routes(uint8_t ip_version) const {
  return std::ranges::count(routes, ip_version,
                            [](const Route& route) { return route.prefix.ip_version; });
}

std::string encode_route_table(const RouteTable& table) {
  pb::RouteTable message;
  message.set_format_version(kRouteFormatVersion);
  message.set_ipv4_count(table.count_routes(4));
  IndexEncoder paths(table.paths);
  IndexEncoder community_sets(table.community_sets);
  RoutePrefix previous;
  for (const auto& [prefix, path_index, community_index] : table.routes) {
    if (prefix.ip_version != previous.ip_version) previous = {};
    message.mutable_prefix_lengths()->push_back(static_cast<char>(prefix.length));
    message.add_address_steps(get_leading_bits(prefix.high, prefix.length) -
                              get_leading_bits(previous.high, prefix.length));
    if (prefix.length > 64) message.add_address_steps(prefix.low);
    previous = prefix;
    if (path_index == kWithdrawnPath) {
      message.add_path_codes(kWithdrawalCode);
      message.add_community_codes(kRepeatedCode);
      continue;
    }
    message.add_path_codes(paths.encode_index(path_index, [&](const AsPath& path) {
      message.add_as_paths(path.text);
      message.add_origin_numbers(path.origin_as);
      message.add_neighbor_numbers(path.neighbor_as);
    }));
    message.add_community_codes(community_sets.encode_index(
        community_index, [&](const std::string& text) { message.add_community_sets(text); }));
  }
  const std::string serialized = message.SerializeAsString();
  std::string bytes(ZSTD_compressBound(serialized.size()), '\0');
  const size_t size = ZSTD_compress(bytes.data(), bytes.size(), serialized.data(),
                                    serialized.size(), kRouteCompressionLevel);
  if (ZSTD_isError(size)) throw Error("cannot compress a route table: {}", ZSTD_getErrorName(size));
  return bytes.substr(0, size);
}

RouteTable decode_route_table(std::string_view bytes) {
  pb::RouteTable message = decompress_route_table(bytes);
  const auto route_count = std::ssize(message.prefix_lengths());
  if (message.path_codes_size() != route_count || message.community_codes_size() != route_count ||
      message.origin_numbers_size() != message.as_paths_size() ||
      message.neighbor_numbers_size() != message.as_paths_size()) {
    throw InputError("the columns of the route table differ in length");
  }
  RouteTable table;
  table.routes.reserve(route_count);
  for (const RoutePrefix& prefix : decode_prefixes(message)) table.routes.push_back({prefix});
  table.paths.reserve(message.as_paths_size());
  for (int index = 0; std::string & text : *message.mutable_as_paths()) {
    check_route_text(text, " ,{}()[]");
    table.paths.push_back(
        {std::move(text), message.origin_numbers(index), message.neighbor_numbers(index)});
    ++index;
  }
  for (std::string& text : *message.mutable_community_sets()) {
    check_route_text(text, " :");
    table.community_sets.push_back(std::move(text));
  }
  IndexDecoder paths{table.paths.size()};
  IndexDecoder community_sets{table.community_sets.size()};
  for (int index = 0; index < route_count; ++index) {
    if (message.path_codes(index) == kWithdrawalCode) continue;
    table.routes[index].path_index = paths.decode_index(message.path_codes(index));
    table.routes[index].community_index =
        community_sets.decode_index(message.community_codes(index));
  }
  return table;
}

RouteTable compute_route_changes(const RouteTable& former, const RouteTable& current) {
  RouteTable changes{{}, current.paths, current.community_sets};
  join_routes(former.routes, current.routes, [&](const Route* before, const Route* after) {
    if (after == nullptr) return changes.routes.push_back({before->prefix});
    if (before == nullptr || former.paths[before->path_index] != current.paths[after->path_index] ||
        former.community_sets[before->community_index] !=
            current.community_sets[after->community_index]) {
      changes.routes.push_back(*after);
    }
  });
  return changes;
}

void apply_route_changes(const RouteTable& changes, RouteTable& table) {
  const auto path_offset = static_cast<uint32_t>(table.paths.size());
  const auto community_offset = static_cast<uint32_t>(table.community_sets.size());
  std::ranges::copy(changes.paths, std::back_inserter(table.paths));
  std::ranges::copy(changes.community_sets, std::back_inserter(table.community_sets));
  std::vector<Route> routes;
  routes.reserve(table.routes.size() + changes.routes.size());
  join_routes(table.routes, changes.routes, [&](const Route* before, const Route* change) {
    if (change == nullptr) return routes.push_back(*before);
    if (change->path_index == kWithdrawnPath) return;
    routes.push_back({change->prefix, path_offset + change->path_index,
                      community_offset + change->community_index});
  });
  table.routes = std::move(routes);
}

std::optional<std::string> normalize_communities(std::string_view text) {
  std::vector<Community> communities;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ' ', absl::SkipEmpty())) {
    const std::optional<Community> community = try_parse_community(word);
    if (!community) return std::nullopt;
    communities.push_back(*community);
  }
  std::ranges::sort(communities);
  communities.erase(std::ranges::unique(communities).begin(), communities.end());
  std::string result;
  for (const Community& community : communities) {
    fmt::format_to(std::back_inserter(result), "{}{}", result.empty() ? "" : " ",
                   fmt::join(std::span(community).subspan(1, community[0]), ":"));
  }
  return result;
}

std::vector<uint32_t> list_path_numbers(std::string_view path) {
  std::vector<uint32_t> numbers;
  for (const char* position = path.begin(); position != path.end();) {
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(position, path.end(), number);
    if (error == std::errc()) numbers.push_back(number);
    position = std::max(end, position + 1);
  }
  return numbers;
}

}  // namespace flowstitch

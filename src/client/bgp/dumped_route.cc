#include "client/bgp/dumped_route.h"

#include <algorithm>

#include "common/address_list/address_notation.h"
#include "common/base/error.h"
#include "common/flow/address.h"
#include "common/formats/text.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMaxDumpedTextBytes = 7900;
constexpr uint32_t kDefaultLocalPreference = 100;

std::string_view take_cell(std::string_view& line) {
  const size_t end = line.find('|');
  if (end == std::string_view::npos) throw InputError("bgpdump prints too few fields");
  return std::exchange(line, line.substr(end + 1)).substr(0, end);
}

uint32_t take_number_cell(std::string_view& line) {
  const std::string_view cell = take_cell(line);
  const std::optional<uint32_t> number = try_parse_decimal(cell);
  if (!number) throw InputError("bgpdump prints {} for a number", quote_text(cell));
  return *number;
}

// Passes each AS of the sequences and each set, but no segment of a confederation. bgpdump puts
// those in parentheses or square brackets.
template <typename Visitor>
void visit_path_elements(std::string_view path, Visitor visit) {
  while (!path.empty()) {
    const bool is_confederation = path[0] == '(' || path[0] == '[';
    const size_t end = is_confederation ? path.find_first_of(")]") : path.find(' ');
    if (!is_confederation && end > 0) visit(path.substr(0, end));
    path.remove_prefix(std::min(end, path.size() - 1) + 1);
  }
}

}  // namespace

// TYPE|RECORD|TIME|B|PEER|PEER AS|PREFIX|[PATH ID|]PATH|ORIGIN|NEXT HOP|LOCAL PREFERENCE|MED|
// COMMUNITIES|LARGE COMMUNITIES|, and more.
DumpedRoute parse_dumped_route(std::string_view line) {
  DumpedRoute route;
  const bool has_path_id = take_cell(line).ends_with("_AP");
  route.record_index = take_number_cell(line);
  take_cell(line);
  take_cell(line);
  const std::optional<ParsedIpAddress> peer = parse_ip_address(take_cell(line));
  if (!peer) throw InputError("bgpdump prints no address for a peer");
  route.peer_address = make_numeric_address(peer->address, peer->ip_version);
  route.peer_as = take_number_cell(line);
  route.prefix = take_cell(line);
  if (has_path_id) route.path_id = take_number_cell(line);
  route.path = take_cell(line);
  route.origin_code = take_cell(line);
  take_cell(line);
  route.local_preference = take_number_cell(line);
  take_cell(line);
  route.communities = take_cell(line);
  route.large_communities = take_cell(line);
  if (route.path.starts_with('!')) throw InputError("a route has an invalid AS path");
  return route;
}

bool DumpedRoute::exceeds_text_limit() const {
  return std::max(path.size(), communities.size() + large_communities.size()) > kMaxDumpedTextBytes;
}

DumpedRoute::Rank DumpedRoute::compute_rank(bool has_local_preference) const {
  uint32_t length = 0;
  visit_path_elements(path, [&](std::string_view /*element*/) { ++length; });
  const uint32_t origin_rank = origin_code == "IGP" ? 0 : origin_code == "EGP" ? 1 : 2;
  return {~(has_local_preference ? local_preference : kDefaultLocalPreference), length, origin_rank,
          peer_address, path_id};
}

// A set of several members names no single AS. The AS before it has announced the aggregate.
// The least and the greatest number are reserved, and stand for unrouted and unknown in results.
AsPath DumpedRoute::make_path(uint32_t local_as) const {
  AsPath result{std::string(path)};
  visit_path_elements(path, [&](std::string_view element) {
    const bool is_set = element.starts_with('{');
    const std::optional<uint32_t> number =
        try_parse_decimal(is_set ? element.substr(1, element.size() - 2) : element);
    if (!number || *number == 0 || *number == UINT32_MAX) return;
    if (result.neighbor_as == 0 || result.neighbor_as == local_as) result.neighbor_as = *number;
    result.origin_as = *number;
  });
  if (result.origin_as == 0)
    result.origin_as = result.neighbor_as = local_as != 0 ? local_as : peer_as;
  return result;
}

}  // namespace flowstitch::client

#include "common/address_list/route_dump.h"

#include <absl/strings/str_split.h>

#include <map>
#include <vector>

#include "common/address_list/address_notation.h"
#include "common/address_list/list_rows.h"
#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr std::string_view kTableRecordType = "TABLE_DUMP";

// A line is TYPE|TIME|B|PEER|PEER AS|PREFIX|[PATH ID|]AS PATH|ORIGIN, and possibly more.
AsEntry parse_dumped_route(std::string_view line) {
  constexpr size_t kPeerAsField = 4;
  constexpr size_t kPrefixField = 5;
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(line), absl::MaxSplits('|', 9));
  const size_t path_field = kPrefixField + (fields[0].ends_with("_AP") ? 2 : 1);
  if (!line.starts_with(kTableRecordType) || fields.size() <= path_field + 1) {
    throw InputError("expected a complete {} record; dump a table, not updates", kTableRecordType);
  }
  // A route with an empty path comes from an internal peer, and originates in its AS.
  const std::string& path = fields[path_field].empty() ? fields[kPeerAsField] : fields[path_field];
  const std::optional<uint32_t> origin = try_parse_as_number(path.substr(path.rfind(' ') + 1));
  if (!origin) throw InputError("the AS path {} does not end with an AS number", quote_text(path));
  return {parse_range_notation(fields[kPrefixField]), *origin};
}

}  // namespace

bool is_route_dump(std::string_view text) {
  bool is_dump = false;
  visit_list_lines(text, "", [&](std::string_view line) {
    is_dump = line.starts_with(kTableRecordType) || line.starts_with("BGP4MP");
    return false;
  });
  return is_dump;
}

void visit_route_dump(std::string_view text, std::string_view source_name,
                      const AsEntryHandler& handle_entry) {
  AddressRange range;
  std::map<uint32_t, uint32_t> peer_counts;  // By origin.
  const auto finish_prefix = [&] {
    for (const auto& [origin, count] : std::exchange(peer_counts, {})) {
      handle_entry({range, origin}, count);
    }
  };
  visit_list_lines(text, source_name, [&](std::string_view line) {
    const AsEntry route = parse_dumped_route(line);
    if (route.range != range) finish_prefix();
    range = route.range;
    ++peer_counts[route.as_number];
    return true;
  });
  finish_prefix();
}

}  // namespace flowstitch

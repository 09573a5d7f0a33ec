#include "common/address_list/as_rows.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "common/address_list/address_list.h"
#include "common/address_list/address_notation.h"
#include "common/base/error.h"

namespace flowstitch {
namespace {

using OtherCells = std::vector<const ListCell*>;

// pmacct's layout is [label,][next hop,][[peer AS_]origin AS,]prefix.
bool has_pmacct_layout(const OtherCells& cells) {
  if (cells.back()->column != std::to_string(cells.size())) return false;
  return cells.size() == 1 || cells.end()[-2]->range || cells.end()[-2]->text.empty() ||
         cells.back()->text.find('_') != std::string::npos;
}

bool has_documented_as_name(const ListCell* cell) {
  return cell->column == "asn" || cell->column == "as" || cell->column == "origin" ||
         cell->column == "autonomous_system_number";
}

// Such as origin_as or AS Number.
bool has_similar_as_name(const ListCell* cell) {
  return cell->has_name_word({"as", "asn", "autonomous", "origin"}) &&
         !cell->has_name_word({"peer", "neighbor", "neighbour", "upstream", "path", "name",
                               "organization", "domain", "rank"});
}

// The cells with a documented name or, if they are only text such as the BGP origin IGP, those
// with a similar one.
OtherCells list_named_as_cells(const OtherCells& cells) {
  OtherCells candidates;
  for (const auto has_as_name : {has_documented_as_name, has_similar_as_name}) {
    std::ranges::copy_if(cells, std::back_inserter(candidates), [&](const ListCell* cell) {
      return has_as_name(cell) && (cell->text.empty() || try_parse_as_number(cell->text));
    });
    if (!candidates.empty()) break;
  }
  return candidates;
}

std::optional<uint32_t> find_common_origin(const OtherCells& candidates) {
  const ListCell* first = nullptr;
  for (const ListCell* cell : candidates) {
    if (cell->text.empty()) continue;
    if (first == nullptr) first = cell;
    if (try_parse_as_number(cell->text) != try_parse_as_number(first->text)) {
      throw InputError("columns {} and {} hold different AS numbers; name only the origin asn",
                       first->column, cell->column);
    }
  }
  return first ? try_parse_as_number(first->text) : std::nullopt;
}

// Returns nothing if the row leaves its AS number blank. `as_column` is that of the previous row.
std::optional<uint32_t> find_origin(const OtherCells& cells, std::string& as_column) {
  if (cells.empty()) return std::nullopt;
  if (has_pmacct_layout(cells)) {
    const std::string_view text = cells.back()->text;
    if (text.empty()) return std::nullopt;
    if (const auto origin = try_parse_as_number(text.substr(text.find('_') + 1))) return origin;
  }
  if (const OtherCells candidates = list_named_as_cells(cells); !candidates.empty()) {
    return find_common_origin(candidates);
  }
  for (const ListCell* cell : cells) {
    if (cell->is_named()) continue;
    if (cell->text.empty() && cell->column == as_column) return std::nullopt;
    if (const auto origin = try_parse_as_number(cell->text)) {
      as_column = cell->column;
      return origin;
    }
  }
  throw InputError("the row has no AS number in a column named asn, or in one without a name");
}

// Without a header, this expects the layout of RIPE RIS: origin, prefix and number of peers.
uint32_t find_peer_count(const OtherCells& cells) {
  const bool has_ris_layout = cells.size() == 2 && cells[0]->column == "1";
  for (const ListCell* cell : cells) {
    if (cell->has_name_word({"peers", "seen", "visibility"}) ||
        (has_ris_layout && cell->column == "3")) {
      return try_parse_decimal(cell->text).value_or(0);
    }
  }
  return 0;
}

}  // namespace

std::vector<AsEntry> parse_as_entries(std::string_view text, std::string_view source_name) {
  std::map<uint32_t, std::vector<AsEntry>> entries_by_peer_count;
  size_t entry_count = 0;
  std::string as_column;
  const auto add_entry = [&](const AddressRange& range, const OtherCells& cells) {
    const std::optional<uint32_t> origin = find_origin(cells, as_column);
    if (!origin) return;
    if (++entry_count > kMaxAsEntryCount) {
      throw InputError("the AS table exceeds the limit of {} entries", kMaxAsEntryCount);
    }
    std::vector<AsEntry>& group = entries_by_peer_count[find_peer_count(cells)];
    group.push_back({range, *origin});
    if (const auto ipv4_range = find_mapped_ipv4_range(range))
      group.push_back({*ipv4_range, *origin});
  };
  visit_address_list({.text = text, .name = source_name, .has_next_hops = true}, add_entry);
  if (entry_count == 0) throw InputError("{} has no AS number", source_name);
  std::vector<AsEntry> entries;
  entries.reserve(entry_count);
  for (const auto& [peer_count, group] : entries_by_peer_count) {
    entries.insert(entries.end(), group.begin(), group.end());
  }
  return entries;
}

}  // namespace flowstitch

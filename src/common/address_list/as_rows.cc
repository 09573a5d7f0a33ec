#include "common/address_list/as_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>

#include "common/address_list/address_list.h"
#include "common/address_list/address_notation.h"
#include "common/address_list/route_dump.h"
#include "common/base/error.h"
#include "common/formats/text.h"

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

// Null if all `candidates` are blank.
const ListCell* find_common_origin(const OtherCells& candidates) {
  const ListCell* first = nullptr;
  for (const ListCell* cell : candidates) {
    if (cell->text.empty()) continue;
    if (first == nullptr) first = cell;
    if (try_parse_as_number(cell->text) != try_parse_as_number(first->text)) {
      throw InputError("columns {} and {} hold different AS numbers; name only the origin asn",
                       first->column, cell->column);
    }
  }
  return first;
}

// IP2Location repeats the first and the last address as integers.
bool is_integer_bound(const ListCell& cell, const AddressRange& range) {
  return cell.text == fmt::to_string(convert_to_integer(range.first)) ||
         cell.text == fmt::to_string(convert_to_integer(range.last));
}

// Such as 112,456, which is also an AS set.
bool may_have_thousands_separator(std::string_view text) {
  const size_t comma = text.find(',');
  return comma <= 3 && text.size() == comma + 4 && try_parse_decimal(text.substr(0, comma));
}

// Finds the origin AS in the rows of one table.
class OriginReader {
 public:
  // With `has_tabs`, the rows may have the layout of RIPE RIS: origin, prefix and number of peers.
  OriginReader(bool has_tabs, bool refuses_ambiguous_sets)
      : has_tabs_(has_tabs), refuses_ambiguous_sets_(refuses_ambiguous_sets) {}

  // Returns nothing if the row leaves its AS number blank.
  std::optional<uint32_t> read_origin(const AddressRange& range, const OtherCells& cells) {
    if (cells.empty()) return std::nullopt;
    if (has_pmacct_layout(cells)) {
      const std::string_view text = cells.back()->text;
      if (text.empty()) return std::nullopt;
      if (const auto origin = parse_origin(text.substr(text.find('_') + 1))) return origin;
    }
    const OtherCells named_cells = list_named_as_cells(cells);
    const ListCell* cell =
        named_cells.empty() ? find_unnamed_origin(range, cells) : find_common_origin(named_cells);
    return cell ? parse_origin(cell->text) : std::nullopt;
  }

  uint32_t find_peer_count(const OtherCells& cells) const {
    for (const ListCell* cell : cells) {
      if (cell->has_name_word({"peers", "seen", "visibility"}) ||
          (has_ris_layout(cells) && cell == cells[1])) {
        return try_parse_decimal(cell->text).value_or(0);
      }
    }
    return 0;
  }

  // A spreadsheet that separates thousands does so in every row.
  bool has_ambiguous_set() const { return has_short_set_ && !has_plain_long_number_; }

 private:
  bool has_ris_layout(const OtherCells& cells) const {
    return has_tabs_ && cells.size() == 2 && cells[0]->column == "1" && cells[1]->column == "3";
  }

  std::optional<uint32_t> parse_origin(std::string_view text) {
    constexpr uint32_t kMinLongNumber = 1000;
    const std::optional<uint32_t> origin = try_parse_as_number(text);
    has_plain_long_number_ |= origin >= kMinLongNumber;
    has_short_set_ |= may_have_thousands_separator(text);
    if (has_short_set_ && refuses_ambiguous_sets_) {
      throw InputError("{0} may be one AS number or a set; remove its comma, or write {{{0}}}",
                       text);
    }
    return origin;
  }

  // The first row must have only one possible cell. Its column then holds the origin of every row.
  const ListCell* find_unnamed_origin(const AddressRange& range, const OtherCells& cells) {
    if (has_ris_layout(cells) && try_parse_as_number(cells[0]->text)) return cells[0];
    OtherCells numbers;
    for (const ListCell* cell : cells) {
      if (cell->is_named() || is_integer_bound(*cell, range)) continue;
      if (cell->column == as_column_ && (cell->text.empty() || cell->text == "-")) return nullptr;
      if (try_parse_as_number(cell->text)) numbers.push_back(cell);
    }
    const auto has_as_prefix = [](const ListCell* cell) { return cell->text.starts_with("AS"); };
    if (std::ranges::any_of(numbers, has_as_prefix))
      std::erase_if(numbers, std::not_fn(has_as_prefix));
    if (numbers.empty()) {
      throw InputError("the row has no AS number in a column named asn, or in one without a name");
    }
    if (as_column_.empty() && numbers.size() == 1) {
      as_column_ = numbers[0]->column;
      is_as_column_last_ = numbers[0] == cells.back();
    }
    const bool is_in_as_column = numbers[0]->column == as_column_;
    const bool may_be_path =
        is_as_column_last_ && numbers.size() > 1 && numbers[1] == numbers[0] + 1;
    if (is_in_as_column && !may_be_path) return numbers[0];
    throw InputError(
        "columns {} and {} may both hold the AS number; add a header that names one asn",
        numbers[0]->column,
        as_column_.empty() || is_in_as_column ? numbers[1]->column : as_column_);
  }

  bool has_tabs_;
  bool refuses_ambiguous_sets_;
  std::string as_column_;
  bool is_as_column_last_ = false;  // In the first row. Further numbers are then no AS name.
  bool has_short_set_ = false;
  bool has_plain_long_number_ = false;
};

void visit_as_rows(std::string_view text, std::string_view source_name,
                   const AsEntryHandler& handle_entry) {
  for (const bool refuses_ambiguous_sets : {false, true}) {
    OriginReader reader(text.find('\t') != text.npos, refuses_ambiguous_sets);
    visit_address_list({.text = text, .name = source_name, .has_next_hops = true},
                       [&](const AddressRange& range, const OtherCells& cells) {
                         if (const auto origin = reader.read_origin(range, cells)) {
                           handle_entry({range, *origin}, reader.find_peer_count(cells));
                         }
                       });
    if (!reader.has_ambiguous_set()) return;  // Otherwise the second pass names its line.
  }
}

}  // namespace

std::vector<AsEntry> parse_as_entries(std::string_view text, std::string_view source_name) {
  std::map<uint32_t, std::vector<AsEntry>> entries_by_peer_count;
  size_t entry_count = 0;
  const auto add_entry = [&](const AsEntry& entry, uint32_t peer_count) {
    if (++entry_count > kMaxAsEntryCount) {
      throw InputError("the AS table exceeds the limit of {} entries", kMaxAsEntryCount);
    }
    std::vector<AsEntry>& group = entries_by_peer_count[peer_count];
    group.push_back(entry);
    if (const auto ipv4_range = find_mapped_ipv4_range(entry.range)) {
      group.push_back({*ipv4_range, entry.as_number});
    }
  };
  text = remove_byte_order_mark(text);
  (is_route_dump(text) ? visit_route_dump : visit_as_rows)(text, source_name, add_entry);
  if (entry_count == 0) throw InputError("{} has no AS number", source_name);
  std::vector<AsEntry> entries;
  entries.reserve(entry_count);
  for (const auto& [peer_count, group] : entries_by_peer_count) {
    entries.insert(entries.end(), group.begin(), group.end());
  }
  return entries;
}

}  // namespace flowstitch

#include "common/address_list/address_list.h"

#include <algorithm>
#include <bit>
#include <cctype>
#include <map>
#include <string>

#include "common/address_list/address_notation.h"
#include "common/base/error.h"
#include "common/formats/row_splitter.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr size_t kSampledRowCount = 1000;
// Lesser numbers beside an address with host bits are usually scores.
constexpr uint32_t kMinLikelyPrefixLength = 16;
constexpr uint32_t kAddressCountUnit = 256;
constexpr std::string_view kColumnHint = "or select one column with --prefix-column";

using CellPointers = std::vector<const ListCell*>;

bool is_single_address(const ListCell& cell) {
  return cell.range && cell.range->first == cell.range->last &&
         cell.text.find('/') == std::string::npos;
}

// 255.255.255.0 and 0.0.0.255 are masks if they follow an address.
bool is_dotted_mask(const ListCell& cell) {
  return (cell.text.starts_with("255.") || cell.text.starts_with("0.")) &&
         try_parse_prefix_length(cell.text, 4);
}

// A column such as content_length may measure something else.
bool has_prefix_length_name(const ListCell& cell) {
  return cell.column == "length" || cell.column == "len" ||
         (cell.has_name_word({"length", "len"}) &&
          cell.has_name_word({"prefix", "pfx", "cidr", "net", "network", "subnet", "netblock",
                              "block", "route", "bit"}));
}

bool is_explicit_length(const ListCell& cell) {
  if (cell.text.empty()) return false;
  if (cell.has_name_word({"mask", "netmask", "wildcard", "prefixlen", "masklen"})) return true;
  if (cell.range) return is_dotted_mask(cell);
  return has_prefix_length_name(cell) ||
         (cell.text.find_first_not_of("0123456789/") == std::string::npos &&
          ((cell.text.starts_with('/') && cell.text != "/") ||
           cell.has_name_word({"prefix", "cidr", "bits", "netblock", "subnet"})));
}

CellPointers find_address_cells(ListRow row) {
  CellPointers cells;
  for (const ListCell& cell : row) {
    if (cell.range) cells.push_back(&cell);
  }
  const auto is_mask = [](const ListCell* cell) { return is_explicit_length(*cell); };
  if (cells.size() == 2 && is_mask(cells[0]) != is_mask(cells[1])) std::erase_if(cells, is_mask);
  return cells;
}

std::optional<AddressRange> find_aligned_prefix(const NumericAddress& first,
                                                std::string_view text) {
  const std::optional<uint32_t> length = try_parse_prefix_length(text, first.ip_version);
  if (!length) return std::nullopt;
  const AddressRange prefix = make_prefix_range(first, *length);
  return prefix.first == first ? std::optional(prefix) : std::nullopt;
}

// The aligned IPv4 block that starts at `first`, if `text` is its number of addresses.
std::optional<AddressRange> find_counted_block(const NumericAddress& first, std::string_view text) {
  const uint32_t count = try_parse_decimal(text).value_or(0);
  const __uint128_t start = convert_to_integer(first);
  const uint32_t alignment = count < kAddressCountUnit ? std::bit_ceil(count) : kAddressCountUnit;
  if (first.ip_version != 4 || count == 0 || (start | count) % alignment != 0 ||
      start + count - 1 > UINT32_MAX) {
    return std::nullopt;
  }
  return AddressRange{first, convert_to_address(4, start + count - 1)};
}

// Whether `text` is a number of addresses that cannot be a prefix length or a small score.
bool is_large_address_count(const NumericAddress& first, std::string_view text) {
  return try_parse_decimal(text) >= kAddressCountUnit && find_counted_block(first, text);
}

bool is_likely_block_size(const NumericAddress& first, const ListCell& cell) {
  if (find_aligned_prefix(first, cell.text) || is_large_address_count(first, cell.text)) {
    return !cell.has_name_word({"port"});
  }
  const bool is_small_address_count =
      try_parse_decimal(cell.text) > kIpv4BitCount && find_counted_block(first, cell.text);
  return !cell.is_named() && first.ip_version == 4 &&
         (try_parse_prefix_length(cell.text, 4) >= kMinLikelyPrefixLength ||
          is_small_address_count);
}

std::optional<AddressRange> find_two_column_range(const ListCell* first, const ListCell* last) {
  if (!is_single_address(*first) || !is_single_address(*last)) return std::nullopt;
  const auto is_end = [](const ListCell* cell) {
    return cell->has_name_word({"end", "endip", "last", "to", "stop", "broadcast", "high", "max"});
  };
  if (is_end(first)) std::swap(first, last);
  if (is_end(last)) return parse_range_notation(first->text + '-' + last->text);
  const AddressRange range{first->range->first, last->range->first};
  const bool has_common_first_byte = range.first.high >> 56 == range.last.high >> 56;
  const bool has_block_bounds = convert_to_integer(range.first) % kAddressCountUnit == 0 &&
                                (convert_to_integer(range.last) + 1) % kAddressCountUnit == 0;
  const bool is_range = !last->is_named() && last == first + 1 && range.first <= range.last &&
                        range.first.ip_version == range.last.ip_version &&
                        (has_common_first_byte || has_block_bounds);
  return is_range ? std::optional(range) : std::nullopt;
}

// Whether the first word of `text` is a mistyped IPv4 address, prefix or range.
bool resembles_ipv4_address(std::string_view text) {
  const std::string_view word = text.substr(0, text.find(' '));
  return std::ranges::count(word, '.') >= 3 &&
         word.find_first_not_of("0123456789./-*") == std::string_view::npos;
}

void check_not_hosts_file(ListRow row) {
  if (row.size() >= 2 && (row[0].text == "0.0.0.0" || row[0].text == "127.0.0.1") &&
      row[1].text.find('.') != std::string::npos &&
      std::isalpha(static_cast<unsigned char>(row[1].text.back())) != 0) {
    throw InputError("this is a hosts file; flows have no host names such as {}",
                     quote_text(row[1].text));
  }
}

void visit_rows(const AddressListSource& source, const ListRowHandler& handle_row) {
  const std::string_view text = remove_byte_order_mark(source.text);
  if (is_json_list(text)) return visit_json_rows(text, source.name, handle_row);
  if (is_delegation_file(text)) return visit_delegation_rows(text, source.name, handle_row);
  visit_text_rows(text, source.name, handle_row);
}

// Passes each row, or only its cell of `column` unless that is empty.
void visit_column_rows(const AddressListSource& source, const std::string& column,
                       const ListRowHandler& handle_row) {
  visit_rows(source, [&](ListRow row) {
    if (column.empty()) return handle_row(row);
    const auto cell = std::ranges::find(row, column, &ListCell::column);
    return handle_row({cell, cell == row.end() ? cell : cell + 1});
  });
}

// The column of the first entry, by which the rows before that entry are judged too.
std::optional<std::string> find_first_address_column(const AddressListSource& source,
                                                     const std::string& column) {
  std::optional<std::string> address_column;
  visit_column_rows(source, column, [&](ListRow row) {
    if (const CellPointers cells = find_address_cells(row); !cells.empty()) {
      address_column = cells[0]->column;
    }
    return !address_column;
  });
  return address_column;
}

struct BlockSizeColumn {
  std::string name;                 // Empty if the list has none.
  bool has_address_counts = false;  // For IPv4. An IPv6 row always has a prefix length.
};

// The column that holds a block size in most of the first rows with a number, whatever its name.
BlockSizeColumn find_block_size_column(const AddressListSource& source) {
  struct Evidence {
    size_t match_count = 0;
    bool has_address_counts = false;
  };
  std::map<std::string, Evidence> columns;
  size_t row_count = 0;
  size_t sampled_count = 0;
  visit_rows(source, [&](ListRow row) {
    const CellPointers addresses = find_address_cells(row);
    bool has_number = false;
    if (addresses.size() == 1 && is_single_address(*addresses[0])) {
      const NumericAddress& first = addresses[0]->range->first;
      for (const ListCell& cell : row) {
        if (!try_parse_decimal(cell.text)) continue;
        has_number = true;
        columns[cell.column].match_count += is_likely_block_size(first, cell);
        columns[cell.column].has_address_counts |= is_large_address_count(first, cell.text);
      }
    }
    sampled_count += has_number;
    row_count += !addresses.empty();
    return sampled_count < kSampledRowCount && row_count < kMaxAddressListSize;
  });
  for (const auto& [name, evidence] : columns) {
    if (2 * evidence.match_count > sampled_count) return {name, evidence.has_address_counts};
  }
  return {};
}

// Turns rows into entries.
class EntryReader {
 public:
  EntryReader(std::string address_column, BlockSizeColumn block_size_column, bool has_next_hops,
              const ListEntryHandler& handle_entry)
      : address_column_(std::move(address_column)),
        block_size_column_(std::move(block_size_column)),
        has_next_hops_(has_next_hops),
        handle_entry_(handle_entry) {}

  void read_row(ListRow row) {
    check_cells(row);
    CellPointers addresses = find_address_cells(row);
    if (addresses.empty()) return check_skipped_row(row);
    if (has_next_hops_ && addresses.size() == 2 && is_single_address(*addresses[0]) &&
        !is_single_address(*addresses[1])) {
      addresses.erase(addresses.begin());
    }
    address_column_ = addresses[0]->column;
    if (addresses.size() == 1) return read_address(row, *addresses[0]);
    const bool is_enumeration = addresses.size() == row.size() && !row.back().is_named();
    if (addresses.size() == 2) {
      if (const auto range = find_two_column_range(addresses[0], addresses[1])) {
        return add_entry(*range, row, addresses);
      }
    }
    if (!is_enumeration) {
      throw InputError("columns {} and {} both hold addresses; name them start and end, {}",
                       addresses[0]->column, addresses[1]->column, kColumnHint);
    }
    for (const ListCell* cell : addresses) handle_entry_(*cell->range, {});
  }

 private:
  // A row may leave its address blank, and mention another one in a note.
  void check_skipped_row(ListRow row) const {
    if (std::ranges::count(row, address_column_, &ListCell::column) > 0) return;
    for (const ListCell& cell : row) {
      if (!find_mentioned_address(cell.text)) continue;
      throw InputError(
          "{} in column {} is not an IP address, but mentions an address; correct it, {}",
          quote_text(cell.text), cell.column, kColumnHint);
    }
  }

  void check_cells(ListRow row) const {
    check_not_hosts_file(row);
    // The optional fields of a route precede its prefix, so the address column varies.
    const bool is_route = has_next_hops_ && !row.empty() && row.back().range;
    for (const ListCell& cell : row) {
      if (cell.range || cell.text.empty()) continue;
      if ((cell.column == address_column_ && !is_route) || resembles_ipv4_address(cell.text)) {
        parse_range_notation(cell.text);
      }
    }
  }

  void read_address(ListRow row, const ListCell& address) const {
    const auto size_cell = std::ranges::find_if(row, [&](const ListCell& cell) {
      return &cell != &address && !cell.text.empty() &&
             (is_explicit_length(cell) || cell.has_name_word({"length", "len"}) ||
              (&cell == &address + 1 && !cell.is_named() && is_spreadsheet_error(cell.text)) ||
              cell.column == block_size_column_.name);
    });
    if (size_cell == row.end() || !is_single_address(address)) {
      return add_entry(*address.range, row, {&address});
    }
    const std::string_view size = size_cell->text;
    const NumericAddress& first = address.range->first;
    const bool is_count = block_size_column_.has_address_counts && first.ip_version == 4;
    const std::optional<AddressRange> block =
        is_explicit_length(*size_cell)
            ? parse_range_notation(
                  fmt::format("{}/{}", address.text, size.substr(size.starts_with('/'))))
            : (is_count ? find_counted_block : find_aligned_prefix)(first, size);
    if (!block && is_count) {
      throw InputError(
          "column {} holds numbers of addresses, but no block of {:.20} starts at {}; "
          "write the row as a range, {}",
          size_cell->column, size, address.text, kColumnHint);
    }
    if (!block) {
      throw InputError(
          "column {} resembles a prefix length, but {}/{:.20} is not a network; name it mask, {}",
          size_cell->column, address.text, size, kColumnHint);
    }
    add_entry(*block, row, {&address, &*size_cell});
  }

  void add_entry(const AddressRange& range, ListRow row, const CellPointers& used_cells) const {
    CellPointers other_cells;
    for (const ListCell& cell : row) {
      if (std::ranges::count(used_cells, &cell) == 0) other_cells.push_back(&cell);
    }
    handle_entry_(range, other_cells);
  }

  std::string address_column_;  // That of the last entry, or else of the first.
  BlockSizeColumn block_size_column_;
  bool has_next_hops_;
  const ListEntryHandler& handle_entry_;
};

}  // namespace

void visit_address_list(const AddressListSource& source, const ListEntryHandler& handle_entry) {
  if (source.text.find('\0') != std::string_view::npos) {
    throw InputError("{} contains NUL bytes; save it as CSV in UTF-8", source.name);
  }
  const std::string column = normalize_name(source.column);
  const std::optional<std::string> address_column = find_first_address_column(source, column);
  EntryReader reader(address_column.value_or(""),
                     column.empty() ? find_block_size_column(source) : BlockSizeColumn(),
                     source.has_next_hops, handle_entry);
  visit_column_rows(source, column, [&](ListRow row) {
    reader.read_row(row);
    return true;
  });
  if (!address_column && !is_empty_list(remove_byte_order_mark(source.text))) {
    throw InputError("{} has no IP address{}", source.name,
                     column.empty() ? "" : " in column " + column);
  }
}

std::vector<AddressRange> parse_address_list(const AddressListSource& source) {
  std::vector<AddressRange> ranges;
  visit_address_list(source, [&](const AddressRange& range, const CellPointers& /*other_cells*/) {
    if (ranges.size() == kMaxAddressListSize) {
      throw InputError("the list exceeds the limit of {} entries", kMaxAddressListSize);
    }
    ranges.push_back(range);
  });
  return ranges;
}

}  // namespace flowstitch

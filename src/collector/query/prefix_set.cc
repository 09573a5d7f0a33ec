#include "collector/query/prefix_set.h"

#include <algorithm>

#include "common/base/error.h"
#include "common/formats/table_reader.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kBlocksPerRange = 64;

TableSchema make_list_schema() {
  return {.columns = {{"prefix",
                       {"prefixes", "cidr", "network", "subnet", "address", "addresses", "ip",
                        "ip_address", "indicator"}}},
          .is_header_optional = true};
}

void check_list_size(size_t prefix_count) {
  if (prefix_count == 0) throw InputError("the prefix list is empty");
  if (prefix_count > kMaxPrefixListSize) {
    throw InputError("the prefix list exceeds the limit of {} entries", kMaxPrefixListSize);
  }
}

}  // namespace

std::vector<AddressRange> parse_prefix_list(std::string_view text) {
  std::vector<AddressRange> ranges;
  parse_table(text, "prefix list", make_list_schema(), [&](const TableRow& row) {
    if (!row.has_value(0)) return;
    ranges.push_back(parse_address_range(row.get_text(0)));
    check_list_size(ranges.size());
  });
  check_list_size(ranges.size());
  return ranges;
}

std::string read_prefix_file(const std::string& path) {
  std::string list;
  size_t prefix_count = 0;
  read_table(path, make_list_schema(), [&](const TableRow& row) {
    if (!row.has_value(0)) return;
    parse_address_range(row.get_text(0));  // An error here names the file and the line.
    check_list_size(++prefix_count);
    list.append(row.get_text(0)).push_back('\n');
  });
  check_list_size(prefix_count);
  return list;
}

PrefixSet::PrefixSet(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::first);
  for (const AddressRange& range : ranges) {
    if (ranges_.empty() || ranges_.back().last < range.first) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
  }
  occupied_blocks_.resize(std::bit_ceil(ranges_.size()) * kBlocksPerRange);
  block_shift_ = 64 - std::countr_zero(occupied_blocks_.size());
  for (const AddressRange& range : ranges_) {
    for (size_t index = get_block_index(range.first); index <= get_block_index(range.last);
         ++index) {
      occupied_blocks_[index] = true;
    }
  }
}

std::vector<NumericAddress> PrefixSet::list_addresses(size_t max_count) const {
  std::vector<NumericAddress> addresses;
  for (const AddressRange& range : ranges_) {
    __uint128_t value = convert_to_integer(range.first);
    do {
      if (addresses.size() == max_count) return {};
      addresses.push_back(convert_to_address(range.first.ip_version, value++));
    } while (addresses.back() != range.last);
  }
  return addresses;
}

}  // namespace flowstitch::collector

#include "common/address_list/as_table.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <queue>

#include "common/address_list/address_notation.h"
#include "common/address_list/as_rows.h"
#include "common/address_list/maxmind_reader.h"
#include "common/base/file.h"
#include "common/batch/byte_io.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

// The magic and the format version. Each boundary follows as its IP version (1 byte), address (4 or
// 16 bytes) and AS number (4 bytes).
constexpr std::string_view kEncodedTableHeader("FSAS\1\0\0\0", 8);
constexpr size_t kEncodedIpv4BoundaryBytes = 9;

}  // namespace

std::optional<uint32_t> try_parse_as_number(std::string_view text) {
  if (text.starts_with('{')) text = text.substr(1, text.find_first_of(",}") - 1);
  if (text.starts_with("AS") || text.starts_with("as")) text = trim_spaces(text.substr(2));
  return try_parse_decimal(text.substr(0, text.find_first_of("_,")));
}

AsTable::AsTable(std::vector<AsEntry> entries) {
  entries.insert(entries.begin(), {{make_prefix_range({4}, 0)}, {make_prefix_range({6}, 0)}});
  std::ranges::stable_sort(entries, [](const AsEntry& left, const AsEntry& right) {
    return left.range.first != right.range.first ? left.range.first < right.range.first
                                                 : left.range.last > right.range.last;
  });
  // The smallest of the entries that contain the current address is on top, or the last of equally
  // small ones. An entry that has ended is removed once it reaches the top.
  const auto has_lower_priority = [](const AsEntry* left, const AsEntry* right) {
    const auto get_size = [](const AsEntry* entry) {
      return convert_to_integer(entry->range.last) - convert_to_integer(entry->range.first);
    };
    return get_size(left) != get_size(right) ? get_size(left) > get_size(right) : left < right;
  };
  std::priority_queue open_entries(has_lower_priority, std::vector<const AsEntry*>());
  const auto close_smallest_entry = [&] {
    const NumericAddress last = open_entries.top()->range.last;
    while (!open_entries.empty() && open_entries.top()->range.last <= last) open_entries.pop();
    if (open_entries.empty()) return;
    add_boundary(convert_to_address(last.ip_version, convert_to_integer(last) + 1),
                 open_entries.top()->as_number);
  };
  for (const AsEntry& entry : entries) {
    while (!open_entries.empty() && open_entries.top()->range.last < entry.range.first) {
      close_smallest_entry();
    }
    open_entries.push(&entry);
    add_boundary(entry.range.first, open_entries.top()->as_number);
  }
  while (!open_entries.empty()) close_smallest_entry();
  build_slots();
}

void AsTable::add_boundary(const NumericAddress& first, uint32_t as_number) {
  if (!boundaries_.empty() && boundaries_.back().first == first) boundaries_.pop_back();
  if (boundaries_.empty() || boundaries_.back().as_number != as_number) {
    boundaries_.push_back({first, as_number});
  }
}

void AsTable::build_slots() {
  const size_t slot_count = std::bit_ceil(boundaries_.size() + 2);
  slot_shift_ = 64 - std::countr_zero(slot_count);
  slot_begins_.resize(slot_count + 1);
  for (const Boundary& boundary : boundaries_) ++slot_begins_[get_slot(boundary.first) + 1];
  std::partial_sum(slot_begins_.begin(), slot_begins_.end(), slot_begins_.begin());
}

uint32_t AsTable::find_as_number(const NumericAddress& address) const {
  const size_t slot = get_slot(address);
  const auto next = std::ranges::upper_bound(boundaries_.begin() + slot_begins_[slot],
                                             boundaries_.begin() + slot_begins_[slot + 1], address,
                                             {}, &Boundary::first);
  return next == boundaries_.begin() ? 0 : std::prev(next)->as_number;
}

void AsTable::find_as_numbers(std::span<const NumericAddress> addresses,
                              uint64_t* as_numbers) const {
  for (const NumericAddress& address : addresses) {
    const uint32_t begin = slot_begins_[get_slot(address)];
    __builtin_prefetch(boundaries_.data() + begin);
    __builtin_prefetch(boundaries_.data() + begin - (begin > 0));
  }
  for (const NumericAddress& address : addresses) *as_numbers++ = find_as_number(address);
}

std::string AsTable::encode_table() const {
  std::string bytes(kEncodedTableHeader);
  for (const auto& [first, as_number] : boundaries_) {
    const IpAddress address = first.get_bytes();
    append_value(static_cast<uint8_t>(first.ip_version), bytes);
    bytes.append(address.begin(), address.begin() + get_address_bit_count(first.ip_version) / 8);
    append_value(as_number, bytes);
  }
  return bytes;
}

AsTable AsTable::decode_table(std::string_view bytes) {
  AsTable table;
  table.boundaries_.reserve(bytes.size() / kEncodedIpv4BoundaryBytes);
  for (ByteCursor cursor(bytes); cursor.get_remaining_size() > 0;) {
    const auto ip_version = cursor.read_value<uint8_t>();
    if (ip_version != 4 && ip_version != 6)
      throw InputError("the encoded AS table has IP version {}", ip_version);
    const size_t size = get_address_bit_count(ip_version) / 8;
    if (cursor.get_remaining_size() < size + sizeof(uint32_t)) {
      throw InputError("the encoded AS table is truncated");
    }
    IpAddress address{};
    std::copy_n(cursor.read_bytes(size), size, address.begin());
    const NumericAddress first = make_numeric_address(address, ip_version);
    if (!table.boundaries_.empty() && first <= table.boundaries_.back().first) {
      throw InputError("the encoded AS table is not sorted");
    }
    table.boundaries_.push_back({first, cursor.read_value<uint32_t>()});
  }
  table.build_slots();
  return table;
}

AsTable AsTable::parse_table(std::string_view bytes, std::string_view source_name) {
  if (bytes.starts_with(kEncodedTableHeader)) {
    return decode_table(bytes.substr(kEncodedTableHeader.size()));
  }
  return AsTable(parse_as_entries(bytes, source_name));
}

AsTable AsTable::read_table(const std::string& path) {
  const std::string bytes = read_file(path, kMaxInputFileBytes);
  return is_maxmind_database(bytes) ? AsTable(read_maxmind_entries(path))
                                    : parse_table(bytes, path);
}

}  // namespace flowstitch

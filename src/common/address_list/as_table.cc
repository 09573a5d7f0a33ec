#include "common/address_list/as_table.h"

#include <algorithm>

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
  std::ranges::stable_sort(entries, [](const AsEntry& left, const AsEntry& right) {
    return left.range.first != right.range.first ? left.range.first < right.range.first
                                                 : left.range.last > right.range.last;
  });
  AddressMapBuilder builder;
  for (const AsEntry& entry : entries) builder.add_range(entry.range, entry.as_number);
  map_ = builder.build_map();
}

std::string AsTable::encode_table() const {
  std::string bytes(kEncodedTableHeader);
  for (const auto& [first, as_number] : map_.list_boundaries()) {
    const IpAddress address = first.get_bytes();
    append_value(static_cast<uint8_t>(first.ip_version), bytes);
    bytes.append(address.begin(), address.begin() + get_address_bit_count(first.ip_version) / 8);
    append_value(as_number, bytes);
  }
  return bytes;
}

AsTable AsTable::decode_table(std::string_view bytes) {
  std::vector<AddressMap::Boundary> boundaries;
  boundaries.reserve(bytes.size() / kEncodedIpv4BoundaryBytes);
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
    if (!boundaries.empty() && first <= boundaries.back().first) {
      throw InputError("the encoded AS table is not sorted");
    }
    boundaries.push_back({first, cursor.read_value<uint32_t>()});
  }
  // A client of release 0.6.0 omits the first IPv6 boundary if it repeats the last IPv4 number.
  const auto ipv6_begin =
      std::ranges::lower_bound(boundaries, NumericAddress{6}, {}, &AddressMap::Boundary::first);
  if (ipv6_begin != boundaries.begin() &&
      (ipv6_begin == boundaries.end() || ipv6_begin->first != NumericAddress{6})) {
    boundaries.insert(ipv6_begin, {{6}, std::prev(ipv6_begin)->value});
  }
  AsTable table;
  table.map_ = AddressMap(boundaries);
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

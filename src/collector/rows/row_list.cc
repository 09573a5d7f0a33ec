#include "collector/rows/row_list.h"

#include <algorithm>
#include <numeric>

namespace flowstitch::collector {

NumericAddress RowList::get_address(Endpoint endpoint, uint32_t row) const {
  const FlowKey& key = rows_[row].key;
  return make_numeric_address(endpoint == Endpoint::kSource ? key.src_addr : key.dst_addr,
                              key.ip_version);
}

const RowList::Addresses& RowList::get_addresses(Endpoint endpoint) const {
  Addresses& addresses = addresses_[static_cast<size_t>(endpoint)];
  if (addresses.dictionary) return addresses;
  std::vector<std::pair<NumericAddress, uint32_t>> sorted;
  for (uint32_t row = 0; row < rows_.size(); ++row)
    sorted.emplace_back(get_address(endpoint, row), row);
  std::ranges::sort(sorted);
  AddressDictionaryBuilder builder;
  addresses.indexes.resize(rows_.size());
  for (const auto& [address, row] : sorted) {
    address.ip_version == 4 ? builder.add_ipv4_address(address.high >> 32)
                            : builder.add_ipv6_address(address.high, address.low);
    addresses.indexes[row] = builder.get_size() - 1;
  }
  builder.append_to(addresses.bytes);
  ByteCursor cursor(addresses.bytes);
  addresses.dictionary = std::make_unique<AddressDictionary>(cursor, rows_.size());
  return addresses;
}

void RowList::select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  rows.resize(end - begin);
  std::iota(rows.begin(), rows.end(), begin);
}

void RowList::read_values(Field field, RowSelection rows, ValueBlock& values) {
  if (is_address_field(field)) {
    const std::vector<uint32_t>& indexes = get_addresses(get_endpoint(field)).indexes;
    std::ranges::transform(rows, values.begin(), [&](uint32_t row) { return indexes[row]; });
  } else {
    std::ranges::transform(rows, values.begin(),
                           [&](uint32_t row) { return get_field_value(field, rows_[row], {}); });
  }
}

void RowList::read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) {
  for (const uint32_t row : rows) *output++ = get_address(endpoint, row);
}

std::span<const FlowRow> RowList::read_rows(RowSelection rows,
                                            std::span<const Field> /*unused_fields*/) {
  if (rows.size() == rows_.size()) return rows_;
  selected_rows_.clear();
  for (const uint32_t row : rows) selected_rows_.push_back(rows_[row]);
  return selected_rows_;
}

}  // namespace flowstitch::collector

#include "collector/rows/row_chunk.h"

#include <algorithm>

namespace flowstitch::collector {

void RowChunk::select_rows_by_address(const EndpointMatches& matches, uint32_t begin, uint32_t end,
                                      std::vector<uint32_t>& rows) {
  select_rows(begin, end, rows);
  const RowMatches is_match = match_addresses(matches, rows);
  size_t kept_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (is_match[index]) rows[kept_count++] = rows[index];
  }
  rows.resize(kept_count);
}

void RowChunk::visit_blocks(const std::function<void(RowSelection rows)>& visit) {
  std::vector<uint32_t> rows;
  for (uint32_t begin = 0, row_count = get_row_count(); begin < row_count; begin += kBlockSize) {
    select_rows(begin, std::min(begin + kBlockSize, row_count), rows);
    if (!rows.empty()) visit(rows);
  }
}

RowMatches RowChunk::match_addresses(const EndpointMatches& matches, RowSelection rows) {
  RowMatches is_match{};
  ValueBlock dictionary_indexes;
  for (const Endpoint endpoint : kEndpoints) {
    const std::span<const uint8_t> is_accepted = matches[static_cast<size_t>(endpoint)];
    if (is_accepted.empty()) continue;
    read_values(get_address_field(endpoint), rows, dictionary_indexes);
    for (size_t index = 0; index < rows.size(); ++index) {
      is_match[index] |= is_accepted[dictionary_indexes[index]];
    }
  }
  return is_match;
}

}  // namespace flowstitch::collector

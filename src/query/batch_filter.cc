#include "query/batch_filter.h"

#include <algorithm>

namespace flowstitch {
namespace {

// A binary search in a dictionary costs about as much as decoding this many of its addresses.
constexpr size_t kAddressesPerSearch = 64;

constexpr std::array kEndpoints = {Endpoint::kSource, Endpoint::kDestination};

// By dictionary index. Empty if no address matches.
using AddressMatches = std::vector<uint8_t>;
// By position in a RowSelection.
using RowMatches = std::array<bool, kBlockSize>;

AddressMatches search_each_range(const AddressDictionary& dictionary,
                                 std::span<const AddressRange> ranges) {
  AddressMatches matches;
  for (const AddressRange& range : ranges) {
    for (uint32_t index = dictionary.find_lower_bound(range.first);
         index < dictionary.get_size() && dictionary.get_address(index) <= range.last; ++index) {
      matches.resize(dictionary.get_size());
      matches[index] = true;
    }
  }
  return matches;
}

// Both sequences are sorted, so an exponential search continues from the last position.
AddressMatches search_each_address(const AddressDictionary& dictionary,
                                   std::span<const AddressRange> ranges) {
  std::vector<NumericAddress> addresses;
  dictionary.read_all(addresses);
  AddressMatches matches;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const NumericAddress& address = addresses[index];
    size_t step = 1;
    for (; step <= ranges.size() && ranges[step - 1].last < address; step *= 2) {
      ranges = ranges.subspan(step);
    }
    const auto candidates = ranges.first(std::min(step - 1, ranges.size()));
    ranges = {std::ranges::lower_bound(candidates, address, {}, &AddressRange::last), ranges.end()};
    if (ranges.empty()) break;
    if (address < ranges.front().first) continue;
    matches.resize(addresses.size());
    matches[index] = true;
  }
  return matches;
}

AddressMatches match_addresses(const AddressDictionary& dictionary, const PrefixSet& prefixes) {
  const std::vector<AddressRange>& ranges = prefixes.get_ranges();
  return ranges.size() * kAddressesPerSearch < dictionary.get_size()
             ? search_each_range(dictionary, ranges)
             : search_each_address(dictionary, ranges);
}

void keep_matching_rows(const RowMatches& is_match, std::vector<uint32_t>& rows) {
  size_t kept_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[kept_count] = rows[index];
    kept_count += is_match[index];
  }
  rows.resize(kept_count);
}

void filter_by_address(MergedBatch& batch, const std::array<AddressMatches, 2>& matches,
                       std::vector<uint32_t>& rows) {
  RowMatches is_match{};
  ValueBlock dictionary_indexes;
  for (const Endpoint endpoint : kEndpoints) {
    const std::span<const uint8_t> is_accepted = matches[static_cast<size_t>(endpoint)];
    if (is_accepted.empty()) continue;
    batch.read_address_indexes(endpoint, rows, dictionary_indexes.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      is_match[index] |= is_accepted[dictionary_indexes[index]];
    }
  }
  keep_matching_rows(is_match, rows);
}

void filter_by_value(MergedBatch& batch, const ValueCondition& condition,
                     std::vector<uint32_t>& rows) {
  if (rows.empty()) return;
  RowMatches is_match{};
  ValueBlock values;
  const size_t value_count = condition.is_accepted.size();
  for (const BatchColumn column : condition.columns) {
    batch.read_column(column, rows, values.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      is_match[index] |= values[index] < value_count && condition.is_accepted[values[index]];
    }
  }
  keep_matching_rows(is_match, rows);
}

}  // namespace

void filter_batch(MergedBatch& batch, const RowFilter& filter,
                  const std::function<void(RowSelection rows)>& handle_rows) {
  const BatchReader& reader = batch.get_reader();
  if (!filter.routers.empty() &&
      std::ranges::count(filter.routers, reader.get_info().router) == 0) {
    return;
  }
  std::vector<std::array<AddressMatches, 2>> address_matches;
  for (const AddressCondition& condition : filter.address_conditions) {
    auto& [sources, destinations] = address_matches.emplace_back();
    if (condition.matches_source)
      sources = match_addresses(reader.get_sources(), condition.prefixes);
    if (condition.matches_destination) {
      destinations = match_addresses(reader.get_destinations(), condition.prefixes);
    }
    if (sources.empty() && destinations.empty()) return;
  }
  std::vector<uint32_t> rows;
  for (uint32_t begin = 0; begin < reader.get_record_count(); begin += kBlockSize) {
    batch.select_rows(begin, std::min(begin + kBlockSize, reader.get_record_count()), rows);
    for (const auto& matches : address_matches) filter_by_address(batch, matches, rows);
    for (const auto& condition : filter.value_conditions) filter_by_value(batch, condition, rows);
    if (!rows.empty()) handle_rows(rows);
  }
}

}  // namespace flowstitch

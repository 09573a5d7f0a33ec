#include "collector/query/batch_filter.h"

#include <algorithm>

#include "common/batch/binary_search.h"

namespace flowstitch::collector {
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
AddressMatches search_each_address(const AddressDictionary& dictionary, const PrefixSet& prefixes) {
  std::span<const AddressRange> ranges = prefixes.get_ranges();
  AddressMatches matches;
  dictionary.visit_addresses([&, next_index = size_t{0}](const NumericAddress& address) mutable {
    const size_t index = next_index++;
    if (!prefixes.may_contain(address)) return;
    size_t step = 1;
    for (; step <= ranges.size() && ranges[step - 1].last < address; step *= 2) {
      ranges = ranges.subspan(step);
    }
    const auto candidates = ranges.first(std::min(step - 1, ranges.size()));
    ranges = {std::ranges::lower_bound(candidates, address, {}, &AddressRange::last), ranges.end()};
    if (ranges.empty() || address < ranges.front().first) return;
    matches.resize(dictionary.get_size());
    matches[index] = true;
  });
  return matches;
}

AddressMatches match_addresses(const AddressDictionary& dictionary, const PrefixSet& prefixes) {
  const std::vector<AddressRange>& ranges = prefixes.get_ranges();
  return ranges.size() * kAddressesPerSearch < dictionary.get_size()
             ? search_each_range(dictionary, ranges)
             : search_each_address(dictionary, prefixes);
}

AddressMatches match_buckets(const AddressDictionary& dictionary,
                             const BucketCondition& condition) {
  AddressMatches matches(dictionary.get_size());
  dictionary.visit_addresses([match = matches.data(), is_accepted = condition.is_accepted.data()](
                                 const NumericAddress& address) mutable {
    *match++ = is_accepted[BucketCondition::get_bucket(address)];
  });
  return matches;
}

// Appends the rows in [begin, end) whose source is accepted. Each source is one run of rows.
void find_rows_by_source(const BatchReader& reader, const AddressMatches& matches, uint32_t begin,
                         uint32_t end, std::vector<uint32_t>& rows) {
  const std::string_view is_accepted(
      reinterpret_cast<const char*>(matches.data()),
      std::min<size_t>(matches.size(), reader.get_source_index(end - 1) + 1));
  for (uint32_t row = begin; row < end;) {
    const size_t source = is_accepted.find('\1', reader.get_source_index(row));
    if (source == std::string_view::npos) return;
    const auto is_before = [&](uint32_t other) { return reader.get_source_index(other) < source; };
    if (is_before(row)) row = find_partition_point(row, end - 1, is_before);
    rows.push_back(row++);
  }
}

// Replaces `rows` with those in [begin, end) that have a matching address. Much cheaper than
// filter_by_address on all rows if few match.
void find_rows_by_address(const BatchReader& reader, const std::array<AddressMatches, 2>& matches,
                          uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  rows.clear();
  if (!matches[0].empty()) find_rows_by_source(reader, matches[0], begin, end, rows);
  if (const std::span<const uint8_t> is_accepted = matches[1]; !is_accepted.empty()) {
    const auto source_match_count = std::ssize(rows);
    ValueBlock indexes;
    reader.get_column(BatchColumn::kDestinationIndex)
        .read_range(begin, end - begin, indexes.data());
    for (uint32_t offset = 0; offset < end - begin; ++offset) {
      if (indexes[offset] < is_accepted.size() && is_accepted[indexes[offset]])
        rows.push_back(begin + offset);
    }
    std::inplace_merge(rows.begin(), rows.begin() + source_match_count, rows.end());
    rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  }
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
  if (const std::optional<BucketCondition>& condition = filter.bucket_condition) {
    address_matches.emplace_back()[static_cast<size_t>(condition->endpoint)] =
        match_buckets(batch.get_dictionary(condition->endpoint), *condition);
  }

  std::vector<uint32_t> rows;
  for (uint32_t begin = 0; begin < reader.get_record_count(); begin += kBlockSize) {
    const uint32_t end = std::min(begin + kBlockSize, reader.get_record_count());
    if (address_matches.empty()) {
      batch.select_rows(begin, end, rows);
    } else {
      find_rows_by_address(reader, address_matches[0], begin, end, rows);
      batch.remove_secondary_rows(rows);
    }
    for (size_t index = 1; index < address_matches.size() && !rows.empty(); ++index) {
      filter_by_address(batch, address_matches[index], rows);
    }
    for (const auto& condition : filter.value_conditions) filter_by_value(batch, condition, rows);
    if (!rows.empty()) handle_rows(rows);
  }
}

}  // namespace flowstitch::collector

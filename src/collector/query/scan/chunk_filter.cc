#include "collector/query/scan/chunk_filter.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// A binary search in a dictionary costs about as much as decoding this many of its addresses.
constexpr size_t kAddressesPerSearch = 64;

// By dictionary index. Empty if no address matches.
using AddressMatches = std::vector<uint8_t>;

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

RowMatches match_each_row(RowChunk& chunk, const AddressTest& test, RowSelection rows) {
  RowMatches is_match{};
  thread_local AddressBlock addresses;  // Clearing one would take longer than a few rows do.
  for (const Endpoint endpoint : kEndpoints) {
    if (!(endpoint == Endpoint::kSource ? test.matches_source : test.matches_destination)) continue;
    chunk.read_addresses(endpoint, rows, addresses.data());
    for (size_t index = 0; index < rows.size(); ++index)
      is_match[index] = is_match[index] || test.prefixes.contains(addresses[index]);
  }
  return is_match;
}

// A condition, with the parts that depend only on one chunk's constants and dictionaries evaluated.
class BoundCondition {
 public:
  BoundCondition(const Condition& condition, const RowChunk& chunk) : condition_(&condition) {
    std::optional<bool> constant;
    if (const auto* operands = std::get_if<Conjunction>(&condition.test)) {
      constant = bind_operands(*operands, chunk);
    } else if (const auto* address_test = std::get_if<AddressTest>(&condition.test)) {
      has_dictionaries_ =
          chunk.find_dictionary(address_test->matches_source ? Endpoint::kSource
                                                             : Endpoint::kDestination) != nullptr;
      if (has_dictionaries_) constant = bind_addresses(*address_test, chunk);
    } else if (const auto& test = std::get<ValueTest>(condition.test);
               const auto value = chunk.find_constant(test.field)) {
      constant = test.values.contains(*value);
    }
    if (constant) constant_result_ = *constant != condition.is_negated;
  }

  bool can_match() const { return constant_result_ != false; }

  // Removes an address test that every matching row passes, if there is one, and returns it.
  std::optional<EndpointMatches> take_required_addresses() {
    if (constant_result_ || condition_->is_negated) return std::nullopt;
    if (has_dictionaries_) {
      constant_result_ = true;
      return std::move(address_matches_);
    }
    for (BoundCondition& operand : operands_) {
      if (auto matches = operand.take_required_addresses()) return matches;
    }
    return std::nullopt;
  }

  // Removes the rows that do not match. Requires can_match().
  void filter_rows(FieldReader& reader, std::vector<uint32_t>& rows) const {
    if (constant_result_ || rows.empty()) return;
    if (!operands_.empty() && !condition_->is_negated) return filter_by_operands(reader, rows);
    const RowMatches is_match = evaluate_test(reader, rows);
    const bool is_negated = condition_->is_negated;
    size_t kept_count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      rows[kept_count] = rows[index];
      kept_count += is_match[index] != is_negated;
    }
    rows.resize(kept_count);
  }

 private:
  // Both return the result of the test if it is the same for all rows.
  std::optional<bool> bind_operands(const Conjunction& operands, const RowChunk& chunk) {
    for (const Condition& operand : operands) {
      BoundCondition bound(operand, chunk);
      if (!bound.can_match()) return false;
      if (!bound.constant_result_) operands_.push_back(std::move(bound));
    }
    return operands_.empty() ? std::optional(true) : std::nullopt;
  }

  std::optional<bool> bind_addresses(const AddressTest& test, const RowChunk& chunk) {
    auto& [sources, destinations] = address_matches_;
    if (test.matches_source)
      sources = match_addresses(*chunk.find_dictionary(Endpoint::kSource), test.prefixes);
    if (test.matches_destination) {
      destinations = match_addresses(*chunk.find_dictionary(Endpoint::kDestination), test.prefixes);
    }
    return sources.empty() && destinations.empty() ? std::optional(false) : std::nullopt;
  }

  void filter_by_operands(FieldReader& reader, std::vector<uint32_t>& rows) const {
    for (const BoundCondition& operand : operands_) operand.filter_rows(reader, rows);
  }

  // Ignores Condition::is_negated.
  RowMatches evaluate_test(FieldReader& reader, RowSelection rows) const {
    RowMatches is_match{};
    if (const auto* test = std::get_if<ValueTest>(&condition_->test)) {
      ValueBlock values;
      reader.read_values(test->field, rows, values);
      test->values.match_values({values.data(), rows.size()}, is_match.data());
    } else if (has_dictionaries_) {
      is_match = reader.get_chunk().match_addresses(address_matches_, rows);
    } else if (const auto* address_test = std::get_if<AddressTest>(&condition_->test)) {
      is_match = match_each_row(reader.get_chunk(), *address_test, rows);
    } else {
      std::vector<uint32_t> matching_rows(rows.begin(), rows.end());
      filter_by_operands(reader, matching_rows);
      for (size_t index = 0, found_count = 0; found_count < matching_rows.size(); ++index) {
        is_match[index] = rows[index] == matching_rows[found_count];
        found_count += is_match[index];
      }
    }
    return is_match;
  }

  const Condition* condition_;
  std::optional<bool> constant_result_;  // Set if it is the same for all rows.
  bool has_dictionaries_ = false;  // Only for an address test, which then has address_matches_.
  EndpointMatches address_matches_;
  std::vector<BoundCondition> operands_;  // Those without a constant result.
};

}  // namespace

void filter_chunk(FieldReader& reader, const Condition& filter,
                  const std::function<void(RowSelection rows)>& handle_rows) {
  RowChunk& chunk = reader.get_chunk();
  BoundCondition condition(filter, chunk);
  if (!condition.can_match()) return;
  const auto required_addresses = condition.take_required_addresses();
  const uint32_t row_count = chunk.get_row_count();
  std::vector<uint32_t> rows;
  for (uint32_t begin = 0; begin < row_count; begin += kBlockSize) {
    const uint32_t end = std::min(begin + kBlockSize, row_count);
    if (required_addresses) {
      chunk.select_rows_by_address(*required_addresses, begin, end, rows);
    } else {
      chunk.select_rows(begin, end, rows);
    }
    condition.filter_rows(reader, rows);
    if (!rows.empty()) handle_rows(rows);
  }
}

}  // namespace flowstitch::collector

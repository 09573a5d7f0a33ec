#include "collector/query/scan/batch_filter.h"

#include <algorithm>

#include "common/batch/binary_search.h"

namespace flowstitch::collector {
namespace {

// A binary search in a dictionary costs about as much as decoding this many of its addresses.
constexpr size_t kAddressesPerSearch = 64;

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
// match_rows_by_address on all rows if few match.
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

void match_rows_by_address(MergedBatch& batch, const std::array<AddressMatches, 2>& matches,
                           RowSelection rows, RowMatches& is_match) {
  ValueBlock dictionary_indexes;
  for (const Endpoint endpoint : kEndpoints) {
    const std::span<const uint8_t> is_accepted = matches[static_cast<size_t>(endpoint)];
    if (is_accepted.empty()) continue;
    batch.read_address_indexes(endpoint, rows, dictionary_indexes.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      is_match[index] |= is_accepted[dictionary_indexes[index]];
    }
  }
}

// A condition, with the parts that depend only on one batch's header and dictionaries evaluated.
class BoundCondition {
 public:
  BoundCondition(const Condition& condition, const BatchReader& batch) : condition_(&condition) {
    std::optional<bool> constant;
    if (const auto* operands = std::get_if<Conjunction>(&condition.test)) {
      constant = bind_operands(*operands, batch);
    } else if (const auto* address_test = std::get_if<AddressTest>(&condition.test)) {
      constant = bind_addresses(*address_test, batch);
    } else if (const auto& test = std::get<ValueTest>(condition.test);
               test.field == Field::kRouter) {
      constant = test.values.contains(batch.get_info().router);
    }
    if (constant) constant_result_ = *constant != condition.is_negated;
  }

  bool can_match() const { return constant_result_ != false; }

  // Removes an address test that every matching row passes, if there is one, and returns it.
  std::optional<std::array<AddressMatches, 2>> take_required_addresses() {
    if (constant_result_ || condition_->is_negated) return std::nullopt;
    if (std::holds_alternative<AddressTest>(condition_->test)) {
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
  std::optional<bool> bind_operands(const Conjunction& operands, const BatchReader& batch) {
    for (const Condition& operand : operands) {
      BoundCondition bound(operand, batch);
      if (!bound.can_match()) return false;
      if (!bound.constant_result_) operands_.push_back(std::move(bound));
    }
    return operands_.empty() ? std::optional(true) : std::nullopt;
  }

  std::optional<bool> bind_addresses(const AddressTest& test, const BatchReader& batch) {
    auto& [sources, destinations] = address_matches_;
    if (test.matches_source) sources = match_addresses(batch.get_sources(), test.prefixes);
    if (test.matches_destination) {
      destinations = match_addresses(batch.get_destinations(), test.prefixes);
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
    } else if (operands_.empty()) {
      match_rows_by_address(reader.get_batch(), address_matches_, rows, is_match);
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
  std::optional<bool> constant_result_;            // Set if it is the same for all rows.
  std::array<AddressMatches, 2> address_matches_;  // By Endpoint.
  std::vector<BoundCondition> operands_;           // Those without a constant result.
};

}  // namespace

void filter_batch(FieldReader& reader, const Condition& filter,
                  const std::function<void(RowSelection rows)>& handle_rows) {
  MergedBatch& batch = reader.get_batch();
  BoundCondition condition(filter, batch.get_reader());
  if (!condition.can_match()) return;
  const auto required_addresses = condition.take_required_addresses();
  const uint32_t record_count = batch.get_reader().get_record_count();
  std::vector<uint32_t> rows;
  for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
    const uint32_t end = std::min(begin + kBlockSize, record_count);
    if (required_addresses) {
      find_rows_by_address(batch.get_reader(), *required_addresses, begin, end, rows);
      batch.remove_secondary_rows(rows);
    } else {
      batch.select_rows(begin, end, rows);
    }
    condition.filter_rows(reader, rows);
    if (!rows.empty()) handle_rows(rows);
  }
}

}  // namespace flowstitch::collector

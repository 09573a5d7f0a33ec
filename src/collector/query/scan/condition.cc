#include "collector/query/scan/condition.h"

#include <algorithm>
#include <numeric>

#include "collector/query/scan/range_union.h"

namespace flowstitch::collector {
namespace {

// A filter with more required ports than this matches most blocks anyway.
constexpr uint64_t kMaxRequiredPortCount = 256;

// Ranges of which every row on which `condition` has the result `expected` meets one.
// `list_ranges(leaf)` returns those of a test that holds, or nothing.
template <typename Range, typename RangeLister>
std::optional<std::vector<Range>> list_required_ranges(const Condition& condition, bool expected,
                                                       const RangeLister& list_ranges) {
  const bool must_hold = expected != condition.is_negated;
  const auto* operands = std::get_if<Conjunction>(&condition.test);
  if (operands == nullptr) return must_hold ? list_ranges(condition) : std::nullopt;
  std::vector<Range> united;
  for (const Condition& operand : *operands) {
    auto ranges = list_required_ranges<Range>(operand, must_hold, list_ranges);
    // Any operand restricts a conjunction that holds, but each may be the reason why one fails.
    if (must_hold == ranges.has_value()) return ranges;
    if (ranges) united.insert(united.end(), ranges->begin(), ranges->end());
  }
  return must_hold ? std::nullopt : std::optional(unite_inclusive_ranges(std::move(united)));
}

// `is_useful(test)` says whether a ValueTest counts.
template <typename Predicate>
std::optional<std::vector<ValueRange>> list_required_values(const Condition& condition,
                                                            Predicate is_useful) {
  return list_required_ranges<ValueRange>(condition, true, [&](const Condition& leaf) {
    const auto* test = std::get_if<ValueTest>(&leaf.test);
    return test && is_useful(*test) ? std::optional(test->values.get_ranges()) : std::nullopt;
  });
}

}  // namespace

ValueSet::ValueSet(std::vector<ValueRange> ranges)
    : ranges_(unite_inclusive_ranges(std::move(ranges))) {
  const uint64_t max_value = ranges_.empty() ? 0 : ranges_.back().last;
  while (max_value >> slot_shift_ > 4 * ranges_.size()) ++slot_shift_;
  slot_begins_.resize((max_value >> slot_shift_) + 2);
  for (const ValueRange& range : ranges_) ++slot_begins_[(range.last >> slot_shift_) + 1];
  std::partial_sum(slot_begins_.begin(), slot_begins_.end(), slot_begins_.begin());
  if (ranges_.size() < 2 || ranges_.back().last > UINT16_MAX) return;
  for (const ValueRange& range : ranges_) {
    is_member_.resize(range.first, false);
    is_member_.resize(range.last + 1, true);
  }
  is_member_.push_back(false);  // Stands for all greater values.
}

bool ValueSet::contains(uint64_t value) const {
  const size_t slot = std::min<uint64_t>(value >> slot_shift_, slot_begins_.size() - 2);
  const auto range = std::ranges::lower_bound(ranges_.begin() + slot_begins_[slot],
                                              ranges_.begin() + slot_begins_[slot + 1], value, {},
                                              &ValueRange::last);
  return range != ranges_.end() && range->first <= value;
}

void ValueSet::match_values(std::span<const uint64_t> values, bool* is_match) const {
  if (ranges_.size() == 1) {
    const ValueRange range = ranges_[0];
    for (const uint64_t value : values)
      *is_match++ = value - range.first <= range.last - range.first;
  } else if (!is_member_.empty()) {
    const uint64_t last_index = is_member_.size() - 1;
    for (const uint64_t value : values) *is_match++ = is_member_[std::min(value, last_index)];
  } else {
    for (const uint64_t value : values) *is_match++ = contains(value);
  }
}

Condition make_value_condition(Field field, std::vector<ValueRange> ranges) {
  return {ValueTest{field, ValueSet(std::move(ranges))}};
}

Condition make_equality_condition(Field field, uint64_t value) {
  return make_value_condition(field, {{value, value}});
}

Condition negate_condition(Condition condition) {
  condition.is_negated = !condition.is_negated;
  return condition;
}

Condition make_conjunction(std::vector<Condition> operands) {
  if (operands.size() == 1) return std::move(operands[0]);
  return {std::move(operands)};
}

Condition make_disjunction(std::vector<Condition> operands) {
  for (Condition& operand : operands) operand.is_negated = !operand.is_negated;
  return negate_condition(make_conjunction(std::move(operands)));
}

bool is_unconditional(const Condition& condition) {
  const auto* operands = std::get_if<Conjunction>(&condition.test);
  return operands != nullptr && operands->empty() && !condition.is_negated;
}

std::vector<Field> list_tested_fields(const Condition& condition) {
  if (const auto* test = std::get_if<ValueTest>(&condition.test)) return {test->field};
  std::vector<Field> fields;
  if (const auto* operands = std::get_if<Conjunction>(&condition.test)) {
    for (const Condition& operand : *operands)
      std::ranges::copy(list_tested_fields(operand), std::back_inserter(fields));
  }
  return fields;
}

std::optional<std::vector<AddressRange>> list_required_addresses(const Condition& condition) {
  return list_required_ranges<AddressRange>(condition, true, [](const Condition& leaf) {
    const auto* test = std::get_if<AddressTest>(&leaf.test);
    return test ? std::optional(test->prefixes.get_ranges()) : std::nullopt;
  });
}

std::optional<std::vector<uint16_t>> list_required_ports(const Condition& condition) {
  const auto ranges = list_required_values(condition, [](const ValueTest& test) {
    uint64_t port_count = 0;
    for (const auto& [first, last] : test.values.get_ranges())
      port_count += std::min(last - first, kMaxRequiredPortCount) + 1;
    return (test.field == Field::kSrcPort || test.field == Field::kDstPort) &&
           port_count <= kMaxRequiredPortCount;
  });
  if (!ranges) return std::nullopt;
  std::vector<uint16_t> ports;
  for (const auto& [first, last] : *ranges) {
    for (uint64_t port = first; port <= std::min<uint64_t>(last, UINT16_MAX); ++port)
      ports.push_back(port);
  }
  return ports;
}

std::optional<std::vector<uint64_t>> list_required_numbers(const Condition& condition,
                                                           Field field) {
  const auto ranges =
      list_required_values(condition, [&](const ValueTest& test) { return test.field == field; });
  if (!ranges) return std::nullopt;
  std::vector<uint64_t> numbers;
  for (const auto& [first, last] : *ranges) {
    if (last - first > UINT16_MAX) return std::nullopt;
    for (uint64_t offset = 0; offset <= last - first; ++offset) numbers.push_back(first + offset);
  }
  return numbers;
}

uint64_t find_min_bytes(const Condition& condition) {
  const auto ranges = list_required_values(condition, [](const ValueTest& test) {
    return test.field == Field::kBytes && !test.values.contains(0);
  });
  return ranges && !ranges->empty() ? ranges->front().first : 0;
}

}  // namespace flowstitch::collector

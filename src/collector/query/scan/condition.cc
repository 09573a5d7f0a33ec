#include "collector/query/scan/condition.h"

#include <algorithm>

#include "collector/query/scan/range_union.h"

namespace flowstitch::collector {
namespace {

// Like list_required_addresses, for the rows on which `condition` has the result `expected`.
std::optional<std::vector<AddressRange>> list_addresses_for_result(const Condition& condition,
                                                                   bool expected) {
  const bool must_hold = expected != condition.is_negated;
  if (const auto* test = std::get_if<AddressTest>(&condition.test); test && must_hold) {
    return test->prefixes.get_ranges();
  }
  const auto* operands = std::get_if<Conjunction>(&condition.test);
  if (operands == nullptr) return std::nullopt;
  std::vector<AddressRange> ranges;
  for (const Condition& operand : *operands) {
    auto addresses = list_addresses_for_result(operand, must_hold);
    // Any operand restricts a conjunction that holds, but each may be the reason why one fails.
    if (must_hold == addresses.has_value()) return addresses;
    if (addresses) ranges.insert(ranges.end(), addresses->begin(), addresses->end());
  }
  return must_hold ? std::nullopt : std::optional(unite_inclusive_ranges(std::move(ranges)));
}

}  // namespace

ValueSet::ValueSet(std::vector<ValueRange> ranges)
    : ranges_(unite_inclusive_ranges(std::move(ranges))) {
  if (ranges_.size() < 2 || ranges_.back().last > UINT16_MAX) return;
  for (const ValueRange& range : ranges_) {
    is_member_.resize(range.first, false);
    is_member_.resize(range.last + 1, true);
  }
  is_member_.push_back(false);  // Stands for all greater values.
}

bool ValueSet::contains(uint64_t value) const {
  const auto range = std::ranges::lower_bound(ranges_, value, {}, &ValueRange::last);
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

bool has_as_test(const Condition& condition) {
  if (const auto* test = std::get_if<ValueTest>(&condition.test)) return is_as_field(test->field);
  const auto* operands = std::get_if<Conjunction>(&condition.test);
  return operands != nullptr && std::ranges::any_of(*operands, has_as_test);
}

std::optional<std::vector<AddressRange>> list_required_addresses(const Condition& condition) {
  return list_addresses_for_result(condition, true);
}

}  // namespace flowstitch::collector

// A filter as a tree of tests. A disjunction is stored as the negated conjunction of its negated
// operands, so evaluation has only one kind of inner node.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "collector/query/scan/prefix_set.h"
#include "common/rows/field.h"

namespace flowstitch::collector {

// The values in [first, last].
struct ValueRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

class ValueSet {
 public:
  explicit ValueSet(std::vector<ValueRange> ranges);

  const std::vector<ValueRange>& get_ranges() const { return ranges_; }
  bool contains(uint64_t value) const;
  // Writes the result of `contains` for each of `values`.
  void match_values(std::span<const uint64_t> values, bool* is_match) const;

 private:
  std::vector<ValueRange> ranges_;  // Ascending and disjoint.
  std::vector<bool> is_member_;     // By value. Only for several ranges of 16-bit values.
  // By a value's bits from slot_shift_ on, the number of ranges that end in the slots before it.
  std::vector<uint32_t> slot_begins_;
  int slot_shift_ = 0;
};

// Holds if one of the selected addresses is in `prefixes`.
struct AddressTest {
  PrefixSet prefixes;
  bool matches_source = true;
  bool matches_destination = true;
};

struct ValueTest {
  Field field = Field::kEpoch;
  ValueSet values;
  // If set, attach_routes adds the values of the route texts for which it holds.
  std::function<bool(std::string_view text)> matches_text;
};

struct Condition;
using Conjunction = std::vector<Condition>;

// The default value holds for every row.
struct Condition {
  std::variant<Conjunction, AddressTest, ValueTest> test;
  bool is_negated = false;
};

Condition make_value_condition(Field field, std::vector<ValueRange> ranges);
Condition make_equality_condition(Field field, uint64_t value);
Condition negate_condition(Condition condition);
Condition make_conjunction(std::vector<Condition> operands);
Condition make_disjunction(std::vector<Condition> operands);

// Whether `condition` has no test, and so holds for every row.
bool is_unconditional(const Condition& condition);
// The fields of its ValueTests.
std::vector<Field> list_tested_fields(const Condition& condition);

// Every matching row has an address in one of the returned ranges, which are ascending and
// disjoint. Returns nothing if the condition implies no such ranges.
std::optional<std::vector<AddressRange>> list_required_addresses(const Condition& condition);
// The same for a few ports, of which a row has one as its source or destination port.
std::optional<std::vector<uint16_t>> list_required_ports(const Condition& condition);
// The same for a few values of `field`, ascending.
std::optional<std::vector<uint64_t>> list_required_numbers(const Condition& condition, Field field);
// A lower bound on the bytes of every matching row.
uint64_t find_min_bytes(const Condition& condition);

}  // namespace flowstitch::collector
